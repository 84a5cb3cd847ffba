package io.meridel.server.session;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.MessageUsers;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the subjects of a delivered range. The batch is decompressed when the first message is
 * copied, into an array of the current thread, so a thread uses one scanner at a time.
 */
final class BatchScanner {
  private static final int MAX_REUSED_BYTES = 4 << 20;
  private static final FastThreadLocal<byte[]> SCRATCH = new FastThreadLocal<>();

  private final BatchHeader header;
  private final MessageBlock body;
  private final MessageReader reader;
  private final MessageIdResolver ids;
  private final long batchSequence;
  private final int endIndex;
  private @Nullable MessageUsers users;
  private int nextIndex;

  BatchScanner(Delivery.WholeBatch delivery) {
    Batch batch = delivery.batch();
    header = batch.header();
    body = MessageBlock.parseBody(batch.getBody(), BatchScanner::getScratch);
    reader = body.createReader();
    ids = new MessageIdResolver(batch.header().runs());
    batchSequence = batch.header().firstSequence();
    nextIndex = Math.toIntExact(delivery.range().firstSequence() - batchSequence);
    endIndex = nextIndex + delivery.range().count();
  }

  /** Moves to the next message. Returns false after the last one of the range. */
  boolean advance() {
    if (nextIndex == endIndex) {
      return false;
    }
    reader.advanceTo(nextIndex++);
    return true;
  }

  /** Moves forward to the message at {@code streamSequence}, which is in the range. */
  void advanceTo(long streamSequence) {
    nextIndex = (int) (streamSequence - batchSequence);
    advance();
  }

  SubjectLevels readLevels(SubjectLevels levels) {
    return reader.readLevels(levels);
  }

  /** Returns about the bytes of the result of {@link #copyMessage}, without decompression. */
  int estimateMessageBytes() {
    return Delivery.OVERHEAD_BYTES + reader.getHeadersLength() + reader.getPayloadLength();
  }

  long getStreamSequence() {
    return batchSequence + reader.getIndex();
  }

  MessageId resolveId() {
    return ids.resolveId(reader.getIndex());
  }

  boolean matchesAny(List<SubjectFilter> filters) {
    for (SubjectFilter filter : filters) {
      if (reader.matches(filter)) {
        return true;
      }
    }
    return false;
  }

  Delivery.Message copyMessage() {
    byte[] headers = new byte[reader.getHeadersLength()];
    reader.getHeadersView().get(headers);
    users = users != null ? users : MessageUsers.read(header, body);
    return new Delivery.Message(
        getStreamSequence(),
        resolveId(),
        reader.getSubject(),
        headers,
        reader.copyPayload(),
        users.getUser(reader.getIndex()));
  }

  private static byte[] getScratch(int length) {
    byte[] scratch = SCRATCH.get();
    if (scratch == null || scratch.length < length) {
      scratch = new byte[length + length / 4];
      if (length <= MAX_REUSED_BYTES) {
        SCRATCH.set(scratch);
      }
    }
    return scratch;
  }
}
