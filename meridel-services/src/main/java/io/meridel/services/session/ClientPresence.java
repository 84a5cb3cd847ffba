package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The clients that have been connected at this site while another site was absent. Each server
 * records its recent clients when a site leaves the view, and each further one until all are back.
 */
final class ClientPresence {
  /** Exceeds the time from a cut to its view change, and the skew of that between servers. */
  private static final long MARGIN_MICROS = 10 * Context.SECOND;

  private static final int MAX_CLIENT_COUNT = 100_000;
  private static final int MAX_HASHES_PER_UPDATE = 4096;

  private final Context context;
  private final AbsentSites absentSites;
  private final SessionWriter writer;
  private final Map<Long, Integer> connectionCounts = new HashMap<>();
  private final LinkedHashMap<Long, Long> closeMicrosByClient = new LinkedHashMap<>();
  private final Set<Long> unwrittenClients = new LinkedHashSet<>();
  private final List<Runnable> unwrittenActions = new ArrayList<>();
  private final LinkedHashMap<Long, Long> seenMicrosByClient = new LinkedHashMap<>();
  private long evictedSeenMicros = AbsentSites.NEVER_PRESENT;
  private int pendingWriteCount;

  ClientPresence(Context context, AbsentSites absentSites, SessionWriter writer) {
    this.context = context;
    this.absentSites = absentSites;
    this.writer = writer;
  }

  /**
   * Lists the hashes under which a connection is recorded; the first is the one to look up. All
   * clients of a user that have no identifier count as one, and may return with the assigned one.
   */
  static List<Long> listHashes(SessionLease.Request request) {
    long userHash = Ids.hashName(request.key().user());
    long clientHash = Ids.mix(userHash, Ids.hashName(request.key().clientId()));
    return request.keyGenerated() ? List.of(Ids.mix(userHash, 0), clientHash) : List.of(clientHash);
  }

  /** Runs {@code onRecorded} once all that the connection publishes will follow its record. */
  void addConnection(SessionLease.Request request, Runnable onRecorded) {
    List<Long> clients = listHashes(request);
    clients.forEach(client -> connectionCounts.merge(client, 1, Integer::sum));
    if (absentSites.isEmpty()) {
      onRecorded.run();
    } else {
      unwrittenClients.addAll(clients);
      unwrittenActions.add(onRecorded);
    }
  }

  void removeConnection(SessionLease.Request request) {
    for (long client : listHashes(request)) {
      connectionCounts.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
      closeMicrosByClient.putLast(client, context.getNow());
    }
  }

  void tick(boolean siteDeparted) {
    while (!closeMicrosByClient.isEmpty()
        && context.getAge(closeMicrosByClient.firstEntry().getValue()) > MARGIN_MICROS) {
      closeMicrosByClient.pollFirstEntry();
    }
    if (siteDeparted) {
      unwrittenClients.addAll(connectionCounts.keySet());
      unwrittenClients.addAll(closeMicrosByClient.keySet());
    }
    if (pendingWriteCount == 0
        && !unwrittenClients.isEmpty()
        && writer.canWrite(SessionWriter.SERVER_ACCOUNT)) {
      writeClients(new ArrayList<>(unwrittenClients), List.copyOf(unwrittenActions));
      unwrittenClients.clear();
      unwrittenActions.clear();
    }
  }

  void apply(SessionUpdate.Presence presence) {
    if (!presence.site().equals(context.getSelf().site())) {
      return;
    }
    presence.clients().forEach(client -> seenMicrosByClient.putLast(client, context.getNow()));
    while (seenMicrosByClient.size() > MAX_CLIENT_COUNT) {
      evictedSeenMicros = seenMicrosByClient.pollFirstEntry().getValue();
    }
  }

  /** Returns false only if {@code client} has not been here since {@code site} left the view. */
  boolean mayHaveConnected(long client, String site) {
    long departureMicros = absentSites.getDepartureMicros(site);
    return departureMicros == AbsentSites.NEVER_PRESENT
        || !absentSites.isAbsent(site)
        || seenMicrosByClient.getOrDefault(client, evictedSeenMicros)
            >= departureMicros - MARGIN_MICROS;
  }

  private void writeClients(List<Long> clients, List<Runnable> actions) {
    for (int start = 0; start < clients.size(); start += MAX_HASHES_PER_UPDATE) {
      pendingWriteCount++;
      writer.add(
          SessionWriter.SERVER_ACCOUNT,
          new SessionUpdate.Presence(
              context.getSelf().site(),
              clients.subList(start, Math.min(clients.size(), start + MAX_HASHES_PER_UPDATE))),
          _ -> {
            if (--pendingWriteCount == 0) {
              actions.forEach(Runnable::run);
            }
          });
    }
  }
}
