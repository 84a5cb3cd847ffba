package io.meridel.benchmarks.kafka;

import io.meridel.benchmarks.ChildProcesses;
import io.meridel.benchmarks.Testbed;
import io.meridel.benchmarks.TestbedSpec;
import io.meridel.command.Polling;
import io.meridel.devcluster.PortReservations;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.server.config.Address;
import io.meridel.server.config.ByteSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Kafka in KRaft mode, with a broker and a controller in each process. The topic has one partition
 * for each publisher, led by that publisher's server and replicated to all. With a log budget all
 * trials share it, as they share Meridel's logs.
 */
public final class KafkaTestbed implements Testbed {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String TOPIC = "bench";

  private final TestbedSpec spec;
  private final boolean usesFsync;
  private final String compression;
  private final int lingerMillis;
  private final ChildProcesses processes;
  private final List<ProcessHandle> brokers = new ArrayList<>();
  private final List<Address> brokerAddresses = new ArrayList<>();
  private final List<Address> controllerAddresses = new ArrayList<>();

  private KafkaTestbed(TestbedSpec spec, boolean usesFsync, String compression, int lingerMillis) {
    this.lingerMillis = lingerMillis;
    this.spec = spec;
    this.usesFsync = usesFsync;
    this.compression = compression;
    processes = new ChildProcesses(spec);
  }

  /** {@code compression} is the producers' {@code compression.type}. */
  public static KafkaTestbed start(
      TestbedSpec spec, boolean usesFsync, String compression, int lingerMillis)
      throws IOException, InterruptedException {
    KafkaTestbed testbed = new KafkaTestbed(spec, usesFsync, compression, lingerMillis);
    testbed.startBrokers();
    return testbed;
  }

  @Override
  public List<AgentRecord> runPlan(LoadPlan plan) throws Exception {
    int partitionCount = plan.countClients();
    try (Admin admin = createAdmin()) {
      if (countPartitionDirectories() == 0) {
        admin.createTopics(List.of(describeTopic(plan))).all().get();
        if (!Polling.waitUntil(
            START_TIMEOUT,
            () -> countPartitionDirectories() == (long) partitionCount * spec.serverCount())) {
          throw processes.createFailure(0, "has not created topic " + TOPIC);
        }
      }
      List<Long> startOffsets = readEndOffsets(admin, partitionCount);
      List<AgentRecord> records =
          LoadRun.runPlan(
              plan,
              new KafkaDriver(
                  brokers, brokerAddresses, TOPIC, startOffsets, compression, lingerMillis));
      if (spec.logBudget() == null) {
        admin.deleteTopics(List.of(TOPIC)).all().get();
        if (!Polling.waitUntil(START_TIMEOUT, () -> countPartitionDirectories() == 0)) {
          throw processes.createFailure(0, "has not deleted topic " + TOPIC);
        }
      }
      return records;
    }
  }

  @Override
  public void close() {
    processes.close();
  }

  private void startBrokers() throws IOException, InterruptedException {
    try (PortReservations reservations = new PortReservations()) {
      for (int index = 0; index < spec.serverCount(); index++) {
        brokerAddresses.add(reservations.reserveFreePort());
        controllerAddresses.add(reservations.reserveFreePort());
      }
    }
    String clusterId = Uuid.randomUuid().toString();
    List<Process> formatters = new ArrayList<>();
    for (int index = 0; index < spec.serverCount(); index++) {
      writeBrokerConfig(index);
      formatters.add(
          processes.startProcess(
              index,
              StorageTool.class,
              List.of("format", "--cluster-id=" + clusterId, "--config", getConfigFile(index)),
              true));
    }
    for (int index = 0; index < spec.serverCount(); index++) {
      if (formatters.get(index).waitFor() != 0) {
        throw processes.createFailure(index, "could not be formatted");
      }
      brokers.add(
          processes
              .startProcess(index, Kafka.class, List.of(getConfigFile(index)), true)
              .toHandle());
    }
    try (Admin admin = createAdmin()) {
      if (!Polling.waitUntil(START_TIMEOUT, () -> countBrokers(admin) == spec.serverCount())) {
        throw processes.createFailure(0, "has not formed a cluster");
      }
    }
  }

  private void writeBrokerConfig(int index) throws IOException {
    Properties config = new Properties();
    config.load(
        Objects.requireNonNull(KafkaTestbed.class.getResourceAsStream("broker.properties")));
    config.setProperty("node.id", String.valueOf(index));
    config.setProperty("broker.rack", KafkaDriver.formatRack(index));
    config.setProperty("log.dirs", getDataDirectory(index).toString());
    config.setProperty(
        "listeners",
        "PLAINTEXT://"
            + brokerAddresses.get(index)
            + ",CONTROLLER://"
            + controllerAddresses.get(index));
    config.setProperty(
        "controller.quorum.voters",
        IntStream.range(0, spec.serverCount())
            .mapToObj(voter -> voter + "@" + controllerAddresses.get(voter))
            .collect(Collectors.joining(",")));
    try (var output = Files.newOutputStream(Path.of(getConfigFile(index)))) {
      config.store(output, null);
    }
  }

  private NewTopic describeTopic(LoadPlan plan) {
    Map<Integer, List<Integer>> replicasByPartition = new HashMap<>();
    for (int partition = 0; partition < plan.countClients(); partition++) {
      int leader = partition / plan.publishersPerServer();
      replicasByPartition.put(
          partition,
          IntStream.range(0, spec.serverCount())
              .mapToObj(offset -> (leader + offset) % spec.serverCount())
              .toList());
    }
    Map<String, String> config = new HashMap<>();
    if (usesFsync) {
      config.put("flush.messages", "1");
    }
    ByteSize logBudget = spec.logBudget();
    if (logBudget != null) {
      long partitionBytes = logBudget.bytes() / plan.countClients();
      config.put("retention.bytes", String.valueOf(partitionBytes));
    }
    return new NewTopic(TOPIC, replicasByPartition).configs(config);
  }

  /** A deleted partition's directory is first renamed, and keeps its prefix until it is removed. */
  private long countPartitionDirectories() {
    return IntStream.range(0, spec.serverCount())
        .mapToObj(index -> Objects.requireNonNull(getDataDirectory(index).toFile().list()))
        .flatMap(Stream::of)
        .filter(name -> name.startsWith(TOPIC + "-"))
        .count();
  }

  private static List<Long> readEndOffsets(Admin admin, int partitionCount) throws Exception {
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .toList();
    var offsets =
        admin
            .listOffsets(
                partitions.stream()
                    .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())))
            .all()
            .get();
    return partitions.stream()
        .map(partition -> Objects.requireNonNull(offsets.get(partition)).offset())
        .toList();
  }

  private static int countBrokers(Admin admin) {
    return admin.describeCluster().nodes().toCompletionStage().toCompletableFuture().join().size();
  }

  private Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", brokerAddresses.getFirst().toString()));
  }

  private Path getDataDirectory(int index) {
    return spec.directory().resolve("data" + index);
  }

  private String getConfigFile(int index) {
    return spec.directory().resolve("broker" + index + ".properties").toString();
  }
}
