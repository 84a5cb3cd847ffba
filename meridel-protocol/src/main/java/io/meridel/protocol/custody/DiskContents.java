package io.meridel.protocol.custody;

import io.meridel.protocol.link.Peer;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.CustodyFrame;
import java.util.List;

/** What this server's disk has beside the batches in its custody. */
public interface DiskContents {
  /** Returns the frontier that is durably delivered. */
  Frontier getDelivered();

  /** Returns whether {@code frontier} is durably delivered, with its producer marks. */
  boolean hasDelivered(Frontier frontier);

  /** Returns whether the disk alone restores the whole retained state. */
  boolean hasRetainedState();

  /** Returns whether a batch that the baseline does not cover waits for its repair. */
  boolean hasUnstableDamage();

  /** Returns whether a pinned delivery waits for a repair that can still succeed. */
  boolean hasPinnedDamage();

  /**
   * Returns the prefix of {@code stream} that no durable subscription or retained change pins. With
   * only one other server, the whole history counts as pinned.
   */
  long getUnpinnedSequence(long stream);

  /** Replaces the files of the retained state from memory. */
  void rewriteRetainedState();

  /** Returns whether the view has every server of the roster. */
  boolean isRosterInView();

  /** Returns a value that changes whenever this server's own baseline advances. */
  long getBaselineId();

  /** Returns the frontiers of the baselines that this server can offer. */
  List<Frontier> listBaselines();

  /** Returns the id of a baseline on this disk that covers {@code frontier}, or none. */
  long findBaseline(Frontier frontier);

  /** Takes the next step towards a baseline that covers the one that {@code holder} offers. */
  void obtainBaseline(Peer holder, CustodyFrame.Baseline baseline);
}
