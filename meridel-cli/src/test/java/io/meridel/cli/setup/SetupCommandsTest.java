package io.meridel.cli.setup;

import static io.meridel.cli.setup.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.Permissions;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.UsersFile;
import io.meridel.wire.ServerInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetupCommandsTest {
  @TempDir Path directory;
  private Path clusterFile;
  private SecurityDirectory security;

  @BeforeEach
  void initializeCluster() {
    runCommand(
            "init",
            "--dir",
            directory,
            "--site",
            "north=n.example,n.example",
            "--site",
            "south=192.0.2.1,[2001:db8::1]")
        .requireSuccess();
    clusterFile = directory.resolve("cluster.json");
    security = new SecurityDirectory(directory.resolve("security"));
  }

  @Test
  void writesAValidClusterWithPrivateSecrets() throws IOException {
    assertThat(runCommand("config", "check", clusterFile, "--id", "south-2").requireSuccess())
        .contains("sites: 2, servers: 4", "users: 3");
    assertThat(ClusterConfig.read(clusterFile).getRoster())
        .extracting(ServerInfo::address)
        .containsExactly(
            "n.example:7400", "n.example:7404", "192.0.2.1:7400", "[2001:db8::1]:7400");
    for (Path secret :
        List.of(
            security.getCaKey(),
            security.getServerKey("north-1"),
            security.getUsersFile(),
            security.getCredentialsFile("admin"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    assertThat(security.getUsersFile())
        .content()
        .doesNotContain(readCredentials("admin").password());
  }

  @Test
  void neverOverwritesAClusterOrItsCa() throws IOException {
    String caKey = Files.readString(security.getCaKey());
    assertThat(runCommand("init", "--dir", directory, "--site", "west=a,b").errors())
        .contains("already exists");
    Files.delete(clusterFile);
    assertThat(runCommand("init", "--dir", directory, "--site", "west=a,b").errors())
        .contains("already contains a CA");
    assertThat(security.getCaKey()).hasContent(caKey);
  }

  @Test
  void issuesCertificatesFromAnExistingCa() {
    runInitWithCa(security.getCaCertificate(), security.getCaKey()).requireSuccess();

    runCommand("config", "check", directory.resolve("second/cluster.json"), "--id", "north-2")
        .requireSuccess();
    assertThat(directory.resolve("second/security/ca.crt"))
        .hasSameTextualContentAs(security.getCaCertificate());
  }

  @Test
  void usersTrustAnExistingCaWhoseKeyIsNotGiven() throws IOException {
    Path output = directory.resolve("second");
    runCommand(
            "init",
            "--dir",
            output,
            "--site",
            "north=a,b",
            "--ca-certificate",
            security.getCaCertificate())
        .requireSuccess();
    SecurityDirectory second = new SecurityDirectory(output.resolve("security"));
    Files.move(security.root().resolve("servers"), second.root().resolve("servers"));

    runCommand("config", "check", output.resolve("cluster.json"), "--id", "north-2")
        .requireSuccess();
    assertThat(second.getCaKey()).doesNotExist();
    assertThat(UsersFile.read(second).findUser("admin").getPermissions())
        .isEqualTo(Permissions.ALL);
    assertThat(
            JsonFiles.read(second.getCredentialsFile("admin"), Credentials.class).caCertificate())
        .isEqualTo(readCredentials("admin").caCertificate());
  }

  @Test
  void refusesAServersCertificateOrKeyAsTheCaAndWritesNothing() {
    assertThat(
            runInitWithCa(
                    security.getServerCertificate("north-1"), security.getServerKey("north-1"))
                .errors())
        .contains("CA:true");
    assertThat(
            runInitWithCa(security.getCaCertificate(), security.getServerKey("north-1")).errors())
        .contains("north-1.key must be");
    assertThat(directory.resolve("second")).isEmptyDirectory();
  }

  @Test
  void issuesACertificateForAServerAddedLater() throws IOException {
    Files.writeString(clusterFile, Files.readString(clusterFile).replace("south-2", "south-9"));
    assertThat(runCommand("config", "check", clusterFile, "--id", "south-9").errors())
        .contains("south-9.crt: no such file");
    runCommand("certificate", "issue", "--config", clusterFile, "--id", "south-9").requireSuccess();
    runCommand("config", "check", clusterFile, "--id", "south-9").requireSuccess();
  }

  @Test
  void namesAKeyOrCertificateOfAnotherServer() throws IOException {
    Files.copy(
        security.getServerKey("north-2"),
        security.getServerKey("north-1"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(runCommand("config", "check", clusterFile, "--id", "north-1").errors())
        .contains("north-1.key must be");
    Files.copy(
        security.getServerCertificate("north-2"),
        security.getServerCertificate("north-1"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(runCommand("config", "check", clusterFile, "--id", "north-1").errors())
        .contains("certifies server north-2; expected north-1");
  }

  @Test
  void addsReplacesAndRemovesAUser() {
    runCommand("user", "add", "--config", clusterFile, "crew", "--publish", "crew/#")
        .requireSuccess();
    String firstPassword = readCredentials("crew").password();
    assertThat(UsersFile.read(security).authenticate("crew", firstPassword))
        .isEqualTo(new Permissions(false, List.of("crew/#"), List.of()));
    assertThat(runCommand("user", "add", "--config", clusterFile, "crew").errors())
        .contains("--replace");
    assertThat(runCommand("user", "add", "--config", clusterFile, "../crew").errors())
        .contains("must be 1 to 63");
    assertThat(
            runCommand("user", "add", "--config", clusterFile, "yard", "--subscribe", "a/#/b")
                .errors())
        .contains("'#' must be");
    runCommand("user", "add", "--config", clusterFile, "crew", "--replace").requireSuccess();
    assertThat(UsersFile.read(security).authenticate("crew", firstPassword)).isNull();
    runCommand("user", "remove", "--config", clusterFile, "crew").requireSuccess();
    assertThat(runCommand("user", "list", "--config", clusterFile).requireSuccess())
        .hasLineCount(3)
        .doesNotContain("crew");
  }

  private CommandResult runInitWithCa(Path certificateFile, Path keyFile) {
    return runCommand(
        "init",
        "--dir",
        directory.resolve("second"),
        "--site",
        "north=a,b",
        "--ca-certificate",
        certificateFile,
        "--ca-key",
        keyFile);
  }

  private Credentials readCredentials(String user) {
    return JsonFiles.read(security.getCredentialsFile(user), Credentials.class);
  }
}
