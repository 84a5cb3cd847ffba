package io.meridel.wire;

import java.util.List;

/**
 * All that the protocol knows about a batch.
 *
 * @param firstSequence the stream sequence number of the first message, counted from 1
 * @param sequencer the server that writes the stream
 * @param site the sequencer's site
 * @param sideStream whether the stream holds messages with unreachable predecessors
 * @param viewId the sequencer's view when it sealed the batch
 * @param viewMembers the members of that view in the stream's first batch of the view, else empty
 * @param timestampMillis the sequencer's wall clock, but never lower than in the stream's previous
 *     batch. No guarantee depends on it.
 * @param dependencies the causal predecessors in other streams. In a stream's first batch this is
 *     the opening frontier, and later batches omit the entries that it implies.
 * @param custodians the two servers asked to keep the batch until it is stable
 * @param flaggedAcknowledgedSequence {@link #acknowledgedSequence}, {@link #RETAINED_FLAG} and
 *     {@link #USERS_FLAG}
 * @param runs the names of the messages, in stream order
 * @param controlRecords empty for application messages. Otherwise the batch has no body and each of
 *     its messages is the control record at the same index.
 */
public record BatchHeader(
    long stream,
    long firstSequence,
    long sequencer,
    String site,
    boolean sideStream,
    long viewId,
    List<Long> viewMembers,
    long timestampMillis,
    Frontier dependencies,
    List<Long> custodians,
    long flaggedAcknowledgedSequence,
    List<ProducerRun> runs,
    List<ControlRecord> controlRecords) {
  public static final Codec<BatchHeader> CODEC = Codec.derive(BatchHeader.class);

  /**
   * Marks a batch with retained messages. It is a bit that no sequence number has, because a client
   * of protocol version 1 rejects a header with a further field.
   */
  public static final long RETAINED_FLAG = 1L << 62;

  /** Marks a batch whose payload section ends with the users who published its messages. */
  public static final long USERS_FLAG = 1L << 61;

  public BatchHeader {
    if (firstSequence < 1 || firstSequence > Frontier.MAX_SEQUENCE || runs.isEmpty()) {
      throw new IllegalArgumentException(
          "firstSequence " + firstSequence + " must be in 1..2^61 and runs must not be empty");
    }
    runs = ProducerRuns.copyOf(runs);
  }

  /** Returns the prefix of the stream that two custodians each have confirmed. */
  public long acknowledgedSequence() {
    return flaggedAcknowledgedSequence & ~(RETAINED_FLAG | USERS_FLAG);
  }

  /** Returns whether the body has retained messages, and ends with their contexts. */
  public boolean hasRetained() {
    return (flaggedAcknowledgedSequence & RETAINED_FLAG) != 0;
  }

  public boolean hasUsers() {
    return (flaggedAcknowledgedSequence & USERS_FLAG) != 0;
  }

  /** Counts the messages, in constant time. */
  public int countMessages() {
    return ProducerRuns.copyOf(runs).getMessageCount();
  }

  /** Computes the stream sequence number of the last message. */
  public long computeLastSequence() {
    return firstSequence + countMessages() - 1;
  }

  /**
   * Returns an equal header that shares equal fields with {@code previous}, to take less memory.
   */
  BatchHeader shareFields(BatchHeader previous) {
    return new BatchHeader(
        stream,
        firstSequence,
        sequencer,
        site.equals(previous.site) ? previous.site : site,
        sideStream,
        viewId,
        viewMembers,
        timestampMillis,
        dependencies.shareStreams(previous.dependencies),
        custodians.equals(previous.custodians) ? previous.custodians : custodians,
        flaggedAcknowledgedSequence,
        runs,
        controlRecords);
  }

  /** Returns the token of the message at {@code sequence}: that message and its causal past. */
  public Frontier getToken(long sequence) {
    return dependencies.advance(stream, sequence);
  }
}
