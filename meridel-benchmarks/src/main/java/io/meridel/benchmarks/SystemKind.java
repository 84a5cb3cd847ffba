package io.meridel.benchmarks;

import io.meridel.benchmarks.jgroups.JGroupsTestbed;
import io.meridel.benchmarks.kafka.KafkaTestbed;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The systems that can be compared. */
enum SystemKind {
  MERIDEL("fsync, compresses when it pays"),
  MERIDEL_CLIENT_ZSTD("fsync, publishers compress"),
  MERIDEL_TLS("TLS and authentication; clients use BoringSSL"),
  MERIDEL_TLS_JDK("TLS and authentication; clients use the JDK"),
  KAFKA("no fsync"),
  KAFKA_NO_LINGER("no fsync, linger.ms=0"),
  KAFKA_FSYNC_NO_LINGER("flush.messages=1, linger.ms=0"),
  KAFKA_FSYNC("flush.messages=1"),
  KAFKA_ZSTD("no fsync, zstd 1"),
  KAFKA_FSYNC_ZSTD("flush.messages=1, zstd 1"),
  KAFKA_LZ4("no fsync, LZ4"),
  KAFKA_FSYNC_LZ4("flush.messages=1, LZ4"),
  JGROUPS("memory only; CPU includes the load generator"),
  GENERATOR("no server: the load generator's own limit");

  /** Kafka's default {@code linger.ms}. */
  private static final int KAFKA_LINGER_MILLIS = 5;

  final String description;

  SystemKind(String description) {
    this.description = description;
  }

  static SystemKind parseLabel(String label) {
    List<String> labels = Stream.of(values()).map(SystemKind::getLabel).toList();
    if (!labels.contains(label)) {
      throw new CommandLine.TypeConversionException("'" + label + "' is not one of " + labels);
    }
    return values()[labels.indexOf(label)];
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Estimates the bytes that one server writes for one byte of payload. */
  double estimateWriteRatio(double compressionRatio) {
    return switch (this) {
      case JGROUPS, GENERATOR -> 0;
      case KAFKA, KAFKA_NO_LINGER, KAFKA_FSYNC_NO_LINGER, KAFKA_FSYNC, KAFKA_LZ4, KAFKA_FSYNC_LZ4 ->
          1;
      case MERIDEL,
          MERIDEL_CLIENT_ZSTD,
          MERIDEL_TLS,
          MERIDEL_TLS_JDK,
          KAFKA_ZSTD,
          KAFKA_FSYNC_ZSTD ->
          1 / compressionRatio;
    };
  }

  Testbed startTestbed(TestbedSpec spec) throws Exception {
    return switch (this) {
      case MERIDEL -> new MeridelTestbed(spec, ClientMode.PLAIN);
      case MERIDEL_CLIENT_ZSTD -> new MeridelTestbed(spec, ClientMode.COMPRESSING);
      case MERIDEL_TLS -> new MeridelTestbed(spec, ClientMode.BORINGSSL_TLS);
      case MERIDEL_TLS_JDK -> new MeridelTestbed(spec, ClientMode.JDK_TLS);
      case KAFKA -> KafkaTestbed.start(spec, false, "none", KAFKA_LINGER_MILLIS);
      case KAFKA_FSYNC -> KafkaTestbed.start(spec, true, "none", KAFKA_LINGER_MILLIS);
      case KAFKA_NO_LINGER -> KafkaTestbed.start(spec, false, "none", 0);
      case KAFKA_FSYNC_NO_LINGER -> KafkaTestbed.start(spec, true, "none", 0);
      case KAFKA_ZSTD -> KafkaTestbed.start(spec, false, "zstd", KAFKA_LINGER_MILLIS);
      case KAFKA_FSYNC_ZSTD -> KafkaTestbed.start(spec, true, "zstd", KAFKA_LINGER_MILLIS);
      case KAFKA_LZ4 -> KafkaTestbed.start(spec, false, "lz4", KAFKA_LINGER_MILLIS);
      case KAFKA_FSYNC_LZ4 -> KafkaTestbed.start(spec, true, "lz4", KAFKA_LINGER_MILLIS);
      case JGROUPS -> JGroupsTestbed.start(spec);
      case GENERATOR -> new InMemoryTestbed();
    };
  }
}
