package io.meridel.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.RetainedState;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.client.ClusterTrust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Publishes the input lines {@code hold TRACK TRAIN} and {@code release TRACK TRAIN} through an
 * outbox, and reports when two trains hold one track. A hold is a retained message on {@code
 * tracks/TRACK/holds/TRAIN}, and its release deletes that subject.
 */
public final class TrackAuthority implements SubscriptionListener {
  private static final String FILTER = "tracks/+/holds/+";

  private final MeridelClient client;
  private final CompletableFuture<MeridelException> failure = new CompletableFuture<>();
  private final Map<String, Map<String, Message>> holdsByTrack = new HashMap<>();
  private final Set<String> uncheckedFilters = new HashSet<>();
  private final Set<Set<Object>> reportedIds = new HashSet<>();

  private TrackAuthority(MeridelClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: TrackAuthority HOST:PORT[,HOST:PORT...] OUTBOX_FILE");
      System.exit(2);
    }
    FileOutbox outbox = FileOutbox.open(Path.of(arguments[1]));
    ClientOptions options = new ClientOptions(arguments[0]).setOutbox(outbox);
    String caFile = System.getenv("MERIDEL_CA_FILE");
    if (caFile != null) {
      options
          .setSslContext(ClusterTrust.parse(Files.readString(Path.of(caFile))).createSslContext())
          .setCredentials(System.getenv("MERIDEL_USER"), System.getenv("MERIDEL_PASSWORD"));
    }
    MeridelClient client = MeridelClient.connect(options);
    new Thread(() -> enqueueCommands(outbox)).start();
    // Each subscription starts from the retained state, so it needs no stored cursor.
    for (; ; Thread.sleep(1000)) {
      TrackAuthority authority = new TrackAuthority(client);
      try {
        client.subscribe(new SubscriptionOptions().addFilter(FILTER).startAtState(), authority);
        throw authority.failure.join();
      } catch (MeridelException e) {
        System.err.println("subscribing again: " + e.getMessage());
      }
    }
  }

  /** A command that is confirmed survives a crash, also with no server in reach. */
  private static void enqueueCommands(FileOutbox outbox) {
    for (Scanner input = new Scanner(System.in, UTF_8); input.hasNextLine(); ) {
      String line = input.nextLine().strip();
      try {
        if (!line.matches("(hold|release) +[^ /]+ +[^ /]+")) {
          throw new IllegalArgumentException("expected hold|release TRACK TRAIN");
        }
        String[] words = line.split(" +", 3);
        byte[] payload = (words[0].equals("hold") ? "granted" : "").getBytes(UTF_8);
        outbox.enqueue(
            OutgoingMessage.of("tracks/" + words[1] + "/holds/" + words[2], payload).withRetain());
        System.out.println("ENQUEUED " + line);
      } catch (IOException | IllegalArgumentException e) {
        System.out.println("REJECTED " + line + ": " + e.getMessage());
      }
    }
  }

  @Override
  public void onState(RetainedState state) {
    state.messages().forEach(hold -> applyMessage(holdsByTrack, hold));
    System.out.println("READY with " + state.messages().size() + " holds");
  }

  @Override
  public void onMessage(Message message) {
    if (message.isRetained() && applyMessage(holdsByTrack, message)) {
      uncheckedFilters.add(message.getSubject().replaceFirst("[^/]*$", "+"));
    }
  }

  /** A release spares a renewal that it had not seen. Only the retained state shows that one. */
  @Override
  public void onDrained() {
    if (!uncheckedFilters.isEmpty()) {
      Set<String> filters = uncheckedFilters.size() > 50 ? Set.of(FILTER) : uncheckedFilters;
      List<Message> holds = client.getRetainedState(filters.toArray(String[]::new)).messages();
      Map<String, Map<String, Message>> current = new HashMap<>();
      holds.forEach(hold -> applyMessage(current, hold));
      uncheckedFilters.clear();
    }
  }

  @Override
  public void onError(MeridelException error) {
    failure.complete(error);
  }

  /** Returns whether {@code message} is a hold. Causal order is no lock: any two holds conflict. */
  private boolean applyMessage(Map<String, Map<String, Message>> tracks, Message message) {
    String[] levels = message.getSubject().split("/", -1);
    Map<String, Message> holds = tracks.computeIfAbsent(levels[1], track -> new HashMap<>());
    holds.remove(levels[3]);
    if (message.getPayload().length == 0) {
      return false;
    }
    holds.forEach(
        (train, other) -> {
          if (reportedIds.add(Set.of(other.getId(), message.getId()))) {
            CausalOrder order = client.compareTokens(other.getToken(), message.getToken()).join();
            String timing =
                order == CausalOrder.CONCURRENT ? "concurrently" : "one after the other";
            System.out.printf(
                "CONFLICT on track %s: %s and %s hold it %s%n",
                levels[1], train, levels[3], timing);
          }
        });
    holds.put(levels[3], message);
    return true;
  }
}
