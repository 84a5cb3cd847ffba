package io.meridel.devcluster.proxy;

import io.meridel.command.StateFiles;
import io.meridel.devcluster.topology.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * The faults of a local cluster's network. Commands change an instance and write it to a file, and
 * the proxies read that file. Lists of names are comma-separated, as on the command line.
 */
public final class NetworkFaults {
  /** What one direction of a connection is subject to. */
  record PathFaults(boolean isCut, LinkSettings link, long jitterMicros) {}

  /** The file's content. {@code cutBits} is a bit set over {@link Topology#getPairIndex}. */
  private record Snapshot(
      LinkSettings wideAreaLink,
      Map<String, LinkSettings> linkBySitePair,
      Map<String, Long> jitterMicrosByServer,
      List<Long> cutBits) {}

  private final Topology topology;
  private final LinkSettings wideAreaLink;
  private final Map<String, LinkSettings> linkBySitePair = new TreeMap<>();
  private final Map<String, Long> jitterMicrosByServer = new TreeMap<>();
  private final BitSet cuts = new BitSet();

  /** Creates a network without cuts that has {@code wideAreaLink} between any two sites. */
  public NetworkFaults(Topology topology, LinkSettings wideAreaLink) {
    this.topology = topology;
    this.wideAreaLink = wideAreaLink;
  }

  public static NetworkFaults read(Path file, Topology topology) {
    Snapshot snapshot = StateFiles.read(file, Snapshot.class);
    NetworkFaults faults = new NetworkFaults(topology, snapshot.wideAreaLink());
    faults.linkBySitePair.putAll(snapshot.linkBySitePair());
    faults.jitterMicrosByServer.putAll(snapshot.jitterMicrosByServer());
    faults.cuts.or(
        BitSet.valueOf(snapshot.cutBits().stream().mapToLong(Long::longValue).toArray()));
    return faults;
  }

  public void write(Path file) {
    List<Long> cutBits = LongStream.of(cuts.toLongArray()).boxed().toList();
    StateFiles.write(
        file, new Snapshot(wideAreaLink, linkBySitePair, jitterMicrosByServer, cutBits));
  }

  /** Returns these faults for more servers. A new one has the cuts of its site's first server. */
  public NetworkFaults extendTo(Topology extended) {
    NetworkFaults faults = new NetworkFaults(extended, wideAreaLink);
    faults.linkBySitePair.putAll(linkBySitePair);
    faults.jitterMicrosByServer.putAll(jitterMicrosByServer);
    UnaryOperator<String> model =
        server ->
            topology.hasServer(server)
                ? server
                : topology.resolveServers(extended.getSite(server)).getFirst();
    for (String source : extended.getServers()) {
      for (String destination : extended.getServers()) {
        faults.cuts.set(
            extended.getPairIndex(source, destination),
            cuts.get(topology.getPairIndex(model.apply(source), model.apply(destination))));
      }
    }
    return faults;
  }

  public void cut(String first, String second) {
    setCut(first, second, true);
    setCut(second, first, true);
  }

  public void cutOneWay(String sources, String destinations) {
    setCut(sources, destinations, true);
  }

  public void heal(String first, String second) {
    setCut(first, second, false);
    setCut(second, first, false);
  }

  public void healAll() {
    cuts.clear();
  }

  /** Changes the links between two lists of sites. A site in both lists means its own network. */
  public void changeLinks(
      String firstSites, String secondSites, UnaryOperator<LinkSettings> change) {
    for (String first : topology.resolveSites(firstSites)) {
      for (String second : topology.resolveSites(secondSites)) {
        LinkSettings link = change.apply(getLink(first, second));
        linkBySitePair.put(formatSitePair(first, second), link);
        linkBySitePair.put(formatSitePair(second, first), link);
      }
    }
  }

  /** Delays all traffic to and from {@code servers} by a random time of up to {@code maxDelay}. */
  public void setJitter(String servers, Duration maxDelay) {
    for (String server : topology.resolveServers(servers)) {
      jitterMicrosByServer.put(server, TimeUnit.MICROSECONDS.convert(maxDelay));
    }
  }

  /** Returns the key of a directed pair of sites in files and byte counters. */
  public static String formatSitePair(String sourceSite, String destinationSite) {
    return sourceSite + ">" + destinationSite;
  }

  PathFaults getPathFaults(String source, String destination) {
    return new PathFaults(
        cuts.get(topology.getPairIndex(source, destination)),
        getLink(topology.getSite(source), topology.getSite(destination)),
        Math.max(
            jitterMicrosByServer.getOrDefault(source, 0L),
            jitterMicrosByServer.getOrDefault(destination, 0L)));
  }

  private LinkSettings getLink(String sourceSite, String destinationSite) {
    return linkBySitePair.getOrDefault(
        formatSitePair(sourceSite, destinationSite),
        sourceSite.equals(destinationSite) ? LinkSettings.UNIMPAIRED : wideAreaLink);
  }

  private void setCut(String sources, String destinations, boolean isCut) {
    List<String> destinationServers = topology.resolveServers(destinations);
    for (String source : topology.resolveServers(sources)) {
      for (String destination : destinationServers) {
        cuts.set(topology.getPairIndex(source, destination), isCut);
      }
    }
  }
}
