package io.meridel.services.admin;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.peer.PeerFrame;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** An operator's command that takes time. It changes the cluster by publishing control records. */
public abstract class Operation {
  /** Whether an operation has ended, and how. */
  public enum State {
    RUNNING,
    DONE,
    REFUSED
  }

  /** The state with a sentence for the operator. */
  public record Progress(State state, String message) {}

  final Context context;
  final Roster roster;
  final Links links;
  final long startedAt;
  private final Publishing publisher;
  private Progress progress = new Progress(State.RUNNING, "starting");
  private boolean publishing;
  private boolean polled = true;

  Operation(Context context, Roster roster, Links links, Publishing publisher) {
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.publisher = publisher;
    this.startedAt = context.getNow();
  }

  final Progress pollProgress() {
    polled = true;
    return progress;
  }

  /** Returns whether the command has polled since the previous step, and so is not interrupted. */
  final boolean isPolled() {
    return polled;
  }

  /** Takes the next step, or throws an {@link AdminException} to refuse. */
  abstract void advance();

  /** Handles another server's answer. The default ignores it. */
  void onAnswer(long server, PeerFrame answer) {}

  final void tick() {
    if (progress.state() == State.RUNNING && !publishing) {
      try {
        advance();
      } catch (AdminException refusal) {
        progress = new Progress(State.REFUSED, refusal.getMessage());
      }
      polled = false;
    }
  }

  final void report(String message) {
    progress = new Progress(State.RUNNING, message);
  }

  final void finish(String message) {
    progress = new Progress(State.DONE, message);
  }

  /** Publishes one or more records in order, and finishes when two servers have stored them. */
  final void commit(List<ControlRecord> records, String result) {
    publishing = true;
    report("waiting for two servers to store the change, which can no longer be withdrawn");
    records
        .subList(0, records.size() - 1)
        .forEach(record -> publisher.publishControl(record, _ -> {}));
    publisher.publishControl(records.getLast(), _ -> finish(result));
  }

  /** Refuses unless this server reaches two servers, itself included, that can be custodians. */
  final void requireTwoCustodians(Collection<Long> excluded) {
    long count = countCustodians(excluded);
    if (count < 2) {
      throw AdminException.createConflict(
          context.getSelf().name()
              + " reaches only "
              + count
              + " of the 2 servers that must remain as custodians");
    }
  }

  final long countCustodians(Collection<Long> excluded) {
    return Stream.concat(
            Stream.of(context.getSelfId()),
            links.getLivePeers().stream().filter(links::isSecondServer).map(Peer::getId))
        .filter(server -> !excluded.contains(server) && !links.isLeaving(server))
        .count();
  }

  final String formatNames(Collection<Long> servers) {
    return String.join(", ", roster.getSortedNames(servers));
  }
}
