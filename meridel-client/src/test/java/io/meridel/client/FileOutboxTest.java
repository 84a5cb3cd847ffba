package io.meridel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxEntryMarks;
import io.meridel.client.protocol.OutboxState;
import io.meridel.client.protocol.OutboxStore;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.EntryId;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileOutboxTest {
  private static final OutboxState ASSIGNED_STATE =
      new OutboxState(
          new OutboxState.Progress(
              1,
              Frontier.of(7, 1),
              Frontier.of(8, 2),
              new OutboxEntryMarks(List.of(new EntryId(12, 13)))),
          new OutboxState.Producer(new ProducerId(3, 4), "crew", 0, Frontier.of(9, 3)),
          List.of(new OutboxState.Assignment(2, Frontier.of(7, 5))));

  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void selectFile() {
    file = directory.resolve("yard.outbox");
  }

  /** The fixture has the format of 0.4.0, which every later release must read. */
  @Test
  void readsTheReleasedFormat() throws IOException {
    Path fixture = Path.of("src/test/fixtures/0.4.0.outbox");
    Files.copy(fixture, file);

    try (FileOutbox outbox = FileOutbox.open(file)) {
      assertThat(outbox.getStore().readSnapshot())
          .isEqualTo(
              new OutboxStore.Snapshot(
                  11,
                  ASSIGNED_STATE,
                  3,
                  new OutboxContext(5, new MessageLimits(1 << 20, 1 << 10), Frontier.EMPTY)));
      assertThat(readPayloads(outbox)).containsExactly("second", "third");
      assertThat(outbox.getStore().readRows(2, 2, 1).get(0).entry().token())
          .isEqualTo(Frontier.of(6, 2));
    }
  }

  @Test
  void everyChangedByteAndEveryTruncationIsAnError() throws IOException {
    enqueueMessages("hold", "release");
    byte[] intact = Files.readAllBytes(file);
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] changed = intact.clone();
      changed[offset] ^= 0x10;
      for (byte[] content : List.of(changed, Arrays.copyOf(intact, offset))) {
        Files.write(file, content);
        assertThatThrownBy(() -> FileOutbox.open(file))
            .hasMessageContaining(file.toString())
            .hasMessageMatching(".*(damaged|not an outbox).*");
        assertThat(file).hasBinaryContent(content);
      }
    }
  }

  @Test
  void aWriteThatNeverReturnedIsDroppedAsAWhole() throws IOException {
    enqueueMessages("hold");
    byte[] before = Files.readAllBytes(file);
    try (FileOutbox outbox = FileOutbox.open(file)) {
      OutboxEntry entry = outbox.getStore().readRows(1, 1, 1).get(0).entry();
      List<OutboxStore.Row> rows = OutboxStore.Row.createRows(1, List.of(entry, entry));
      assertThat(outbox.getStore().writeState(0, 11, ASSIGNED_STATE, rows)).isTrue();
    }
    byte[] after = Files.readAllBytes(file);
    System.arraycopy(before, 0, after, 0, before.length);
    for (int length = before.length; length < after.length; length += 7) {
      Files.write(file, Arrays.copyOf(after, length));
      enqueueMessages("release");
      try (FileOutbox outbox = FileOutbox.open(file)) {
        assertThat(readPayloads(outbox)).containsExactly("hold", "release");
      }
    }
  }

  @Test
  void anotherKindOfFileStaysUnchanged() throws IOException {
    Files.writeString(file, "{\"subject\":\"a\",\"payload\":\"b\"}\n");
    assertThatThrownBy(() -> FileOutbox.open(file)).hasMessageContaining("not an outbox");
    assertThat(file).hasContent("{\"subject\":\"a\",\"payload\":\"b\"}\n");
    assertThatThrownBy(() -> FileOutbox.open(directory)).hasMessageContaining("not a regular file");
  }

  @Test
  void aSecondOpenFailsThroughAnyPath() throws IOException {
    try (FileOutbox outbox = FileOutbox.open(file)) {
      Path link = Files.createSymbolicLink(directory.resolve("link"), file);
      assertThatThrownBy(() -> FileOutbox.open(link)).hasMessageContaining("already open");
      outbox.enqueue(createMessage("hold"));
    }
    enqueueMessages("release");
  }

  @Test
  void aFullOutboxRefusesUntilOutcomesReleaseSpace() throws IOException {
    try (FileOutbox outbox = FileOutbox.open(file, 1024)) {
      outbox.enqueue(createMessage("first"));
      outbox.enqueue(createMessage("second"));
      assertThatThrownBy(() -> outbox.enqueue(createMessage("refused")))
          .hasMessageContainingAll("is full", "maxBytes 1024");
      completeMessages(outbox, 1);
      outbox.enqueue(createMessage("third"));
      assertThat(readPayloads(outbox)).containsExactly("second", "third");
    }
  }

  @Test
  void theFileStaysSmallAlthoughTheOutboxIsNeverEmpty() throws IOException {
    enqueueMessages();
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    String padding = "x".repeat(200_000);
    try (FileOutbox outbox = FileOutbox.open(file)) {
      for (int position = 1; position <= 100; position++) {
        outbox.enqueue(createMessage(padding + position));
        completeMessages(outbox, position - 1);
        assertThat(Files.size(file)).isLessThan(5 << 20);
      }
    }
    try (FileOutbox outbox = FileOutbox.open(file)) {
      assertThat(readPayloads(outbox)).containsExactly(padding + 100);
    }
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void directBuffersAreStoredBeforeDuringAndAfterAnInterrupt() throws IOException {
    List<String> payloads = List.of("before", "during", "after");
    try (FileOutbox source = FileOutbox.open(directory.resolve("source"));
        FileOutbox outbox = FileOutbox.open(file)) {
      for (String payload : payloads) {
        source.enqueue(createMessage(payload));
      }
      for (OutboxStore.Row row : source.getStore().readRows(1, 3, Integer.MAX_VALUE)) {
        SharedBuffer block = row.entry().block();
        ByteBuffer direct = ByteBuffer.allocateDirect(block.size()).put(block.getView()).flip();
        if (row.position() == 2) {
          Thread.currentThread().interrupt();
        }
        outbox
            .getStore()
            .appendEntries(
                List.of(new OutboxEntry(1, false, Frontier.EMPTY, SharedBuffer.wrap(direct))));
        assertThat(Thread.interrupted()).isEqualTo(row.position() == 2);
      }
    }
    try (FileOutbox outbox = FileOutbox.open(file)) {
      assertThat(readPayloads(outbox)).isEqualTo(payloads);
    }
  }

  @Test
  void anInterruptedThreadLeavesTheOutboxUsable() throws IOException {
    try (FileOutbox outbox = FileOutbox.open(file)) {
      Thread.currentThread().interrupt();
      outbox.enqueue(createMessage("hold"));
      assertThat(Thread.interrupted()).isTrue();
      outbox.enqueue(createMessage("release"));
      assertThat(readPayloads(outbox)).containsExactly("hold", "release");
    }
  }

  @Test
  void anInvalidMessageIsRejectedAndAForwardedEntryIdReplaced() throws IOException {
    try (FileOutbox outbox = FileOutbox.open(file)) {
      Header forwarded = new Header(Outbox.ENTRY_ID_HEADER, "forwarded");
      outbox.enqueue(
          createMessage("hold")
              .withHeaders(List.of(forwarded))
              .withAfter(new Token(5, Frontier.of(6, 1))));
      for (OutgoingMessage invalid :
          List.of(
              OutgoingMessage.of("a/#", new byte[1]),
              OutgoingMessage.of("a", new byte[(1 << 20) + 1]),
              createMessage("other cluster").withAfter(new Token(9, Frontier.EMPTY)))) {
        assertThatThrownBy(() -> outbox.enqueue(invalid))
            .isInstanceOf(IllegalArgumentException.class);
      }
      assertThat(outbox.getPendingCount()).isOne();
      assertThat(readMessages(outbox).get(0).headers())
          .singleElement()
          .matches(header -> header.value().matches("[0-9a-f]{32}"));
    }
  }

  private void enqueueMessages(String... payloads) throws IOException {
    try (FileOutbox outbox = FileOutbox.open(file)) {
      for (String payload : payloads) {
        outbox.enqueue(createMessage(payload));
      }
    }
  }

  private static void completeMessages(FileOutbox outbox, long position) throws IOException {
    OutboxState.Progress progress = OutboxState.EMPTY.progress().withPosition(position);
    outbox
        .getStore()
        .writeState(
            0, 0, new OutboxState(progress, OutboxState.EMPTY.producer(), List.of()), List.of());
  }

  private static OutgoingMessage createMessage(String payload) {
    return OutgoingMessage.of("track/17", payload.getBytes(UTF_8));
  }

  private static List<OutgoingMessage> readMessages(FileOutbox outbox) throws IOException {
    return outbox.getStore().readRows(1, Long.MAX_VALUE, Integer.MAX_VALUE).stream()
        .flatMap(row -> OutboxBuffer.readMessages(row.entry()).stream())
        .toList();
  }

  private static List<String> readPayloads(FileOutbox outbox) throws IOException {
    return readMessages(outbox).stream()
        .map(message -> UTF_8.decode(message.payload()).toString())
        .toList();
  }
}
