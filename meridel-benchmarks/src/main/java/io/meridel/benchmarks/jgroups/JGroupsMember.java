package io.meridel.benchmarks.jgroups;

import io.meridel.benchmarks.ChildProcesses;
import io.meridel.command.StateFiles;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.loadgen.load.ServerCounters;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jgroups.BytesMessage;
import org.jgroups.JChannel;
import org.jspecify.annotations.Nullable;

/**
 * One member process. For each trial it reads a plan, answers when it is ready, reads the start
 * time, and writes its record: one line each, on standard input and output.
 */
public final class JGroupsMember implements Driver {
  private static final String READY = "ready";

  private final JChannel channel;

  private JGroupsMember(JChannel channel) {
    this.channel = channel;
  }

  /** Takes this member's index and the comma-separated loopback ports of all members. */
  public static void main(String[] arguments) throws Exception {
    int serverIndex = Integer.parseInt(arguments[0]);
    List<String> ports = List.of(arguments[1].split(",", -1));
    System.setProperty("benchmark.port", ports.get(serverIndex));
    System.setProperty(
        "benchmark.members",
        ports.stream().map(port -> "127.0.0.1[" + port + "]").collect(Collectors.joining(",")));
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (JChannel channel = new JChannel(JGroupsMember.class.getResourceAsStream("stack.xml"))) {
      channel.connect("benchmark");
      System.out.println(READY);
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        LoadPlan plan = StateFiles.MAPPER.readValue(line, LoadPlan.class);
        try (LoadRun run =
            new LoadRun(
                plan,
                new JGroupsMember(channel),
                List.of(AgentRecord.createInitial(plan.seed(), serverIndex)))) {
          run.openConnections();
          System.out.println(READY);
          run.setStart(Instant.parse(input.readLine()));
          run.startPublishing();
          System.out.println(StateFiles.MAPPER.writeValueAsString(run.waitForRecords().getFirst()));
        }
      }
    }
  }

  @Override
  public Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener) {
    return new Publisher() {
      @Override
      public void publish(
          String subject, byte[] payload, int length, long counter, @Nullable Object token) {
        try {
          // JGroups keeps the array for retransmission.
          channel.send(new BytesMessage(null, Arrays.copyOf(payload, length)));
        } catch (Exception e) {
          throw new IllegalStateException(
              "cannot send message " + counter + " of client " + clientIndex, e);
        }
        listener.onStored(counter, null, false);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Resource subscribe(
      int serverIndex, @Nullable String cursor, Supplier<Receiver> receivers) {
    // JGroups delivers one sender's messages serially, and different senders' concurrently.
    Map<org.jgroups.Address, Receiver> receiverBySender = new ConcurrentHashMap<>();
    channel.setReceiver(
        new org.jgroups.Receiver() {
          @Override
          public void receive(org.jgroups.Message message) {
            receiverBySender
                .computeIfAbsent(message.getSrc(), _ -> receivers.get())
                .onMessage(
                    ByteBuffer.wrap(message.getArray(), message.getOffset(), message.getLength()),
                    Delivery.UNORDERED);
          }
        });
    return () -> channel.setReceiver(null);
  }

  @Override
  public ServerCounters readCounters(int serverIndex) {
    return ChildProcesses.readCounters(ProcessHandle.current());
  }
}
