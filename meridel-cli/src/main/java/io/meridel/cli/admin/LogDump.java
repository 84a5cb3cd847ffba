package io.meridel.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import java.io.PrintWriter;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Set;

/**
 * Prints the fields of each record as they are declared, so that a new field needs no code here.
 */
final class LogDump extends LogTotals {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** The fields whose numbers are ids, which are printed in hexadecimal as everywhere else. */
  private static final Set<String> ID_FIELDS =
      Set.of(
          "id",
          "ids",
          "remoteIds",
          "membershipId",
          "stream",
          "sequencer",
          "server",
          "leavingServers",
          "custodians",
          "viewId",
          "viewMembers",
          "members",
          "transitionalMembers");

  private final PrintWriter output;

  LogDump(PrintWriter output, PrintWriter damageOutput) {
    super(damageOutput);
    this.output = output;
  }

  @Override
  public void onBatch(BatchLocation location, BatchHeader header) {
    super.onBatch(location, header);
    output.println(convertRecord(header).put("type", "Batch").put("bytes", location.length()));
  }

  @Override
  public void onJournal(long index, byte[] record) {
    super.onJournal(index, record);
    output.println(
        convertRecord(JournalRecord.CODEC.decode(record).event()).put("journalIndex", index));
  }

  private static ObjectNode convertRecord(Object record) {
    ObjectNode object = NODES.objectNode().put("type", record.getClass().getSimpleName());
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        object.set(
            component.getName(),
            convert(
                component.getAccessor().invoke(record), ID_FIELDS.contains(component.getName())));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot read " + component, e);
      }
    }
    return object;
  }

  private static JsonNode convert(Object value, boolean isId) {
    return switch (value) {
      case Long id when isId -> NODES.textNode(Ids.format(id));
      case ProducerId producer -> NODES.textNode(producer.toString());
      case Frontier frontier -> {
        ObjectNode entries = NODES.objectNode();
        frontier.forEach((stream, sequence) -> entries.put(Ids.format(stream), sequence));
        yield entries;
      }
      case List<?> list ->
          NODES.arrayNode().addAll(list.stream().map(element -> convert(element, isId)).toList());
      case Record record -> convertRecord(record);
      default -> AdminClient.MAPPER.valueToTree(value);
    };
  }
}
