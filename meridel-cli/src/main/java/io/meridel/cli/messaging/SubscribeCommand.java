package io.meridel.cli.messaging;

import static io.meridel.cli.messaging.MessageSource.hasSucceeded;

import io.meridel.cli.messaging.MessageSource.Acknowledgement;
import io.meridel.client.ConsumerOptions;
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
import picocli.CommandLine.ArgGroup;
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

  private static final class GroupOptions {
    @Option(
        names = "--partitions",
        required = true,
        paramLabel = "N",
        description =
            "Share the durable subscription with other subscribers. Each of its N partitions has one owner.")
    int partitionCount;

    @Option(
        names = "--key-level",
        required = true,
        paramLabel = "L",
        description = "The level of the subject, counted from 1, that selects the partition.")
    int keyLevel;

    @Option(
        names = "--processing-timeout",
        defaultValue = "60s",
        paramLabel = "DURATION",
        description =
            "Give up the partitions if one message takes longer (default: ${DEFAULT-VALUE}).")
    Duration processingTimeout = Duration.ZERO;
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

  @ArgGroup(exclusive = false)
  private @Nullable GroupOptions group;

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
    if (commandLine != null) {
      printer.setCommand(new MessageCommand(commandLine, jsonLines));
    }
    ConsumerOptions consumerOptions = createConsumerOptions(options);
    try (MeridelClient client = MeridelClient.connect(connection.createClientOptions());
        MessageSource source =
            consumerOptions == null
                ? SubscriptionSource.open(client, options, printer, selectAcknowledgement())
                : GroupSource.open(client, consumerOptions, printer, selectAcknowledgement())) {
      printer.restartIdleTimer();
      if (durableName != null) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopPrinting(printer)));
      }
      try {
        readSource(client, source, printer);
      } catch (ExecutionException e) {
        // A failed command or input leaves the earlier acknowledgements valid.
        if (!(e.getCause() instanceof MeridelException)) {
          awaitConfirmation(source);
        }
        throw e;
      }
      awaitConfirmation(source);
    } finally {
      ended.countDown();
    }
    return 0;
  }

  private void readSource(MeridelClient client, MessageSource source, EventPrinter printer)
      throws IOException, InterruptedException, ExecutionException {
    CompletableFuture<?> input =
        ackMode == AckMode.STDIN
            ? CursorInput.startReading(System.in, source::acknowledgeCursor)
            : new CompletableFuture<>();
    boolean idle = false;
    try {
      while (!idle && !printer.awaitFinished(CHECK_INTERVAL)) {
        if (hasSucceeded(source.getConfirmation())) {
          source.acknowledgeFlushed();
        }
        if (hasSucceeded(input) && messageCount == Long.MAX_VALUE && idleTimeout == null) {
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
    Optional<String> waitReason = source.getWaitReason();
    if (idle && waitReason.isPresent()) {
      throw new CommandException("still waiting at the idle timeout: " + waitReason.get());
    }
    source.acknowledgeFlushed();
    while (ackMode == AckMode.STDIN
        && !hasSucceeded(input)
        && !signalled
        && source.awaitsCursors()) {
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  private void awaitConfirmation(MessageSource source)
      throws InterruptedException, ExecutionException {
    try {
      source.getConfirmation().get(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      throw new CommandException(
          "no server confirmed the cursor of '%s' within %d s, so processed messages may repeat"
              .formatted(durableName, ANSWER_TIMEOUT_SECONDS),
          e);
    }
  }

  private Acknowledgement selectAcknowledgement() {
    if (durableName == null) {
      return Acknowledgement.NEVER;
    }
    if (commandLine != null) {
      return Acknowledgement.AFTER_COMMAND;
    }
    return ackMode == AckMode.STDIN ? Acknowledgement.BY_CURSOR : Acknowledgement.AFTER_FLUSH;
  }

  /** Returns null without {@code --partitions}. */
  private @Nullable ConsumerOptions createConsumerOptions(SubscriptionOptions options) {
    if (group == null) {
      return null;
    }
    if (durableName == null || withViews || printsProgress) {
      throw new ParameterException(
          spec.commandLine(), "--partitions needs --durable, and excludes --views and --progress");
    }
    try {
      return new ConsumerOptions(
              options.setBorrowMessages(ackMode != AckMode.STDIN),
              group.partitionCount,
              group.keyLevel)
          .setProcessingTimeout(group.processingTimeout);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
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
    printer.stop();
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
