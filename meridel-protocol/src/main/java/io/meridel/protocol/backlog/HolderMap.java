package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.peer.RangeFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which servers have which parts of one stream. A server is presumed to have all of its received
 * prefix, until it names a part that it lacks. Below that <b>floor</b> only its extents count.
 *
 * <p>The logs of all servers turn over at about the same time, and asking one after another would
 * take a round trip for each. So a server of another site, and one that has named no floor, is
 * presumed to have trimmed as much as any other. All of this is a hint, which an answer corrects.
 */
final class HolderMap {
  /**
   * {@code path} leads to all messages from a given one up to {@code lastSequence}.
   *
   * @param parentSite whether it leads to the {@link SiteTree}'s parent, which may have yet to
   *     fetch them
   */
  record Holder(HolderPath path, long lastSequence, boolean parentSite) {}

  private static final class Knowledge {
    final RangeSet extents = new RangeSet();
    long received;
    long floor;

    /** The extents up to here are custody. Those above are history, which it may trim next. */
    long trimmed;
  }

  private final StreamState stream;
  private final Map<HolderPath, Knowledge> knowledgeByPath = new LinkedHashMap<>();
  private boolean scattered;
  private long maxTrimmed;

  /** The path to a site whose live batches wait here for {@code dependentSequence}. */
  private @Nullable HolderPath dependentPath;

  private long dependentSequence;

  HolderMap(StreamState stream) {
    this.stream = stream;
  }

  /** Returns whether some server may lack a part of its received prefix that this one needs. */
  boolean isScattered() {
    return scattered;
  }

  /** Returns whether some server keeps {@code sequence} only if it is a custodian. */
  boolean isReleased(long sequence) {
    return sequence <= maxTrimmed;
  }

  void recordPrefix(HolderPath path, long received) {
    if (received > stream.getReceived()) {
      Knowledge knowledge = getKnowledge(path);
      knowledge.received = Math.max(knowledge.received, received);
    }
  }

  /** Notes the position in the end of a request. */
  void recordPosition(HolderPath path, RangeFrame.Position position) {
    recordPrefix(path, position.received());
    scattered |= position.trimmed() > stream.getReceived();
    maxTrimmed = Math.max(maxTrimmed, position.trimmed());
  }

  /**
   * Makes {@code path} the only remote holder of the prefix {@code sequence}. Returns false while
   * another path has that role for a missing message.
   */
  boolean recordDependent(HolderPath path, long sequence) {
    if (dependentPath != null
        && !dependentPath.equals(path)
        && dependentPath.peer().isResponsive()
        && dependentSequence > stream.getReceived()) {
      return false;
    }
    recordPrefix(path, sequence);
    dependentPath = path;
    dependentSequence = sequence;
    return true;
  }

  /** Notes that a holder at {@code position} lacks the first batch of {@code range}. */
  void recordMissing(HolderPath path, StreamRange range, RangeFrame.Position position) {
    Knowledge knowledge = getKnowledge(path);
    long first = range.firstSequence();
    knowledge.received = position.received();
    long extentEnd = knowledge.extents.findFirstAbsent(stream.getId(), first) - 1;
    knowledge.extents.remove(new StreamRange(stream.getId(), first, extentEnd));
    if (first <= position.received()) {
      scattered = true;
      raiseFloor(knowledge, Math.max(position.trimmed(), range.lastSequence()));
    }
    if (first <= position.trimmed()) {
      forgetHistory(path, position.trimmed());
    }
  }

  void recordHoldings(HolderPath path, RangeFrame.Holdings holdings) {
    Knowledge knowledge = getKnowledge(path);
    knowledge.received = holdings.received();
    if (holdings.trimmed() > knowledge.trimmed) {
      removeHistory(knowledge, holdings.trimmed());
      knowledge.trimmed = holdings.trimmed();
    }
    maxTrimmed = Math.max(maxTrimmed, holdings.trimmed());
    raiseFloor(knowledge, holdings.scannedSequence());
    for (RangeFrame.Extent extent : holdings.extents()) {
      knowledge.extents.add(
          new StreamRange(stream.getId(), extent.firstSequence(), extent.lastSequence()));
    }
    scattered |= !holdings.hops().isEmpty();
  }

  void removeIf(Predicate<HolderPath> condition) {
    knowledgeByPath.keySet().removeIf(condition);
  }

  /** Returns the responsive holders of {@code sequence}. */
  List<Holder> listHolders(long sequence) {
    List<Holder> holders = new ArrayList<>();
    knowledgeByPath.forEach(
        (path, knowledge) -> {
          long lastSequence = findLastHeld(path, knowledge, sequence);
          if (lastSequence >= sequence && path.peer().isResponsive()) {
            holders.add(new Holder(path, lastSequence, false));
          }
        });
    if (sequence <= dependentSequence
        && holders.stream().anyMatch(holder -> holder.path().equals(dependentPath))) {
      holders.removeIf(holder -> holder.path().isRemote() && !holder.path().equals(dependentPath));
    }
    return holders;
  }

  /** Returns whether {@code peer} has received {@code sequence} and is not known to have it. */
  boolean hasReleased(Peer peer, long sequence) {
    HolderPath path = HolderPath.createDirect(peer);
    Knowledge knowledge = knowledgeByPath.get(path);
    return knowledge != null
        && sequence <= knowledge.floor
        && findLastHeld(path, knowledge, sequence) < sequence;
  }

  /** Forgets what no longer concerns a missing message. */
  void prune() {
    StreamRange received = new StreamRange(stream.getId(), 1, stream.getReceived());
    knowledgeByPath.values().removeIf(knowledge -> knowledge.received <= stream.getReceived());
    knowledgeByPath.values().forEach(knowledge -> knowledge.extents.remove(received));
    // A forwarder needs only one path for the prefixes that are presumed.
    Set<Peer> forwarders = new HashSet<>();
    knowledgeByPath.entrySet().stream()
        .filter(entry -> !entry.getKey().hops().isEmpty() && entry.getValue().extents.isEmpty())
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().received))
        .map(Map.Entry::getKey)
        .filter(path -> !forwarders.add(path.peer()))
        .toList()
        .forEach(knowledgeByPath::remove);
  }

  /** Drops the history up to {@code trimmed} of the servers on the same side as {@code origin}. */
  private void forgetHistory(HolderPath origin, long trimmed) {
    knowledgeByPath.forEach(
        (path, knowledge) -> {
          if (path.isRemote() == origin.isRemote()) {
            removeHistory(knowledge, trimmed);
          }
        });
  }

  private void removeHistory(Knowledge knowledge, long trimmed) {
    if (knowledge.trimmed < trimmed) {
      knowledge.extents.remove(new StreamRange(stream.getId(), knowledge.trimmed + 1, trimmed));
    }
  }

  private long findLastHeld(HolderPath path, Knowledge knowledge, long sequence) {
    long absent =
        knowledge.extents.isEmpty()
            ? sequence
            : knowledge.extents.findFirstAbsent(stream.getId(), sequence);
    long floor =
        knowledge.floor == 0 || path.isRemote()
            ? Math.max(knowledge.floor, maxTrimmed)
            : knowledge.floor;
    return absent > floor ? Math.max(absent - 1, knowledge.received) : absent - 1;
  }

  private static void raiseFloor(Knowledge knowledge, long sequence) {
    knowledge.floor = Math.max(knowledge.floor, Math.min(sequence, knowledge.received));
  }

  private Knowledge getKnowledge(HolderPath path) {
    return knowledgeByPath.computeIfAbsent(path, _ -> new Knowledge());
  }
}
