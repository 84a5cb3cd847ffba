package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.Subscription;
import io.meridel.wire.ServerInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster of production nodes with simulated time, network, disks and apps, on one thread. The
 * same seed, settings and calls give the same run. A violation raises an {@link AssertionError}
 * from the call that advances time.
 */
public final class Simulation {

  private static final long RECONNECT_INTERVAL_MICROS = 50 * MILLISECOND;
  private static final long POLL_INTERVAL_MICROS = 20 * MILLISECOND;

  private final Environment environment;
  private final Cluster cluster;

  /** Replaced, never changed, because faults in progress keep parts of it. */
  private List<SimulatedServer> servers;

  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<SimulatedSubscriber> subscribers = new ArrayList<>();
  private final List<SimulatedMember> members = new ArrayList<>();

  /** Creates the servers {@code site1-1}, {@code site1-2} and so on, none of them started. */
  public Simulation(long seed, Settings settings) {
    EventQueue events = new EventQueue();
    Trace trace = new Trace(events, settings.traceLevel, System.out);
    environment = new Environment(events, new SplittableRandom(seed), trace, new Counters());
    Map<String, SimulatedServer> serversByName = new LinkedHashMap<>();
    List<ServerInfo> roster = new ArrayList<>();
    servers = new ArrayList<>();
    cluster =
        new Cluster(
            environment,
            settings,
            new SimulatedNetwork(environment, settings),
            serversByName,
            roster,
            new BatchCatalog(environment.counters()),
            new Oracle(environment, serversByName, new RosterOracle(roster)));
    for (int siteIndex = 0; siteIndex < settings.siteSizes.size(); siteIndex++) {
      String site = "site" + (siteIndex + 1);
      for (int number = 1; number <= settings.siteSizes.get(siteIndex); number++) {
        String name = site + "-" + number;
        ServerInfo info = new ServerInfo(name, site, name + ":7000");
        SimulatedServer server = new SimulatedServer(cluster, info, servers.size(), siteIndex);
        servers.add(server);
        serversByName.put(name, server);
        cluster.roster().add(info);
      }
    }
    repeat(() -> RECONNECT_INTERVAL_MICROS, this::reconnectApps);
    new SpaceOracle(this).start();
    if (settings.trimsHistory) {
      new RetentionOracle(this).start();
    }
  }

  /** Starts all servers and waits until they are in one view and accept sends. */
  public void startCluster() {
    servers.forEach(SimulatedServer::start);
    waitForOneView(servers, 30 * SECOND);
    waitUntil(
        "all servers accept sends",
        10 * SECOND,
        () -> servers.stream().allMatch(server -> server.getStatus().acceptingSends()));
  }

  /**
   * Creates a stopped server outside the roster, in the site of {@code neighbour} and behind its
   * cuts.
   */
  public SimulatedServer addServer(SimulatedServer neighbour) {
    String site = neighbour.getInfo().site();
    String name = site + "-added" + cluster.serversByName().size();
    SimulatedServer server =
        new SimulatedServer(
            cluster,
            new ServerInfo(name, site, name + ":7000"),
            neighbour.getIndex(),
            neighbour.getSiteIndex());
    cluster.serversByName().put(name, server);
    servers = Stream.concat(servers.stream(), Stream.of(server)).toList();
    return server;
  }

  /** Destroys a retired server, and moves its apps to another. */
  public void removeServer(SimulatedServer server) {
    if (!servers.contains(server)) {
      return;
    }
    server.destroy();
    servers = getServersExcept(List.of(server));
    SimulatedServer successor = environment.drawElement(servers);
    clients.forEach(client -> client.replaceServer(server, successor));
    subscribers.stream()
        .filter(app -> app.getServer().equals(server))
        .forEach(app -> app.moveTo(successor));
    members.stream()
        .filter(app -> app.getIdentity().server().equals(server.getName()))
        .forEach(app -> app.moveTo(successor));
  }

  /** Adds a publisher that starts at the first of {@code candidates} and fails over among them. */
  public SimulatedClient addClient(List<SimulatedServer> candidates) {
    if (clients.size() == getSettings().maxClientCount) {
      throw new IllegalStateException("settings.maxClientCount " + clients.size() + " is reached");
    }
    clients.add(new SimulatedClient(this, clients.size(), candidates));
    return clients.getLast();
  }

  public SimulatedClient addClient(SimulatedServer server) {
    return addClient(List.of(server));
  }

  public SimulatedSubscriber addSubscriber(SimulatedServer server, boolean withViews) {
    return addSubscriber(server, new Subscription.Start.Earliest(), withViews);
  }

