package io.meridel.services.durable;

import io.meridel.wire.Batch;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import io.meridel.wire.client.LostRange;
import java.nio.ByteBuffer;

/** One block of a spill file: a step of the delivery order that some durable subscription needs. */
public sealed interface SpillEntry {
  Codec<SpillEntry> CODEC = Codec.derive(SpillEntry.class);

  /** The filter under which losses are indexed. Every subscription has it. */
  String LOSS_FILTER = "";

  /**
   * A range of a delivered batch, as a batch of its own. A message that is left out has an empty
   * subject and no content.
   *
   * @param cursorBefore the cursor before the delivered batch
   */
  @Tag(1)
  @SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
  record Excerpt(Frontier cursorBefore, long viewId, long nextViewId, byte[] batch)
      implements SpillEntry {
    Batch parseBatch() {
      return Batch.parse(SharedBuffer.wrap(ByteBuffer.wrap(batch)));
    }
  }

  /** A declared loss, which the message {@code position} reports. */
  @Tag(2)
  record Loss(LostRange range, Frontier position, Frontier cursorAfter) implements SpillEntry {}
}
