package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.Network;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.LogFixture;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ServerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The server a-1 with live links to a-2, a-3, b-1 and c-1, which ping it in every tick. */
final class LinkFixture implements Network {
  static final long BASE_ROUND_TRIP_MICROS = 80 * MILLISECOND;

  private static final List<ServerInfo> SERVERS =
      Stream.of("a-1", "a-2", "a-3", "b-1", "c-1")
          .map(name -> new ServerInfo(name, name.substring(0, 1), name))
          .toList();

  final Context context;
  final Links links;
  final StreamTable streams;

  /** All frames but those that maintain the links. */
  final List<SentFrame> sentFrames = new ArrayList<>();

  private final Map<String, Long> queueMicrosByName = new HashMap<>();
  private long clockMicros;

  record SentFrame(String receiver, PeerFrame frame, long sentAt) {}

  LinkFixture() {
    LogFixture logFixture = new LogFixture(1);
    logFixture.start();
    context =
        new Context(
            NodeConfig.createDefault("a-1", SERVERS),
            logFixture.log,
            new SplittableRandom(1),
            new NodeListener() {},
            0);
    streams = new StreamTable(logFixture.log);
    links = new Links(context, this, new Roster(SERVERS));
    runFor(Context.SECOND, () -> {});
  }

  Peer getPeer(String name) {
    return links.require(new ServerInfo(name, name.substring(0, 1), name));
  }

  /** Adds {@code queueMicros} to the round trip of the link to {@code name}. */
  void setQueueDelay(String name, long queueMicros) {
    queueMicrosByName.put(name, queueMicros);
  }

  /** Advances the time by whole ticks, and runs {@code tickAction} at the end of each. */
  void runFor(long durationMicros, Runnable tickAction) {
    for (long end = clockMicros + durationMicros; clockMicros < end; ) {
      clockMicros += Links.TICK_INTERVAL;
      context.setTime(clockMicros, 0);
      SERVERS.stream().skip(1).forEach(this::receivePing);
      links.tick(ServerState.UNKNOWN);
      tickAction.run();
    }
  }

  @Override
  public void send(ServerInfo peer, Lane lane, PeerFrame frame) {
    if (!(frame instanceof LinkFrame)) {
      sentFrames.add(new SentFrame(peer.name(), frame, context.getNow()));
    }
  }

  @Override
  public void reconnect(ServerInfo peer, long roundTripMicros) {
    disconnect(peer);
  }

  @Override
  public void disconnect(ServerInfo peer) {
    throw new AssertionError("the link to " + peer.name() + " was closed");
  }

  private void receivePing(ServerInfo sender) {
    long now = context.getNow();
    long roundTripMicros =
        BASE_ROUND_TRIP_MICROS + queueMicrosByName.getOrDefault(sender.name(), 0L);
    links.onPing(
        links.acceptFrame(sender, 1),
        new LinkFrame.Ping(
            now, now - roundTripMicros, 100, 0, true, true, true, ServerState.UNKNOWN));
  }
}
