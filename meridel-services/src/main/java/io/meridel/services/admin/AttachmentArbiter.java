package io.meridel.services.admin;

import io.meridel.services.admin.Attachments.Attached;
import io.meridel.services.durable.Epochs;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.peer.SubscriptionFrame.AttachedClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the newest client of a subscription attached, at whichever servers the others are. Each
 * exchange of cursors names both servers' clients, and a client reads only after one.
 */
final class AttachmentArbiter {
  private final DurableParts parts;
  private final Attachments attachments;
  private List<Long> viewMembers = List.of();

  AttachmentArbiter(DurableParts parts, Attachments attachments) {
    this.parts = parts;
    this.attachments = attachments;
    parts.exchange.setClientSource(this::describeClient);
  }

  AttachedClient describeClient(String name) {
    Attached attached = findSingleClient(name);
    return attached == null
        ? AttachedClient.NONE
        : new AttachedClient(attached.resumption().attachmentNumber(), attached.isStarting());
  }

  /** A client that is starting is newer than one that reads, whatever the clocks say. */
  void onRemoteClient(String name, AttachedClient remote) {
    Attached attached = findSingleClient(name);
    if (attached == null || remote.number() <= attached.resumption().attachmentNumber()) {
      return;
    }
    if (attached.isStarting() && !remote.starting()) {
      attachments.putAttached(
          name, attached.withNumber(Epochs.generateAbove(remote.number(), parts.context)));
    } else {
      attachments.endAttachment(name, DurableErrors.createSupersededError(name));
    }
  }

  /** Compares clients with the servers that have entered the view, as at the end of a split. */
  void tick() {
    List<Long> members = parts.peers.listViewMembers();
    if (members.equals(viewMembers)) {
      return;
    }
    Set<Long> entered = new HashSet<>(members);
    viewMembers.forEach(entered::remove);
    entered.remove(parts.context.getSelfId());
    viewMembers = members;
    for (String name : attachments.listNames()) {
      if (findSingleClient(name) != null
          && parts.shared.listUndeleted(name).stream()
              .anyMatch(copy -> entered.contains(copy.server()))) {
        parts.exchange.fetchCursors(name, () -> {});
      }
    }
  }

  private @Nullable Attached findSingleClient(String name) {
    DurableCopy copy = parts.pins.findCopy(name);
    return copy == null || copy.findPartitioning().isPresent()
        ? null
        : attachments.findAttached(name);
  }
}
