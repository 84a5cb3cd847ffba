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
  private MessageDigests() {}

  /** Returns a run for each message of the validated {@code block}, which {@code name} sends. */
  public static ProducerRuns computeRuns(ProducerId name, long firstSequence, SharedBuffer block) {
    MessageDigest digest = Ids.createDigest();
    ByteBuffer prefix = ByteBuffer.allocate(3 * Long.BYTES + 2 * Integer.BYTES);
    List<ProducerRun> runs = new ArrayList<>();
    MessageReader reader = MessageBlock.parse(RetainedBlocks.unwrapBlock(block)).createReader();
    while (reader.advance()) {
      long sequence = firstSequence + reader.getIndex();
      byte[] subject = reader.copySubject();
      prefix.clear().putLong(name.high()).putLong(name.low()).putLong(sequence);
      digest.update(prefix.putInt(subject.length).putInt(reader.getHeadersLength()).array());
      digest.update(subject);
      digest.update(reader.getHeadersView());
      digest.update(reader.getPayloadView());
      ProducerId id = NamedIds.createDigestId(name, ByteBuffer.wrap(digest.digest()).getLong());
      runs.add(new ProducerRun(id, sequence, 1));
    }
    return ProducerRuns.copyOf(runs);
  }
}
