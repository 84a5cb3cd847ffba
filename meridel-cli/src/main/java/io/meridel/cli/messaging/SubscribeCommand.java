package io.meridel.cli.messaging;

import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Timestamps;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code meridel subscribe}. */
@Command(name = "subscribe", description = "Prints messages, each once and in causal order.")
public final class SubscribeCommand implements Callable<Integer> {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final long ANSWER_TIMEOUT_SECONDS = 10;

  private static final int FILE_TYPE_MASK = 0xF000;
  private static final Set<Integer> PIPE_AND_SOCKET_TYPES = Set.of(0x1000, 0xC000);

  private enum AckMode {
    FLUSH,
    STDIN
  }

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--jsonl", description = "Write one JSON object for each message or view.")
  private boolean jsonLines;

  @Option(
      names = "--subject",
      paramLabel = "FILTER",
      description = "A filter with the wildcards + and #. Repeatable (default: all subjects).")
  private List<String> filters = new ArrayList<>();

  @Option(
      names = "--from",
      defaultValue = "earliest",
      paramLabel = "earliest|latest|state|TIME|CURSOR",
      description =
          "Where to start (default: ${DEFAULT-VALUE}, the oldest message in the log). state prints the retained messages, and then every later message. A time is like 2027-01-10T08:00:00Z.")
  private String from;

  @Option(
      names = "--durable",
      paramLabel = "NAME",
      description =
          "Keep the cursor on the server under this name. Unacknowledged matches are kept.")
  private @Nullable String durableName;

