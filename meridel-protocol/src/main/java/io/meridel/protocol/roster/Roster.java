package io.meridel.protocol.roster;

import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The servers of the cluster: those of the cluster file and of delivered additions, less delivered
 * retirements. It depends only on the set of those records, so concurrent changes converge in any
 * delivery order.
 */
public final class Roster implements ReplicatedStateMachine {
  private final Map<Long, ServerInfo> known = new TreeMap<>();
  private final Map<Long, String> announcedAddresses = new HashMap<>();
  private final Set<ControlRecord> changes = new LinkedHashSet<>();
  private final Set<Long> configuredIds;

  private final Set<Long> drained = new HashSet<>();
  private final Set<Long> members = new TreeSet<>();
  private final Map<String, List<Long>> membersBySite = new TreeMap<>();
  private final Set<Long> lossKeys = new HashSet<>();
  private Retirements retirements = Retirements.evaluate(List.of());
  private long digest;
  private long siteDigest;

  public Roster(List<ServerInfo> configured) {
    configured.forEach(server -> known.put(server.computeId(), server));
    configuredIds = Set.copyOf(known.keySet());
    rebuildMembers();
  }

  public Roster copy() {
    Roster copy = new Roster(List.copyOf(known.values()));
    changes.forEach(copy::applyRecord);
    return copy;
  }

  /** Returns an order-free digest of a set of server ids. */
  public static long computeDigest(Collection<Long> servers) {
    return servers.stream().mapToLong(server -> Ids.mix(server, 0)).sum();
  }

  /** Returns the key by which a site ranks its candidates for sequencer, lowest first. */
  public static long computeSequencerOrder(long server) {
    return Ids.mix(1, server);
  }

  @Override
  public void applyRecord(ControlRecord record) {
    switch (record) {
      case ControlRecord.AddServer add ->
          known.merge(add.server().computeId(), add.server(), this::selectEntry);
      case ControlRecord.CustodyReplaced replaced -> drained.add(Ids.hashName(replaced.name()));
      case ControlRecord.RetireServer _, ControlRecord.RetireUnreachable _ -> {}
      case ControlRecord.LostStreamRange loss -> {
        if (lossKeys.add(Ids.mix(loss.stream(), loss.firstSequence()))) {
          rebuildMembers();
        }
        return;
      }
      default -> {
        return;
      }
    }
    changes.add(record);
    retirements = Retirements.evaluate(changes);
    rebuildMembers();
  }

  @Override
  public List<ControlRecord> listRecords() {
    return List.copyOf(changes);
  }

  public boolean contains(long server) {
    return members.contains(server);
  }

  public boolean isRetired(long server) {
    return retirements.retired().contains(server);
  }

  /**
   * Returns whether other servers may have acted on a retirement of {@code server}, even a void
   * one.
   */
  public boolean wasRetired(long server) {
    return isRetired(server) || retirements.reinstated().contains(server);
  }

  /** Returns the retired servers that may hold messages with only one other copy, or none. */
  public List<Long> listUndrained() {
    // The custody of a reinstated server was replaced only on the side whose record is void.
    return retirements.retired().stream()
        .filter(
            server ->
                !drained.contains(server)
                    || (retirements.reinstated().contains(server)
                        && !changes.contains(new ControlRecord.RetireServer(getName(server)))))
        .toList();
  }

  /** Returns those of {@code servers} that were retired from {@code site}. */
  public List<Long> selectRetired(List<Long> servers, String site) {
    return servers.stream()
        .filter(this::isRetired)
        .filter(server -> known.containsKey(server) && describeMember(server).site().equals(site))
        .toList();
  }

  /** Returns whether {@code site} has had servers, all of which are retired. */
  public boolean isRetiredSite(String site) {
    return getSiteMembers(site).isEmpty()
        && known.values().stream().anyMatch(server -> server.site().equals(site));
  }

  /** Returns a current or retired server, or null. */
  public @Nullable ServerInfo find(long server) {
    return known.get(server);
  }

  /** Notes the peer address that {@code server} has published for itself. */
  public void setAnnouncedAddress(ServerInfo server) {
    announcedAddresses.put(server.computeId(), server.address());
  }

  /** Returns a member with the address that it last published, if any. */
  public ServerInfo describeMember(long server) {
    ServerInfo info = Objects.requireNonNull(known.get(server));
    return new ServerInfo(
        info.name(), info.site(), announcedAddresses.getOrDefault(server, info.address()));
  }

  /** Returns a server's name, or its id in hexadecimal if no delivered record names it. */
  public String getName(long server) {
    ServerInfo info = known.get(server);
    return info == null ? Ids.format(server) : info.name();
  }

  public List<String> getSortedNames(Collection<Long> servers) {
    return servers.stream().map(this::getName).sorted().toList();
  }

  /** Returns the member ids in ascending order. */
  public Set<Long> getMembers() {
    return Collections.unmodifiableSet(members);
  }

  public Set<String> getSites() {
    return Collections.unmodifiableSet(membersBySite.keySet());
  }

  /** Returns the member ids of {@code site} in ascending order. */
  public List<Long> getSiteMembers(String site) {
    return membersBySite.getOrDefault(site, List.of());
  }

  /** Returns the words of a bitmap with one bit for each member, set for {@code servers}. */
  public List<Long> encodeBitmap(List<Long> servers) {
    List<Long> ordered = List.copyOf(members);
    BitSet bitmap = new BitSet();
    servers.stream()
        .filter(members::contains)
        .forEach(server -> bitmap.set(Collections.binarySearch(ordered, server)));
    return Arrays.stream(bitmap.toLongArray()).boxed().toList();
  }

  public List<Long> decodeBitmap(List<Long> words) {
    List<Long> ordered = List.copyOf(members);
    return BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray())
        .get(0, ordered.size())
        .stream()
        .mapToObj(ordered::get)
        .toList();
  }

  public long getDigest() {
    return digest;
  }

  /**
   * Returns a digest of the members with their sites. Concurrent additions can give one name two
   * sites. It includes the declared losses, so that every server knows of a loss before stability
   * passes over it.
   */
  public long getSiteDigest() {
    return siteDigest;
  }

  /** The cluster file has precedence. Concurrent additions of one name agree on the lower entry. */
  private ServerInfo selectEntry(ServerInfo current, ServerInfo added) {
    Comparator<ServerInfo> order =
        Comparator.comparing(ServerInfo::site).thenComparing(ServerInfo::address);
    return configuredIds.contains(current.computeId()) || order.compare(current, added) <= 0
        ? current
        : added;
  }

  private void rebuildMembers() {
    members.clear();
    membersBySite.clear();
    siteDigest = computeDigest(lossKeys);
    known.forEach(
        (id, server) -> {
          if (!isRetired(id)) {
            members.add(id);
            siteDigest += Ids.mix(id, Ids.hashName(server.site()));
            membersBySite.computeIfAbsent(server.site(), site -> new ArrayList<>()).add(id);
          }
        });
    digest = computeDigest(members);
  }
}
