package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.message.EntryId;
import io.meridel.wire.message.MessageReader;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Identifies the retained entries that an outbox has up to some position. A restored or cloned
 * outbox has new writers, so the marks cover no entry that only another copy has.
 *
 * @param lastIds the last id of each of the most recent writers, the newest first
 */
public record OutboxEntryMarks(List<EntryId> lastIds) {
  public static final OutboxEntryMarks EMPTY = new OutboxEntryMarks(List.of());

  /** The messages of {@code entry} have one writer, or no entry ids. */
  OutboxEntryMarks withEntry(OutboxEntry entry) {
    if (!entry.hasRetained()) {
      return this;
    }
    MessageReader reader = entry.createReader();
    reader.advanceTo(entry.count() - 1);
    EntryId id = EntryId.parseHeaders(reader.getHeaders());
    return id == null
        ? this
        : new OutboxEntryMarks(
            Stream.concat(
                    Stream.of(id), lastIds.stream().filter(last -> last.writer() != id.writer()))
                .limit(ClientProtocol.MAX_ENTRY_MARKS)
                .toList());
  }

  Frontier toFrontier() {
    return Frontier.copyOf(
        lastIds.stream().collect(Collectors.toMap(EntryId::writer, EntryId::number)));
  }
}
