package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends a batch of this server straight to each custodian that is far slower to sync it than the
 * fastest server was. So an acknowledgement does not wait for the repair of a relay tree, and a
 * tree that is healthy, or slow everywhere, carries no batch twice. See
 * journal/relative-routing.md.
 */
final class CustodyPusher {
  private static final int MAX_SLOWDOWN = 3;

  private static final class Unconfirmed {
    final long lastSequence;
    final List<Long> custodians;
    final long appendedAt;
    long pushAt;

    Unconfirmed(long lastSequence, List<Long> custodians, long now) {
      this.lastSequence = lastSequence;
      this.custodians = custodians;
      this.appendedAt = now;
      this.pushAt = now + SECOND;
    }
  }

  private final Context context;
  private final Links links;
  private final ReplicationSender replicationSender;
  private final Map<Long, ArrayDeque<Unconfirmed>> batchesByStream = new LinkedHashMap<>();

  CustodyPusher(Context context, Links links, ReplicationSender replicationSender) {
    this.context = context;
    this.links = links;
    this.replicationSender = replicationSender;
  }

  void addBatch(StreamState stream, BatchHeader header) {
    List<Long> custodians = new ArrayList<>(header.custodians());
    custodians.removeIf(
        server -> server == context.getSelfId() || replicationSender.isSending(stream, server));
    if (!custodians.isEmpty()) {
      batchesByStream
          .computeIfAbsent(stream.getId(), _ -> new ArrayDeque<>())
          .add(new Unconfirmed(header.computeLastSequence(), custodians, context.getNow()));
    }
  }

  /** Notes that {@code server} has synced {@code stream} up to {@code durable}. */
  void recordCopy(long server, long stream, long durable) {
    ArrayDeque<Unconfirmed> batches = batchesByStream.get(stream);
    if (batches == null) {
      return;
    }
    for (Unconfirmed batch : batches) {
      if (batch.lastSequence > durable) {
        break;
      }
      batch.custodians.remove(server);
      long timeout = MAX_SLOWDOWN * context.getAge(batch.appendedAt) + 2 * Links.TICK_INTERVAL;
      batch.pushAt = Math.min(batch.pushAt, batch.appendedAt + timeout);
    }
  }

  void tick() {
    batchesByStream.forEach(
        (stream, batches) -> {
          while (!batches.isEmpty() && batches.element().pushAt <= context.getNow()) {
            Unconfirmed batch = batches.remove();
            if (batch.pushAt < batch.appendedAt + SECOND) {
              batch.custodians.forEach(server -> push(stream, batch.lastSequence, server));
            }
          }
        });
    batchesByStream.values().removeIf(ArrayDeque::isEmpty);
  }

  private void push(long stream, long sequence, long server) {
    Peer custodian = links.find(server);
    BatchLocation location = context.getLog().findBatch(stream, sequence);
    if (custodian != null && custodian.isResponsive() && location != null) {
      context
          .getLog()
          .readBatch(
              location,
              batch -> {
                if (batch != null) {
                  custodian.send(Lane.LIVE, new ReplicationFrame.Transfer(0, batch));
                }
              });
    }
  }
}
