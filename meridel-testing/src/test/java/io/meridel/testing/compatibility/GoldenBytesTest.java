package io.meridel.testing.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.server.peer.PeerHello;
import io.meridel.services.admin.FeatureLevels;
import io.meridel.wire.Appended;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Codec;
import io.meridel.wire.Feature;
import io.meridel.wire.peer.PeerFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Each frame between servers and each stored record has the bytes that {@code src/test/golden}
 * lists for the feature level that added it. A released line never changes, though {@link Appended}
 * fields may follow it. With {@code -Dmeridel.rewrite-golden=LEVEL} the test first rewrites the
 * files, and adds new types to that level.
 */
class GoldenBytesTest {
  private static final List<Class<?>> PUBLIC_ROOT_TYPES =
      List.of(
          PeerHello.class,
          PeerFrame.class,
          BatchHeader.class,
          JournalRecord.class,
          NodeSnapshot.class,
          FeatureLevels.LevelRecord.class);

  /** The types that others carry as opaque bytes, and those of the files. */
  private static final List<String> OTHER_ROOT_TYPES =
      List.of(
          "core.checkpoint.AdoptedBaselines$Copy",
          "mqtt.StoredSession",
          "mqtt.StoredWill",
          "mqtt.TopicSubscriptions$Stored",
          "mqtt.TopicSubscriptions$StoredStarts",
          "services.durable.ChunkIndex",
          "services.durable.SpillEntry",
          "services.session.SessionUpdate",
          "storage.IndexFiles$Directory",
          "storage.ManifestFile$Edit",
          "storage.SegmentContent",
          "wire.message.RetainedBlocks$Context",
          "wire.message.RetainedBlocks$Trailer");

  @Test
  void everyTypeHasTheBytesOfItsLevel() throws IOException, ClassNotFoundException {
    List<Class<?>> rootTypes = new ArrayList<>(PUBLIC_ROOT_TYPES);
    for (String name : OTHER_ROOT_TYPES) {
      rootTypes.add(Class.forName("io.meridel." + name));
    }
    Map<String, FormatSamples.Sample> samples = FormatSamples.createSamples(rootTypes);
    Integer newTypeLevel = Integer.getInteger("meridel.rewrite-golden");
    if (newTypeLevel != null) {
      rewriteFiles(samples, newTypeLevel);
    }

    Map<String, String> golden = new TreeMap<>();
    for (int level = Feature.INITIAL_LEVEL; level <= Feature.HIGHEST_LEVEL; level++) {
      golden.putAll(readLevel(level));
    }
    assertThat(samples.keySet()).containsExactlyInAnyOrderElementsOf(golden.keySet());
    golden.forEach(
        (name, hex) -> {
          FormatSamples.Sample sample = samples.get(name);
          assertThat(HexFormat.of().formatHex(sample.bytes())).as(name).startsWith(hex);
          // This fails if the sample has further fields that are not marked as appended.
          assertThat(Codec.derive(sample.codecType()).decode(HexFormat.of().parseHex(hex)))
              .isNotNull();
        });
  }

  private static void rewriteFiles(Map<String, FormatSamples.Sample> samples, int newTypeLevel)
      throws IOException {
    Map<String, Integer> levelsByName = new TreeMap<>();
    samples.keySet().forEach(name -> levelsByName.put(name, newTypeLevel));
    for (int level = Feature.INITIAL_LEVEL; level <= Feature.HIGHEST_LEVEL; level++) {
      for (String name : readLevel(level).keySet()) {
        levelsByName.replace(name, level);
      }
    }
    for (int level = Feature.INITIAL_LEVEL; level <= Feature.HIGHEST_LEVEL; level++) {
      List<String> lines = new ArrayList<>();
      for (Map.Entry<String, Integer> entry : levelsByName.entrySet()) {
        if (entry.getValue() == level) {
          lines.add(
              entry.getKey() + " " + HexFormat.of().formatHex(samples.get(entry.getKey()).bytes()));
        }
      }
      Files.write(getFile(level), lines);
    }
  }

  private static Map<String, String> readLevel(int level) throws IOException {
    Map<String, String> hexByName = new TreeMap<>();
    for (String line : Files.readAllLines(getFile(level))) {
      hexByName.put(line.substring(0, line.indexOf(' ')), line.substring(line.indexOf(' ') + 1));
    }
    return hexByName;
  }

  private static Path getFile(int level) {
    return Path.of("src/test/golden/level-" + level + ".txt");
  }
}
