package io.meridel.services.durable;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageUsers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ChunkBuilderTest {
  @Test
  void anExcerptKeepsTheTimeAndTheUsersOfItsMessages() {
    List<String> users = List.of("first", "crew", "third", "app");
    List<ProducerRun> runs = new ArrayList<>();
    MessageBlockBuilder block = new MessageBlockBuilder();
    for (String user : users) {
      runs.add(new ProducerRun(ProducerId.hashName(user), 1, 1));
      block.add(user, List.of(), new byte[1]);
    }
    BatchHeader header =
        new BatchHeader(
            1,
            1,
            1,
            "site",
            false,
            1,
            List.of(),
            1234,
            Frontier.EMPTY,
            List.of(),
            BatchHeader.USERS_FLAG,
            runs,
            List.of());
    ChunkBuilder chunk = new ChunkBuilder();
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      Batch batch =
          Batch.parse(
              SharedBuffer.wrap(
                  assembler.assemble(header, List.of(block.build()), users, ByteBuffer::allocate)));
      chunk.addBatch(
          new SourceBatch(Frontier.EMPTY, 1, 1, new BitSet(), batch),
          SourceBatch.createTrie(List.of("crew", "app")),
          _ -> true,
          assembler);
    }
    List<byte[]> entries = new ArrayList<>();
    chunk.writeEntries(
        1,
        entry -> {
          entries.add(entry);
          return entries.size();
        });

    SourceBatch excerpt =
        SourceBatch.parseExcerpt((SpillEntry.Excerpt) SpillEntry.CODEC.decode(entries.getFirst()));
    MessageUsers stored = MessageUsers.read(excerpt.batch().header(), excerpt.parseBody());
    assertThat(List.of(stored.getUser(0), stored.getUser(2))).containsExactly("crew", "app");
    assertThat(excerpt.batch().header().timestampMillis()).isEqualTo(1234);
  }
}
