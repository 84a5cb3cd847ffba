package io.meridel.audit.check;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Derives from the fault log which servers were certainly connected, or certainly not. */
final class Topology {
  /** The servers and links that a set of faults leaves. */
  final class Graph {
    private final List<Fault> activeFaults;
    private final Map<Integer, BitSet> components = new HashMap<>();

    private Graph(List<Fault> activeFaults) {
      this.activeFaults = activeFaults;
    }

    boolean hasLink(int first, int second) {
      return activeFaults.stream().noneMatch(fault -> fault.affectsLink(first, second));
    }

    /** Returns the servers that {@code server} reaches by any path: none if it is faulty. */
    BitSet getComponent(int server) {
      return components.computeIfAbsent(
          server,
          _ -> {
            BitSet component = new BitSet();
            addNeighbors(server, component);
            return component;
          });
    }

    private void addNeighbors(int server, BitSet component) {
      for (int peer = 0; peer < serverCount; peer++) {
        if (!component.get(peer) && hasLink(server, peer)) {
          component.set(peer);
          addNeighbors(peer, component);
        }
      }
    }
  }

  final List<Fault> faults;

  /** The largest error of a time in the fault log. */
  final int toleranceMillis;

  /** How long after a fault its servers and links are exempt from time limits. */
  final int recoveryMillis;

  private final int serverCount;
  private final List<Fault> exemptions;
  private final Map<List<Fault>, Graph> graphs = new HashMap<>();

  Topology(List<Fault> faults, int serverCount, int toleranceMillis, int recoveryMillis) {
    this(faults, List.of(), serverCount, toleranceMillis, recoveryMillis);
  }

  private Topology(
      List<Fault> faults,
      List<Fault> exemptions,
      int serverCount,
      int toleranceMillis,
      int recoveryMillis) {
    this.faults = faults;
    this.exemptions = exemptions;
    this.serverCount = serverCount;
    this.toleranceMillis = toleranceMillis;
    this.recoveryMillis = recoveryMillis;
  }

  /** Returns a copy in which {@code periods} count as faults in the healthy graph only. */
  Topology withExemptions(List<Fault> periods) {
    return new Topology(faults, periods, serverCount, toleranceMillis, recoveryMillis);
  }

  /** Returns what was free of faults, and had recovered, for the whole interval. */
  Graph getHealthyGraph(int start, int end) {
    return selectGraph(
        fault -> fault.start() - toleranceMillis <= end && start - recoveryMillis < fault.end());
  }

  /** Returns what may have carried data at some time in the interval. */
  Graph getPossibleGraph(int start, int end) {
    return selectGraph(
        fault ->
            fault.kind().isTotal()
                && fault.start() <= start - toleranceMillis
                && end <= fault.end() - toleranceMillis);
  }

  private Graph selectGraph(Predicate<Fault> isActive) {
    return graphs.computeIfAbsent(
        Stream.concat(faults.stream(), exemptions.stream()).filter(isActive).toList(), Graph::new);
  }

  /** Returns the faults of {@code server} itself that may overlap the interval. */
  Stream<Fault> findFaults(int server, int start, int end) {
    return faults.stream()
        .filter(
            fault ->
                fault.affectsLink(server, server)
                    && fault.start() - toleranceMillis <= end
                    && start - toleranceMillis <= fault.end());
  }

  /** Returns whether {@code server} itself was free of faults, and had recovered, throughout. */
  boolean isHealthy(int server, int start, int end) {
    return getHealthyGraph(start, end).hasLink(server, server);
  }

  Optional<Fault> findLastWipe(int server, int start, int end) {
    return findFaults(server, start, end)
        .filter(fault -> fault.kind() == Fault.Kind.WIPE)
        .max(Comparator.comparingInt(Fault::end));
  }
}
