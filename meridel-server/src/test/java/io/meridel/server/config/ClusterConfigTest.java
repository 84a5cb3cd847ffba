package io.meridel.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.server.session.SessionConfig;
import io.meridel.wire.ServerInfo;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
  private static final String VALID =
      """
      {
        "version": 1, "clusterId": "rail", // comments and trailing commas are accepted
        "settings": {"logBudget": "1.5GiB", "cores": 4},
        "sites": [{"name": "north", "servers": [
          {"id": "a", "peer": "127.0.0.1:1", "client": "127.0.0.1:2", "dataDir": "data/a"},
          {"id": "b", "peer": "[::1]:3", "client": "localhost:4", "dataDir": "/b", "settings": {"cores": 2}},
        ]}]
      }
      """;

  @TempDir Path directory;

  @Test
  void appliesServerSettingsOverClusterSettingsOverDefaults() throws IOException {
    Path file = writeFile(VALID);
    LocalConfig first = LocalConfig.read(file, "a");
    LocalConfig second = LocalConfig.read(file, "b");
    assertThat(first.settings().cores()).isEqualTo(4);
    assertThat(first.getDataDirectory()).isEqualTo(directory.resolve("data/a"));
    assertThat(second.settings().cores()).isEqualTo(2);
    assertThat(second.settings().logBudget().bytes()).isEqualTo(3L << 29);
    assertThat(second.settings().compression()).isEqualTo("zstd");
    assertThat(second.getServerInfo()).isEqualTo(new ServerInfo("b", "north", "[::1]:3"));
  }

  @Test
  void largeFiltersGetAnEighthOfTheHeapWhateverTheCoreCount() throws IOException {
    Path file = writeFile(VALID);
    for (String server : List.of("a", "b")) {
      assertThat(SessionConfig.from(LocalConfig.read(file, server)).requestBytes())
          .isEqualTo(Runtime.getRuntime().maxMemory() / 8);
    }
  }

  @Test
  void budgetAboveTheFileSystemIsRefusedAndIsNeverTheDefault() throws IOException {
    LocalConfig config = LocalConfig.read(writeFile(VALID.replace("1.5GiB", "1000PiB")), "a");
    assertThatThrownBy(config::checkDiskBytes).hasMessageContainingAll("1000PiB", "file system");
    assertThat(Settings.computeDefaultBudget(8L << 30)).isEqualTo(ByteSize.parse("6GiB"));
    assertThat(Settings.computeDefaultBudget(Long.MAX_VALUE)).isEqualTo(ByteSize.parse("64GiB"));
  }

  @Test
  void fileIsOutdatedWhileItLacksAServerThatAnEarlierDataDirectoryKnew() throws IOException {
    Files.createDirectories(directory.resolve("data"));
    LocalConfig config = LocalConfig.read(writeFile(VALID), "a");
    new AddedServersFile(config).recordServer("b");
    assertThat(config.createNodeConfig(false).host().outdatedFile()).isFalse();
    new AddedServersFile(config).recordServer("c");
    assertThat(config.createNodeConfig(false).host().outdatedFile()).isTrue();
    LocalConfig updated =
        LocalConfig.read(writeFile(VALID.replace("\"id\": \"b\"", "\"id\": \"c\"")), "a");
    assertThat(updated.createNodeConfig(false).host().outdatedFile()).isFalse();
  }

  @Test
  void configuredServersFollowTheFileWhileItIsUsable() throws IOException {
    var servers =
        LocalConfig.read(writeFile(VALID), "a").createNodeConfig(false).host().configuredServers();
    String updated = VALID.replace("\"id\": \"b\"", "\"id\": \"c\"");
    writeFile(updated);
    assertThat(servers.get()).extracting(ServerInfo::name).containsExactly("a", "c");
    for (String text : List.of("{", updated.replace("rail", "other"))) {
      writeFile(text);
      assertThat(servers.get()).extracting(ServerInfo::name).containsExactly("a", "b");
    }
  }

  @Test
  void readsWhatItWritesAndWhatEditorsSave() throws IOException {
    ClusterConfig expected = ClusterConfig.read(writeFile(VALID));
    assertThat(ClusterConfig.read(writeFile("\uFEFF\r\n" + VALID.replace("\n", "\r\n"))))
        .isEqualTo(expected);
    Path file = Files.writeString(directory.resolve("utf16.json"), VALID, StandardCharsets.UTF_16);
    assertThat(ClusterConfig.read(file)).isEqualTo(expected);
    expected.write(file);
    assertThat(ClusterConfig.read(file)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "clusterId"        | "clusterid"          | unknown key "clusterid"
      "dataDir": "/b"    | "datadir": "/b"      | sites/0/servers/1: unknown key "datadir"
      "dataDir": "/b",   | ''                   | sites/0/servers/1: key "dataDir" is missing
      "cores": 2         | "coress": 2          | settings of server b: unknown key "coress"
      "cores": 4         | "cores": 0           | cores 0 must be in 1..256
      "cores": 4         | "cores": null        | cores: expected a value, or no such key, but found null
      "cores": 4         | "cores": 1.5         | cores: expected an integer but found 1.5
      "cores": 4         | "cores": 4, "cores": 5 | Duplicate field 'cores'
      "cores": 4         | "compression": "gz"  | compression "gz" must be
      1.5GiB             | 1.5G                 | logBudget: size "1.5G" must be
      1.5GiB             | 1.500GiB             | at most 2 decimals
      "1.5GiB"           | 1024                 | logBudget: expected a size with a unit
      1.5GiB             | 1MiB                 | logBudget 1MiB must be in 64MiB
      "version": 1       | "version": 2         | version 2 is not supported
      "id": "b"          | "id": "a"            | name a is used twice
      "id": "b"          | "id": "../b"         | id "../b" must be
      127.0.0.1:2        | 127.0.0.1:1          | address 127.0.0.1:1 on localhost is used twice
      127.0.0.1:2        | 127.0.0.1:70000      | sites/0/servers/0/client: port 70000
      127.0.0.1:2        | 0.0.0.0:2            | set bindHost
      "/b"               | "data/./a"           | dataDir data/a on localhost is used twice
      localhost:4        | b.example:4          | requires TLS and authentication
      "id": "b"          | "id": "b", "bindHost": "0.0.0.0" | requires TLS and authentication
      "north",           | "north"              | line 4, column
      """)
  void namesTheCauseOfAnError(String original, String replacement, String expectedMessage)
      throws IOException {
    Path file = writeFile(VALID.replace(original, replacement));
    assertThatThrownBy(() -> ClusterConfig.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void acceptsAPublicListenerOnlyWithSecurityOrAnExplicitOptOut() throws IOException {
    for (String security : List.of("{\"allowInsecure\": true}", "{\"directory\": \"security\"}")) {
      String text =
          VALID
              .replace("localhost:4", "b.example:4")
              .replace("\"version\"", "\"security\": " + security + ", \"version\"");
      assertThat(ClusterConfig.read(writeFile(text)).getServers()).hasSize(2);
    }
  }

  @Test
  void rejectsMutatedFilesOnlyWithConfigException() throws IOException {
    Random random = new Random(1);
    List<String> fragments =
        List.of(
            "",
            "null",
            "{}",
            "[]",
            "[null]",
            "\"\"",
            "-1",
            "1e99",
            "true",
            "\"\\u0000\"",
            "\"",
            ",");
    List<java.util.regex.MatchResult> tokens =
        Pattern.compile("\"[^\"]*\"|\\{[^{}]*}|\\S").matcher(VALID).results().toList();
    int rejectedCount = 0;
    for (int round = 0; round < 1500; round++) {
      var token = tokens.get(random.nextInt(tokens.size()));
      Path file =
          writeFile(
              VALID.substring(0, token.start())
                  + fragments.get(random.nextInt(fragments.size()))
                  + VALID.substring(token.end()));
      try {
        ClusterConfig.read(file);
      } catch (ConfigException e) {
        assertThat(e.getMessage()).doesNotContain("NullPointer", "io.meridel");
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(500);
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("cluster.json"), text);
  }
}
