package io.meridel.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.roster.Roster;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the views of a log: those that its server installed, and those of other components,
 * whose members arrive in the headers of what was sent in them.
 */
final class ViewHistory extends LogTotals {
  private final Roster roster;
  private final Map<Long, View> viewsById = new TreeMap<>();

  private static final class View {
    final RangeSet sent = new RangeSet();
    List<Long> members = List.of();
    boolean installed;
    long messageCount;
  }

  ViewHistory(PrintWriter damageOutput, List<ServerInfo> servers) {
    super(damageOutput);
    roster = new Roster(servers);
  }

  @Override
  public void onBatch(BatchLocation location, BatchHeader header) {
    super.onBatch(location, header);
    header.controlRecords().forEach(roster::applyRecord);
    View view = viewsById.computeIfAbsent(header.viewId(), _ -> new View());
    if (!header.viewMembers().isEmpty()) {
      view.members = header.viewMembers();
    }
    long lastSequence = header.computeLastSequence();
    // A repaired batch is in the log twice.
    if (header.controlRecords().isEmpty()
        && !view.sent.intersects(header.stream(), header.firstSequence(), lastSequence)) {
      view.sent.add(new StreamRange(header.stream(), header.firstSequence(), lastSequence));
      view.messageCount += header.countMessages();
    }
  }

  @Override
  public void onJournal(long index, byte[] record) {
    super.onJournal(index, record);
    if (JournalRecord.CODEC.decode(record).event() instanceof JournalRecord.Installed installed) {
      View view = viewsById.computeIfAbsent(installed.viewId(), _ -> new View());
      view.members = installed.members();
      view.installed = true;
    }
  }

  void print(PrintWriter output) {
    viewsById.forEach(
        (id, view) ->
            output.println(
                AdminClient.MAPPER
                    .createObjectNode()
                    .put("id", Ids.format(id))
                    .put("installed", view.installed)
                    .put("messageCount", view.messageCount)
                    .<ObjectNode>set(
                        "members",
                        AdminClient.MAPPER.valueToTree(roster.getSortedNames(view.members)))
                    .<ObjectNode>set(
                        "sent",
                        AdminClient.MAPPER.valueToTree(
                            view.sent.listRanges().stream()
                                .map(
                                    range ->
                                        Ids.format(range.stream())
                                            + ":"
                                            + range.firstSequence()
                                            + ".."
                                            + range.lastSequence())
                                .toList()))));
  }
}