  public SimulatedSubscriber addSubscriber(
      SimulatedServer server, Subscription.Start start, boolean withViews) {
    subscribers.add(
        new SimulatedSubscriber(this, "sub" + subscribers.size(), server, start, withViews));
    subscribers.getLast().reconnect();
    return subscribers.getLast();
  }

  public SimulatedMember addMember(String group, SimulatedServer server) {
    members.add(new SimulatedMember(group, "app" + members.size(), server));
    members.getLast().reconnect();
    return members.getLast();
  }

  public void runFor(long durationMicros) {
    environment.events().runFor(durationMicros);
  }

  public void schedule(long delayMicros, Runnable action) {
    environment.schedule(delayMicros, action);
  }

  /** Runs {@code action} after each interval, the first one shortened, until the result is run. */
  public Runnable repeat(LongSupplier intervalMicros, Runnable action) {
    AtomicBoolean stopped = new AtomicBoolean();
    schedule(
        environment.drawBetween(0, intervalMicros.getAsLong()),
        new Runnable() {
          @Override
          public void run() {
            if (!stopped.get()) {
              action.run();
              schedule(intervalMicros.getAsLong(), this);
            }
          }
        });
    return () -> stopped.set(true);
  }

  /** Begins and ends {@code fault} in turn, after random intervals, until the result is run. */
  public Runnable flap(long minMicros, long maxMicros, Supplier<Runnable> fault) {
    Deque<Runnable> ends = new ArrayDeque<>();
    Runnable stopToggling =
        repeat(
            () -> environment.drawBetween(minMicros, maxMicros),
            () -> {
              if (ends.isEmpty()) {
                ends.add(fault.get());
              } else {
                ends.remove().run();
              }
            });
    return () -> {
      stopToggling.run();
      ends.forEach(Runnable::run);
    };
  }

  /** Advances time until {@code condition} holds, and returns how long that took. */
  public long waitUntil(String description, long timeoutMicros, BooleanSupplier condition) {
    long startMicros = getNowMicros();
    while (!condition.getAsBoolean()) {
      Environment.require(
          getNowMicros() - startMicros < timeoutMicros,
          () -> "timeout after " + timeoutMicros / 1000 + " ms waiting until " + description);
      runFor(POLL_INTERVAL_MICROS);
    }
    return getNowMicros() - startMicros;
  }

  /** Waits until exactly {@code group} forms one view, and returns how long that took. */
  public long waitForOneView(List<SimulatedServer> group, long timeoutMicros) {
    return waitUntil(
        (group.size() > 20 ? group.size() + " servers" : group) + " are in one view",
        timeoutMicros,
        () -> FinalChecks.findViewDisagreement(group) == null);
  }

  /**
   * Runs the quiet phase and all final checks. The caller has stopped traffic, ended its faults and
   * started every server that is not destroyed. Returns the time that convergence took.
   */
  public long converge() {
    return new FinalChecks(this).run();
  }

  public long getNowMicros() {
    return environment.getNowMicros();
  }

  public List<SimulatedServer> getServers() {
    return servers;
  }

  public SimulatedServer getServer(String name) {
    return Objects.requireNonNull(cluster.serversByName().get(name), name);
  }

  /** Returns the servers of a site, whose numbers start at 1 as in the servers' names. */
  public List<SimulatedServer> getSite(int number) {
    return servers.stream().filter(server -> server.getSiteIndex() == number - 1).toList();
  }

  public List<SimulatedServer> getServersExcept(List<SimulatedServer> excluded) {
    Set<SimulatedServer> excludedSet = Set.copyOf(excluded);
    return servers.stream().filter(server -> !excludedSet.contains(server)).toList();
  }

  public SimulatedNetwork getNetwork() {
    return cluster.network();
  }

  public List<SimulatedClient> getClients() {
    return clients;
  }

  public List<SimulatedSubscriber> getSubscribers() {
    return subscribers;
  }

  public Counters getCounters() {
    return environment.counters();
  }

  public SplittableRandom getRandom() {
    return environment.random();
  }

  /** Returns each server's status on a line of its own. */
  public String formatStatuses() {
    return servers.stream()
        .map(
            server ->
                server.isRunning()
                    ? server.getStatus() + " delivered=" + server.getNode().getDelivered()
                    : server + " is down")
        .collect(Collectors.joining("\n"));
  }

  List<SimulatedMember> getMembers() {
    return members;
  }

  Environment getEnvironment() {
    return environment;
  }

  Settings getSettings() {
    return cluster.settings();
  }

  BatchCatalog getCatalog() {
    return cluster.catalog();
  }

  Oracle getOracle() {
    return cluster.oracle();
  }

  private void reconnectApps() {
    clients.forEach(SimulatedClient::checkProgress);
    subscribers.forEach(SimulatedSubscriber::reconnect);
    members.forEach(SimulatedMember::reconnect);
  }
}
