package io.meridel.wire.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageUsersTest {
  private static final int PAYLOAD_BYTES = 300;
  private static final List<String> USERS = List.of("crew", "crew", "", "app");

  /** The run at index {@code i} has {@code i + 1} messages. */
  @ParameterizedTest
  @CsvSource({"NONE,false", "ZSTD,false", "LZ4,false", "NONE,true", "ZSTD,true", "LZ4,true"})
  void aBatchKeepsItsUsersBehindItsMessages(Compression compression, boolean retained) {
    List<ProducerRun> runs = new ArrayList<>();
    List<SharedBuffer> blocks = new ArrayList<>();
    for (int index = 0; index < USERS.size(); index++) {
      runs.add(new ProducerRun(new ProducerId(1, index), 1, index + 1));
      SharedBuffer block = createBuilder(index + 1).build();
      blocks.add(
          retained ? RetainedBlocks.createEnvelope(block, RetainedBlocks.Context.EMPTY) : block);
    }
    long flags = BatchHeader.USERS_FLAG | (retained ? BatchHeader.RETAINED_FLAG : 0);
    BatchHeader header =
        new BatchHeader(
            1,
            1,
            1,
            "site",
            false,
            1,
            List.of(),
            1,
            Frontier.EMPTY,
            List.of(),
            7 | flags,
            runs,
            List.of());
    try (BatchAssembler assembler = new BatchAssembler(compression)) {
      Batch batch =
          Batch.parse(
              SharedBuffer.wrap(assembler.assemble(header, blocks, USERS, ByteBuffer::allocate)));
      MessageBlock body = MessageBlock.parseBody(batch.getBody());
      MessageUsers users = MessageUsers.read(batch.header(), body);
      List<String> actual = new ArrayList<>();
      for (MessageReader reader = body.createReader(); reader.advance(); ) {
        assertThat(reader.copyPayload()).isEqualTo(new byte[PAYLOAD_BYTES]);
        actual.add(users.getUser(reader.getIndex()));
      }
      assertThat(actual)
          .containsExactly("crew", "crew", "crew", "", "", "", "app", "app", "app", "app");
      assertThat(batch.header().acknowledgedSequence()).isEqualTo(7);
      if (retained) {
        assertThat(RetainedBlocks.decodeTrailer(batch.getBody()).runs()).hasSameSizeAs(runs);
      }
    }
  }

  @Test
  void aClientCannotAppendUsersToItsBlock() {
    MessageBlockBuilder builder = createBuilder(1);
    byte[] forged = MessageUsers.encode(List.of("admin"), index -> 1);
    ByteBuffer block = ByteBuffer.allocate(builder.size() + forged.length);
    builder.writeTo(block);
    block.put(forged).flip();
    assertThatThrownBy(
            () -> MessageBlock.validate(SharedBuffer.wrap(block), 1, MessageLimits.DEFAULT))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("trailing bytes");
  }

  private static MessageBlockBuilder createBuilder(int messageCount) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    for (int index = 0; index < messageCount; index++) {
      builder.add("a", List.of(), new byte[PAYLOAD_BYTES]);
    }
    return builder;
  }
}
