package io.meridel.server.peer;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The servers whose last hello was of a release that cannot work with this one. Thread-safe. */
public final class UnsupportedPeers {
  private static final Duration EXPIRY = Duration.ofMinutes(1);
  private static final int MAX_PEER_COUNT = 1000;

  private record Refusal(String reason, long timeNanos) {}

  /** Oldest first. */
  private final SequencedMap<String, Refusal> refusalsByName = new LinkedHashMap<>();

  /** Returns each recently refused server's name with the reason, sorted. */
  public synchronized List<String> describePeers() {
    long nowNanos = System.nanoTime();
    refusalsByName.values().removeIf(refusal -> nowNanos - refusal.timeNanos() > EXPIRY.toNanos());
    return refusalsByName.entrySet().stream()
        .map(entry -> entry.getKey() + " (" + entry.getValue().reason() + ")")
        .sorted()
        .toList();
  }

  synchronized void addPeer(String name, String reason) {
    refusalsByName.putLast(name, new Refusal(reason, System.nanoTime()));
    if (refusalsByName.size() > MAX_PEER_COUNT) {
      refusalsByName.pollFirstEntry();
    }
  }

  /** A build below {@code featureLevel} keeps its connection, over which it learns why to stop. */
  synchronized void recordRelease(PeerHello hello, int featureLevel) {
    if (hello.supportedLevel() < featureLevel) {
      addPeer(hello.sender().name(), "supports feature level " + hello.supportedLevel());
    } else {
      refusalsByName.remove(hello.sender().name());
    }
  }
}