  @Option(
      names = "--ack",
      paramLabel = "flush|stdin",
      description =
          "With --durable: acknowledge a message once it is written (flush), or once its cursor arrives as a line of the standard input (stdin). The default is flush, and a pipe has none.")
  private @Nullable AckMode ackMode;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description =
          "Run this shell command for each message, with the payload or the JSON line as its input. Exit code 0 acknowledges the message, and any other ends the subscriber.")
  private @Nullable String commandLine;

  @Option(names = "--views", description = "Also print transitional and regular views.")
  private boolean withViews;

  @Option(
      names = "--progress",
      description =
          "Also print the cursor, once a second, while it passes only messages that do not match.")
  private boolean printsProgress;

  @Option(names = "--count", paramLabel = "N", description = "Exit after N messages.")
  private long messageCount = Long.MAX_VALUE;

  @Option(
      names = "--idle-timeout",
      paramLabel = "DURATION",
      description = "Exit when nothing has arrived for this long.")
  private @Nullable Duration idleTimeout;

  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean signalled;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    SubscriptionOptions options = createSubscriptionOptions();
    checkAckMode();
    // System.out would hide write errors, such as a closed pipe.
    EventPrinter printer =
        new EventPrinter(
            new FileOutputStream(FileDescriptor.out), jsonLines, printsProgress, messageCount);
    if (from.equals("state")) {
      printer.expectState();
    }
    Acknowledger acknowledger = new Acknowledger(String.valueOf(durableName));
    if (commandLine != null) {
      printer.setCommand(new MessageCommand(commandLine, jsonLines), acknowledger::acknowledge);
    }
    try (MeridelClient client = MeridelClient.connect(connection.createClientOptions());
        ClientSubscription subscription = client.subscribe(options, printer)) {
      printer.restartIdleTimer();
      if (durableName != null) {
        acknowledger.setSubscription(subscription);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopPrinting(printer)));
      }
      try {
        runSubscription(client, subscription, printer, acknowledger);
      } catch (ExecutionException e) {
        // A failed command or input leaves the earlier acknowledgements valid.
        if (!(e.getCause() instanceof MeridelException)) {
          acknowledger.awaitConfirmed(Duration.ofSeconds(ANSWER_TIMEOUT_SECONDS));
        }
        throw e;
      }
      acknowledger.awaitConfirmed(Duration.ofSeconds(ANSWER_TIMEOUT_SECONDS));
    } finally {
      ended.countDown();
    }
    return 0;
  }

  private void runSubscription(
      MeridelClient client,
      ClientSubscription subscription,
      EventPrinter printer,
      Acknowledger acknowledger)
      throws IOException, InterruptedException, ExecutionException {
    boolean acknowledgesFlushed =
        durableName != null && commandLine == null && ackMode != AckMode.STDIN;
    CompletableFuture<?> input =
        ackMode == AckMode.STDIN
            ? CursorInput.startReading(System.in, acknowledger::acknowledge)
            : new CompletableFuture<>();
    boolean idle = false;
    try {
      while (!idle && !printer.awaitFinished(CHECK_INTERVAL)) {
        if (acknowledger.isConfirmed() && acknowledgesFlushed) {
          acknowledger.acknowledge(printer.flushAndGetCursor(subscription));
        }
        if (hasEnded(input) && messageCount == Long.MAX_VALUE && idleTimeout == null) {
          printer.stop();
        }
        if (idleTimeout != null && printer.isIdle(idleTimeout)) {
          idle =
              !printer.awaitFinished(measureRoundTrip(client).plus(CHECK_INTERVAL))
                  && printer.stopIfIdle(idleTimeout);
        }
      }
    } finally {
      printer.flush();
    }
    Optional<String> waitReason = subscription.getWaitReason();
    if (idle && waitReason.isPresent()) {
      throw new CommandException("still waiting at the idle timeout: " + waitReason.get());
    }
    if (acknowledgesFlushed) {
      acknowledger.acknowledge(printer.flushAndGetCursor(subscription));
    }
    while (ackMode == AckMode.STDIN
        && !hasEnded(input)
        && !signalled
        && !acknowledger.covers(printer.getMessageCursor())) {
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  /** Throws the failure of {@code input}, if it has one. */
  private static boolean hasEnded(CompletableFuture<?> input)
      throws InterruptedException, ExecutionException {
    boolean done = input.isDone();
    if (done) {
      input.get();
    }
    return done;
  }

  private void checkAckMode() throws IOException {
    String violation = null;
    if (ackMode != null && durableName == null) {
      violation = "--ack needs --durable";
    } else if (ackMode != null && commandLine != null) {
      violation = "--exec excludes --ack, since its exit code acknowledges";
    } else if (ackMode == AckMode.STDIN && !jsonLines) {
      violation = "--ack stdin needs --jsonl, whose lines have the cursors";
    } else if (commandLine != null && commandLine.isBlank()) {
      violation = "the command of --exec is empty";
    } else if (durableName != null && ackMode == null && commandLine == null && isOutputPipe()) {
      violation =
          "the output is a pipe, whose reader may exit before it has processed a message; choose --exec COMMAND, --ack stdin, or --ack flush to accept the loss of such messages";
    }
    if (violation != null) {
      throw new ParameterException(spec.commandLine(), violation);
    }
  }

  private static boolean isOutputPipe() throws IOException {
    int mode = (int) Files.getAttribute(Path.of("/dev/fd/1"), "unix:mode");
    return PIPE_AND_SOCKET_TYPES.contains(mode & FILE_TYPE_MASK);
  }

  /** Lets the main thread acknowledge what it has printed, before a signal ends the process. */
  private void stopPrinting(EventPrinter printer) {
    signalled = true;
    // The printer's monitor is held while the output blocks.
    Thread.startVirtualThread(printer::stop);
    try {
      var _ = ended.await(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Silence means that nothing is left only if the server runs. One that answers late, after a
   * pause or a failover, gets as long again to send its backlog.
   */
  private static Duration measureRoundTrip(MeridelClient client)
      throws InterruptedException, ExecutionException {
    if (!client.isConnected()) {
      throw new CommandException(
          "no server was connected at the idle timeout, so messages may be missing");
    }
    long startNanos = System.nanoTime();
    try {
      client.getStatus().get(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      throw new CommandException(
          "no server answered at the idle timeout, so messages may be missing", e);
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private Token findCursorAtTime() throws InterruptedException, ExecutionException {
    Instant time;
    try {
      time = Timestamps.parse(from);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--from " + e.getMessage(), e);
    }
    try (MeridelClient client = MeridelClient.connect(connection.createClientOptions())) {
      return client.findCursorAt(time).get(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      throw new CommandException(
          "no server that has caught up found the cursor of "
              + from
              + " within "
              + ANSWER_TIMEOUT_SECONDS
              + " s",
          e);
    }
  }

  private SubscriptionOptions createSubscriptionOptions()
      throws InterruptedException, ExecutionException {
    if (messageCount < 0) {
      throw new ParameterException(spec.commandLine(), "--count " + messageCount + " is negative");
    }
    if (durableName != null && from.equals("state")) {
      throw new ParameterException(
          spec.commandLine(),
          "--from state excludes --durable; pass the cursor of `retained list --jsonl` to --from");
    }
    SubscriptionOptions options =
        new SubscriptionOptions().setWithViews(withViews).setBorrowMessages(true);
    filters.forEach(filter -> options.addFilter(ArgumentText.requireDecoded("--subject", filter)));
    if (durableName != null) {
      options.setDurableName(ArgumentText.requireDecoded("--durable", durableName));
    }
    if (Timestamps.isTime(from)) {
      return options.startAfter(findCursorAtTime());
    }
    return switch (from) {
      case "earliest" -> options.startAtEarliest();
      case "latest" -> options.startAtLatest();
      case "state" -> options.startAtState();
      default ->
          options.startAfter(
              ArgumentText.parseToken(
                  "--from is not earliest, latest, state, a time or a valid cursor", from));
    };
  }
}
