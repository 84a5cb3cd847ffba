package io.meridel.wire.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BlockCompressorTest {
  private static final int PAYLOAD_BYTES = 4000;

  @AutoClose private final BlockCompressor compressor = new BlockCompressor();

  @Test
  void compressedAndPlainBlocksShareABatchWhateverTheServersSetting() {
    List<SharedBuffer> blocks = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      blocks.add(SharedBuffer.wrap(createBlock(createPayload(index), index % 3 == 1)));
      MessageBlock.validate(blocks.get(index), 1, MessageLimits.DEFAULT);
    }
    assertThat(blocks.get(1).size()).isLessThan(PAYLOAD_BYTES / 2);
    BatchHeader header =
        new BatchHeader(
            1,
            1,
            1,
            "site",
            false,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            List.of(new ProducerRun(new ProducerId(1, 1), 1, 6)),
            List.of());
    for (Compression compression : Compression.values()) {
      try (BatchAssembler assembler = new BatchAssembler(compression)) {
        MessageReader reader =
            MessageBlock.parseBody(assembler.assemble(header, blocks).getBody()).createReader();
        for (int index = 0; index < 6; index++) {
          reader.advanceTo(index);
          assertThat(reader.copyPayload()).isEqualTo(createPayload(index));
        }
      }
    }
  }

  @Test
  void validationRejectsABlockThatSubscribersCouldNotDecompress() {
    ByteBuffer block = createBlock(createPayload(1), true);
    SharedBuffer truncated = SharedBuffer.wrap(block.slice(0, block.limit() - 1));
    assertThatThrownBy(() -> MessageBlock.validate(truncated, 1, MessageLimits.DEFAULT))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void aBlockAboveTheRatioLimitIsNeitherCreatedNorAccepted() {
    assertThat(createBlock(new byte[PAYLOAD_BYTES], true).limit()).isGreaterThan(PAYLOAD_BYTES);
    ByteBuffer block = createBlock(createPayload(1), true).putInt(Integer.BYTES, 1 << 20);
    assertThatThrownBy(() -> MessageBlock.parse(SharedBuffer.wrap(block)))
        .isInstanceOf(MalformedDataException.class);
  }

  private ByteBuffer createBlock(byte[] payload, boolean compressed) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add("track/1", List.of(), payload);
    ByteBuffer block = ByteBuffer.allocate(builder.size());
    (compressed ? compressor.compressBlock(builder.getSections()) : builder.getSections())
        .forEach(block::put);
    return block.flip();
  }

  private static byte[] createPayload(int seed) {
    Random random = new Random(seed);
    byte[] payload = new byte[PAYLOAD_BYTES];
    for (int index = 0; index < payload.length; index++) {
      payload[index] = (byte) random.nextInt(4);
    }
    return payload;
  }
}
