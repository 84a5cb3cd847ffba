package io.meridel.wire.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.TestBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchAssemblerTest {
  @Property(seed = "1", tries = 200)
  void preservesEveryMessageOfEveryRun(
      @ForAll long seed, @ForAll Compression compression, @ForAll boolean direct) {
    Random random = new Random(seed);
    List<OriginalMessage> messages = new ArrayList<>();
    List<SharedBuffer> blocks = new ArrayList<>();
    for (int blockCount = random.nextInt(1, 5); blockCount > 0; blockCount--) {
      MessageBlockBuilder builder = new MessageBlockBuilder();
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        byte[] payload = new byte[random.nextInt(3) * random.nextInt(2000)];
        if (random.nextBoolean()) {
          random.nextBytes(payload);
        }
        OriginalMessage message =
            new OriginalMessage(
                "s/" + messages.size(),
                Collections.nCopies(random.nextInt(3), new Header("name", "välue")),
                ByteBuffer.wrap(payload));
        builder.add(message.subject(), message.headers(), payload);
        messages.add(message);
      }
      MessageBlock.validate(builder.build(), builder.getCount(), MessageLimits.DEFAULT);
      blocks.add(builder.build());
    }
    BatchHeader header = TestBatches.createHeader(messages.size());
    try (BatchAssembler assembler = new BatchAssembler(compression)) {
      Batch batch =
          Batch.parse(
              SharedBuffer.wrap(
                  assembler.assemble(
                      header,
                      blocks,
                      length ->
                          (direct
                                  ? ByteBuffer.allocateDirect(length + 9)
                                  : ByteBuffer.allocate(length + 9))
                              .position(5))));
      List<OriginalMessage> decoded = new ArrayList<>();
      MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
      while (reader.advance()) {
        decoded.add(
            new OriginalMessage(reader.getSubject(), reader.getHeaders(), reader.getPayloadView()));
      }
      assertThat(batch.header()).isEqualTo(header);
      assertThat(decoded).isEqualTo(messages);
    }
  }

  @Test
  void decompressesOnceAndNotForSubjects() {
    AtomicInteger decompressionCount = new AtomicInteger();
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      MessageBlock block =
          MessageBlock.parseBody(
              assembleBody(assembler, new byte[4000]),
              length -> {
                decompressionCount.incrementAndGet();
                return new byte[length];
              });
      for (int expectedCount : new int[] {0, 1}) {
        MessageReader reader = block.createReader();
        reader.advanceTo(0);
        assertThat(reader.matches(SubjectFilter.parse("a/+"))).isTrue();
        assertThat(decompressionCount).hasValue(expectedCount);
        assertThat(reader.copyPayload()).hasSize(4000);
      }
      assertThat(decompressionCount).hasValue(1);
    }
  }

  @Test
  void skipsCompressionAfterIncompressibleBatchesAndThenResumes() {
    byte[] incompressible = new byte[4000];
    new Random(1).nextBytes(incompressible);
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      for (int index = 0; index < 100; index++) {
        assertThat(MessageBlock.parseBody(assembleBody(assembler, incompressible)).getCompression())
            .isEqualTo(Compression.NONE);
      }
      List<Compression> compressions =
          Stream.generate(
                  () ->
                      MessageBlock.parseBody(assembleBody(assembler, new byte[4000]))
                          .getCompression())
              .limit(66)
              .toList();
      assertThat(compressions)
          .startsWith(Compression.NONE)
          .endsWith(Compression.ZSTD, Compression.ZSTD);
    }
  }

  @Test
  void aControlBatchHasNoBody() {
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      assertThat(
              Batch.parse(assembler.assemble(TestBatches.createHeader(1), List.of()).bytes())
                  .getBody()
                  .size())
          .isZero();
    }
  }

  private static SharedBuffer assembleBody(BatchAssembler assembler, byte[] payload) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add("a/b", List.of(), payload);
    return assembler.assemble(TestBatches.createHeader(1), List.of(builder.build())).getBody();
  }

  private record OriginalMessage(String subject, List<Header> headers, ByteBuffer payload) {}
}
