package io.meridel.wire.message;

import io.meridel.wire.Ids;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ProducerRuns;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/** Computes the ids of named messages. An id does not depend on the block that has the message. */
public final class MessageDigests {
  private static final int PREFIX_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;

  private MessageDigests() {}

  /** Returns a run for each message of the validated {@code block}, which {@code name} sends. */
  public static ProducerRuns computeRuns(ProducerId name, long firstSequence, SharedBuffer block) {
    MessageDigest digest = Ids.createDigest();
    ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    List<ProducerRun> runs = new ArrayList<>();
    MessageReader reader = MessageBlock.parse(RetainedBlocks.unwrapBlock(block)).createReader();
    while (reader.advance()) {
      runs.add(computeRun(digest, prefix, name, firstSequence + reader.getIndex(), reader));
    }
    return ProducerRuns.copyOf(runs);
  }

  /**
   * Returns the run of the message at {@code reader}, which {@code name} sends as {@code sequence}.
   */
  public static ProducerRun computeRun(ProducerId name, long sequence, MessageReader reader) {
    return computeRun(
        Ids.createDigest(), ByteBuffer.allocate(PREFIX_BYTES), name, sequence, reader);
  }

  private static ProducerRun computeRun(
      MessageDigest digest,
      ByteBuffer prefix,
      ProducerId name,
      long sequence,
      MessageReader reader) {
    byte[] subject = reader.copySubject();
    prefix.clear().putLong(name.high()).putLong(name.low()).putLong(sequence);
    digest.update(prefix.putInt(subject.length).putInt(reader.getHeadersLength()).flip());
    digest.update(subject);
    digest.update(reader.getHeadersView());
    digest.update(reader.getPayloadView());
    ProducerId id = NamedIds.createDigestId(name, ByteBuffer.wrap(digest.digest()).getLong());
    return new ProducerRun(id, sequence, 1);
  }
}
