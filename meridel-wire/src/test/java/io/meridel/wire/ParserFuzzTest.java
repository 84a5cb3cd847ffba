package io.meridel.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.GroupMember;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.RetainedPage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Mutated input must parse or raise the parser's documented exception, and nothing else. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ParserFuzzTest {
  private static final int MUTATION_COUNT = Integer.getInteger("meridel.fuzz-inputs", 5_000);
  private static final Frontier FRONTIER = Frontier.of(5, 300).advance(9, 2);

  @Test
  void clientFrames() {
    for (ClientFrame frame :
        List.of(
            new ClientFrame.Hello(1, 2, new ProducerId(3, 4), "user", "password"),
            new ClientFrame.Publish(1, 2, 3, FRONTIER, createBlock()),
            new ClientFrame.ResendRetained(1, FRONTIER),
            new ClientFrame.DeclareEntryMarks(1, FRONTIER),
            new ClientFrame.Subscribe(
                1,
                List.of("a/+", "b/#"),
                ClientFrame.StartPosition.AFTER_CURSOR,
                FRONTIER,
                true,
                "name",
                FRONTIER,
                -5),
            new ClientFrame.Compare(1, FRONTIER, FRONTIER))) {
      byte[] bytes = ClientFrame.CODEC.encode(frame);
      assertThat(ClientFrame.CODEC.encode(ClientFrame.CODEC.decode(bytes))).isEqualTo(bytes);
      assertThat(countRejections(bytes, ClientFrame.CODEC::decode)).isPositive();
    }
  }

  @Test
  void serverFrames() {
    for (ServerFrame frame :
        List.of(
            new ServerFrame.Welcome(1, 2, "site1-1", "site1", MessageLimits.DEFAULT, 100),
            new ServerFrame.Stored(1, 2, 3, 4, 5, FRONTIER, List.of("a", "b"), true),
            new ServerFrame.Failure(1, ErrorCode.CONFLICT, "text"),
            new ServerFrame.Members(1, List.of(new GroupMember("app", "user", "server"))))) {
      byte[] bytes = ServerFrame.CODEC.encode(frame);
      assertThat(ServerFrame.CODEC.decode(bytes)).isEqualTo(frame);
      assertThat(countRejections(bytes, ServerFrame.CODEC::decode)).isPositive();
    }
  }

  @Test
  void batchHeaders() {
    assertThat(
            countRejections(
                BatchHeader.CODEC.encode(TestBatches.createHeader(3)), BatchHeader.CODEC::decode))
        .isPositive();
  }

  @Test
  void aBlockThatValidatesIsReadable() {
    assertThat(
            countRejections(
                copyBytes(createBlock()),
                block -> {
                  MessageBlock.validate(block, 3, MessageLimits.DEFAULT);
                  assertThat(countReadableMessages(MessageBlock.parse(block))).isEqualTo(3);
                }))
        .isPositive();
  }

  @ParameterizedTest
  @EnumSource(Compression.class)
  void checksumsRejectEveryMutatedBatch(Compression compression) {
    try (BatchAssembler assembler = new BatchAssembler(compression)) {
      Batch batch = assembler.assemble(TestBatches.createHeader(3), List.of(createBlock()));
      assertThat(countRejections(copyBytes(batch.bytes()), Batch::parse)).isEqualTo(MUTATION_COUNT);
      assertThat(
              countRejections(
                  copyBytes(batch.getBody()),
                  body -> countReadableMessages(MessageBlock.parseBody(body))))
          .isPositive();
    }
  }

  @Test
  void retainedPagesAreCheckedAndNoClientCanSendAnEnvelope() {
    RetainedMessage message =
        new RetainedMessage(
            "a/b",
            new MessageId(new ProducerId(1, 2), 3),
            new RetainedMessage.Origin(7, "site", FRONTIER, 5),
            4,
            FRONTIER,
            6,
            new byte[2],
            new byte[3],
            "app");
    assertThat(
            countRejections(
                RetainedPage.encodeMessages(List.of(message, message)),
                page -> RetainedPage.decodeMessages(copyBytes(page), new HashMap<>())))
        .isPositive();
    SharedBuffer envelope =
        RetainedBlocks.createEnvelope(
            createBlock(), new RetainedBlocks.Context(FRONTIER, FRONTIER, FRONTIER, 1, false));
    assertThatThrownBy(() -> MessageBlock.validate(envelope, 3, MessageLimits.DEFAULT))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void tokens() {
    Token token = new Token(42, FRONTIER);
    assertThat(token.toString()).matches("m1[A-Za-z0-9_-]+");
    assertThat(Token.parse(token.toString())).isEqualTo(token);
    // The unused bits of the last base64 character can change without changing the token.
    assertThat(
            countRejections(
                token.toString().getBytes(StandardCharsets.UTF_8),
                text ->
                    assertThat(Token.parse(new String(copyBytes(text), StandardCharsets.UTF_8)))
                        .isEqualTo(token)))
        .isPositive();
    assertThatThrownBy(() -> token.requireCluster(43)).hasMessageContaining("another cluster");
  }

  private static int countRejections(byte[] original, Consumer<SharedBuffer> parser) {
    Random random = new Random(original.length);
    int rejectionCount = 0;
    for (int iteration = 0; iteration < MUTATION_COUNT; iteration++) {
      try {
        parser.accept(SharedBuffer.wrap(ByteBuffer.wrap(mutateBytes(original, random))));
      } catch (MalformedDataException | InvalidMessageException e) {
        rejectionCount++;
      }
    }
    return rejectionCount;
  }

  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    while (Arrays.equals(bytes, original)) {
      int index = random.nextInt(bytes.length);
      switch (random.nextInt(4)) {
        case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 8));
        case 1 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
        case 2 -> bytes[index] = (byte) random.nextInt();
        default ->
            Arrays.fill(
                bytes, index, Math.min(bytes.length, index + random.nextInt(12)), (byte) 0xFF);
      }
    }
    return bytes;
  }

  private static int countReadableMessages(MessageBlock block) {
    MessageReader reader = block.createReader();
    while (reader.advance()) {
      assertThat(reader.getSubject()).isNotNull();
      assertThat(reader.getHeaders()).doesNotContainNull();
      assertThat(reader.copyPayload()).hasSize(reader.getPayloadLength());
    }
    return reader.getIndex() + 1;
  }

  private static SharedBuffer createBlock() {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add("track/1", List.of(new Header("kind", "hold")), new byte[600]);
    builder.add("track/ü", List.of(), new byte[0]);
    builder.add("crew", List.of(), new byte[] {1, 2, 3});
    return builder.build();
  }

  private static byte[] copyBytes(SharedBuffer buffer) {
    byte[] bytes = new byte[buffer.size()];
    buffer.getView().get(bytes);
    return bytes;
  }
}
