package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Batches;

/** What the range fetch needs from the part that stores batches and follows live streams. */
public interface BatchSink {
  /** Returns the sequence number after the batches that are received or on their way to the log. */
  long getNextSequence(StreamState stream);

  /**
   * Takes leading batches of {@code batches}, which start at {@link #getNextSequence}. Returns
   * their number, which is 0 if the log has no space yet. Live traffic waits for {@code urgent}
   * batches.
   */
  int offer(StreamState stream, Batches batches, boolean urgent);

  /** Returns the bytes that {@link #offer} has passed to the log, and that are not durable. */
  long getUnsyncedBytes();

  /** Returns how many bytes beyond the received prefix the space in the log allows to request. */
  long computeCreditBytes(StreamState stream);

  /** Returns the bytes of {@code stream} that are received and not delivered. */
  long getHeldBytes(StreamState stream);

  /** Notes that {@code peer} has synced a prefix of {@code stream}. */
  void recordSecondCopy(Peer peer, long stream, long durable);

  /** Notes that a reachable server has the prefix {@code sequence} of {@code stream}. */
  void onAvailable(StreamState stream, long sequence);

  /** A site peer needs {@code sequence}. Starts the range fetch, unless the stream arrives live. */
  void onDelegated(StreamState stream, long sequence);

  /** The range fetch of {@code stream} has ended, and the rest of the stream is recent. */
  void onCaughtUp(StreamState stream);
}
