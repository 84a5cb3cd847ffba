package io.meridel.audit.check;

import io.meridel.audit.record.Event.Started;
import io.meridel.audit.record.ServerName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A line of the fault log, with times in milliseconds since the start of the run.
 *
 * @param peers the other ends of the affected links; empty for a fault of servers
 */
record Fault(int start, int end, Kind kind, BitSet servers, BitSet peers) {
  /** A smaller time in the fault log is relative to the start of the run. */
  private static final double MIN_UNIX_SECONDS = 1e9;

  enum Kind {
    KILL,
    POWER,
    WIPE,
    /** A fault of the servers or links was being applied or removed, as while a server starts. */
    UNKNOWN,
    PAUSE,
    DISK_FULL,
    DISK_SLOW,
    CLOCK,
    /** Bytes in the files of the servers were overwritten. It exempts them from nothing. */
    DAMAGE,
    CUT,
    FLAP;

    boolean affectsLinks() {
      return this == CUT || this == FLAP;
    }

    boolean restartsServer() {
      return this == KILL || this == POWER || this == WIPE;
    }

    /** Returns whether no data passes the affected servers or links. */
    boolean isTotal() {
      return restartsServer() || this == PAUSE || this == CUT;
    }

    String getLabel() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Parses lines of {@code START END KIND SERVERS [PEERS]}. {@code #} begins a comment. */
  static List<Fault> parseLog(List<String> lines, Started run) {
    return parseLog(lines, run, List.of());
  }

  /** Omits {@code unrecordedIds} from the servers and peers of each fault. */
  static List<Fault> parseLog(List<String> lines, Started run, List<String> unrecordedIds) {
    List<Fault> faults = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceAll("#.*|\uFEFF", "").strip();
      try {
        if (!line.isEmpty()) {
          faults.add(parseFields(line.split("\\s+", -1), run, unrecordedIds));
        }
      } catch (IllegalArgumentException error) {
        throw new IllegalArgumentException(
            "line " + (index + 1) + " of the fault log: " + error.getMessage(), error);
      }
    }
    return faults;
  }

  private static Fault parseFields(String[] fields, Started run, List<String> unrecordedIds) {
    if (fields.length < 4 || fields.length > 5) {
      throw new IllegalArgumentException("expected START END KIND SERVERS [PEERS]");
    }
    List<String> labels = Stream.of(Kind.values()).map(Kind::getLabel).toList();
    if (!labels.contains(fields[2])) {
      throw new IllegalArgumentException("KIND '" + fields[2] + "' is not one of " + labels);
    }
    Kind kind = Kind.values()[labels.indexOf(fields[2])];
    BitSet servers = parseServers(fields[3], run, unrecordedIds);
    BitSet peers = new BitSet();
    if (fields.length == 5) {
      if (!kind.affectsLinks() && kind != Kind.UNKNOWN) {
        throw new IllegalArgumentException("KIND '" + fields[2] + "' takes no PEERS");
      }
      peers = parseServers(fields[4], run, unrecordedIds);
      if (peers.isEmpty()) {
        servers.clear();
      }
    } else if (kind.affectsLinks()) {
      peers.set(0, run.servers().size());
      peers.andNot(servers);
    }
    int start = parseTime(fields[0], run);
    int end = parseTime(fields[1], run);
    if (end < start) {
      throw new IllegalArgumentException("END " + fields[1] + " is before START " + fields[0]);
    }
    return new Fault(start, end, kind, servers, peers);
  }

  private static BitSet parseServers(String field, Started run, List<String> unrecordedIds) {
    return ServerName.selectServers(
        run.servers(),
        Stream.of(field.split(",", -1)).filter(name -> !unrecordedIds.contains(name)).toList());
  }

  private static int parseTime(String text, Started run) {
    double seconds = Double.parseDouble(text);
    return (int)
        Math.round(1000 * (seconds < MIN_UNIX_SECONDS ? seconds : seconds - run.startSeconds()));
  }

  /** Returns whether the fault affects the link, or for equal arguments the server itself. */
  boolean affectsLink(int first, int second) {
    if (!peers.isEmpty()) {
      return first != second
          && ((servers.get(first) && peers.get(second))
              || (servers.get(second) && peers.get(first)));
    }
    return kind != Kind.CLOCK && kind != Kind.DAMAGE && (servers.get(first) || servers.get(second));
  }
}
