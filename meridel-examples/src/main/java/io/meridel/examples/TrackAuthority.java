package io.meridel.examples;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.RetainedState;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.client.ClusterTrust;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Follows the holds on tracks, and reports when two trains hold one track. A hold is a retained
 * message on {@code tracks/TRACK/holds/TRAIN}, and its release is that subject's deletion. Each
 * train has its own subject, so that neither a hold nor a release replaces the hold of another
 * train.
 *
 * <p>Causal order guarantees that a release arrives after its hold. It is not a lock: each side of
 * a split can grant the same track, and the tokens of such holds compare as concurrent.
 */
public final class TrackAuthority implements SubscriptionListener {
  private static final String FILTER = "tracks/+/holds/+";
  private static final int MAX_UNCOMMITTED_MESSAGES = 1_000;

  private final MeridelClient client;
  private final AuthorityState state;
  private final CompletableFuture<MeridelException> failure = new CompletableFuture<>();
  private int uncommittedCount;

  /** The ids of the messages in the retained state that was read last, and its cursor. */
  private Set<String> retainedIds = Set.of();

  private Optional<Token> retainedCursor = Optional.empty();

  /**
   * Holds that this state lacks, although no message so far follows them. They last until one does,
   * or until the subscription has reached the state.
   */
  private final List<Hold> sparedHolds = new ArrayList<>();

  private record Hold(String track, String train, Token token) {}

  private TrackAuthority(MeridelClient client, AuthorityState state) {
    this.client = client;
    this.state = state;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: TrackAuthority HOST:PORT[,HOST:PORT...] STATE_FILE");
      System.exit(2);
    }
    AuthorityState state = AuthorityState.read(Path.of(arguments[1]));
    try (MeridelClient client = MeridelClient.connect(createClientOptions(arguments[0]))) {
      MeridelException failure;
      do {
        failure = new TrackAuthority(client, state).followHolds();
        // The log no longer has all messages after the cursor, so the retained state replaces them.
        state.clearCursor();
      } while (failure.getCode() == ErrorCode.CURSOR_TRIMMED);
      throw failure;
    }
  }

  /** Starts after the stored cursor, or without one from the retained state. Returns the error. */
  private MeridelException followHolds() {
    SubscriptionOptions options = new SubscriptionOptions().addFilter(FILTER);
    state.getCursor().ifPresentOrElse(options::startAfter, options::startAtState);
    try {
      client.subscribe(options, this);
      return failure.join();
    } catch (MeridelException e) {
      return e;
    }
  }

  @Override
  public void onState(RetainedState retained) {
    state.clearHolds();
    setRetainedState(retained);
    retained.messages().forEach(this::applyMessage);
    state.advanceCursor(retained.cursor());
    commitState();
  }

  @Override
  public void onMessage(Message message) {
    if (!sparedHolds.isEmpty() && !covers(retainedCursor.orElseThrow(), message.getCursor())) {
      sparedHolds.clear();
    }
    applyMessage(message);
    state.countAppliedMessage();
    state.advanceCursor(message.getCursor());
    if (++uncommittedCount >= MAX_UNCOMMITTED_MESSAGES) {
      commitState();
    }
  }

  /** Keeps the stored cursor ahead of trimming while only other subjects have traffic. */
  @Override
  public void onProgress(Token cursor) {
    state.advanceCursor(cursor);
    commitState();
  }

  @Override
  public void onDrained() {
    if (uncommittedCount > 0) {
      commitState();
    }
  }

  @Override
  public void onError(MeridelException error) {
    failure.complete(error);
  }

  /** A secured cluster needs MERIDEL_CA_FILE, MERIDEL_USER and MERIDEL_PASSWORD. */
  private static ClientOptions createClientOptions(String servers) throws IOException {
    ClientOptions options = new ClientOptions(servers);
    Map<String, String> environment = System.getenv();
    String caFile = environment.get("MERIDEL_CA_FILE");
    if (caFile == null) {
      return options;
    }
    return options
        .setSslContext(ClusterTrust.parse(Files.readString(Path.of(caFile))).createSslContext())
        .setCredentials(
            environment.getOrDefault("MERIDEL_USER", ""),
            environment.getOrDefault("MERIDEL_PASSWORD", ""));
  }

  private void applyMessage(Message message) {
    String[] levels = message.getSubject().split("/", -1);
    String track = levels[1];
    String train = levels[3];
    if (!message.isRetained()) {
      System.err.println("ignoring " + message.getSubject() + ", which is not retained");
      return;
    }
    if (state.getHolds(track).containsKey(train)) {
      state
          .removeHolds(track, train, readRetainedIds(message))
          .forEach(token -> sparedHolds.add(new Hold(track, train, token)));
    }
    sparedHolds.removeIf(
        hold ->
            hold.track().equals(track)
                && hold.train().equals(train)
                && covers(message.getToken(), hold.token()));
    if (message.getPayload().length > 0) {
      reportConflicts(track, train, message.getToken());
      state.addHold(track, train, message.getId(), message.getToken());
    }
  }

  /**
   * A message does not say which holds it replaces: a release spares a renewal that its publisher
   * had not seen. So those holds stay that a state from after {@code message} still has.
   */
  private Set<String> readRetainedIds(Message message) {
    while (!message.isFromState()
        && retainedCursor.filter(cursor -> covers(cursor, message.getCursor())).isEmpty()) {
      try {
        setRetainedState(client.getRetainedState(FILTER));
      } catch (MeridelException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        System.err.println("waiting for the retained state: " + e.getMessage());
      }
    }
    return retainedIds;
  }

  private void setRetainedState(RetainedState retained) {
    retainedIds =
        retained.messages().stream()
            .map(message -> message.getId().toString())
            .collect(Collectors.toSet());
    retainedCursor = Optional.of(retained.cursor());
  }

  private boolean covers(Token later, Token earlier) {
    CausalOrder order = client.compareTokens(earlier, later).join();
    return order == CausalOrder.BEFORE || order == CausalOrder.EQUAL;
  }

  /** Spared holds are only in memory, so a restart must read their messages again. */
  private void commitState() {
    if (!sparedHolds.isEmpty()
        && !covers(state.getCursor().orElseThrow(), retainedCursor.orElseThrow())) {
      return;
    }
    sparedHolds.clear();
    state.commit();
    uncommittedCount = 0;
  }

  /** The report precedes the commit, so a crash can repeat it but never lose it. */
  private void reportConflicts(String track, String train, Token token) {
    Map<String, Token> otherHolds = state.getHolds(track);
    sparedHolds.stream()
        .filter(hold -> hold.track().equals(track))
        .forEach(hold -> otherHolds.putIfAbsent(hold.train(), hold.token()));
    otherHolds.remove(train);
    otherHolds.forEach(
        (otherTrain, otherToken) -> {
          CausalOrder order = client.compareTokens(otherToken, token).join();
          System.out.printf(
              "CONFLICT on track %s: %s and %s hold it %s%n",
              track,
              otherTrain,
              train,
              order == CausalOrder.CONCURRENT
                  ? "concurrently"
                  : "one after the other, with no release");
        });
  }
}
