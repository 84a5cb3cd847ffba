package io.meridel.server.admin;

import static io.meridel.server.admin.AdminRequests.readList;
import static io.meridel.server.admin.AdminRequests.readText;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.server.config.Address;
import io.meridel.server.config.ByteSize;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.security.Authenticator;
import io.meridel.server.session.AdminCommands;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.BudgetSetting;
import io.meridel.services.admin.ConfigChange;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.services.admin.FeatureLevels;
import io.meridel.services.admin.LossDeclaration;
import io.meridel.services.admin.RosterChange;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Partitioning;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.client.Token;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The administrative requests. One that takes time returns {@code {"operation": ID}}, which the
 * client passes to {@code poll} until the state is no longer {@code RUNNING}.
 */
public final class OperatorCommands {
  private final LocalConfig config;
  private final NodeLoop loop;

  /** Confined to the node's thread. */
  private boolean ready;

  /** One copy of a durable subscription, with its cursor as text. */
  public record DurableListing(
      String name,
      String owner,
      String server,
      List<String> filters,
      int partitions,
      int keyLevel,
      String cursor,
      long limitBytes,
      boolean limitExceeded,
      boolean deleting) {}

  public OperatorCommands(LocalConfig config, NodeLoop loop) {
    this.config = config;
    this.loop = loop;
  }

  public void registerWith(AdminCommands commands) {
    commands.register("change-roster", this::changeRoster);
    commands.register("drain", _ -> start(Administration::startDrain));
    commands.register("audit-disk", _ -> start(Administration::startDiskAudit));
    commands.register("cancel-drain", _ -> cancelDrain());
    commands.register("declare-lost", this::declareLost);
    commands.register("poll", this::poll);
    commands.register(
        "upgrade-status",
        _ -> loop.call(node -> node.getService(FeatureLevels.class).createStatus()));
    commands.register(
        "finalize-upgrade",
        _ -> start(_ -> loop.getNode().getService(FeatureLevels.class).startFinalization()));
    commands.register("set-budget", this::setBudget);
    commands.register("replicate-budget", this::replicateBudget);
    commands.register("set-backlog-limit", this::setBacklogLimit);
    commands.register("list-subscriptions", _ -> listSubscriptions());
    commands.register("limit-subscription", this::limitSubscription);
  }

  /**
   * Deletes this server's MQTT sessions and subscription copies of removed users, after each change
   * of the users or of the server's readiness.
   */
  public void watchUsers(Authenticator authenticator) {
    // The owner is empty if the subscription was created without security.
    Predicate<String> isRemoved =
        owner ->
            !owner.isEmpty()
                && authenticator.isOwnerRemoved(
                    owner, loop.getNode().getAdministration().isReady());
    Runnable deletion =
        () ->
            loop.execute(
                () -> {
                  loop.getNode()
                      .getAdministration()
                      .durableSubscriptions
                      .deleteRemovedOwners(
                          isRemoved,
                          owner -> !owner.isEmpty() && authenticator.isOwnerRemoved(owner, false));
                  loop.getNode().getSessions().endSessionsOfRemovedUsers(isRemoved);
                });
    authenticator.addListener(deletion);
    loop.addCycleHook(
        () -> {
          if (ready != loop.getNode().getAdministration().isReady()) {
            ready = !ready;
            deletion.run();
          }
        });
  }

  private CompletableFuture<?> changeRoster(JsonNode request) {
    RosterChange.Request change =
        new RosterChange.Request(
            readList(request, "add").map(OperatorCommands::readServer).toList(),
            readList(request, "retire").map(name -> requireName("retire", name.asText())).toList(),
            request.path("force").asBoolean(),
            request.path("dryRun").asBoolean());
    return start(administration -> administration.startRosterChange(change));
  }

  private CompletableFuture<?> declareLost(JsonNode request) {
    LossDeclaration.Request declaration =
        new LossDeclaration.Request(
            readText(request, "id"),
            readList(request, "servers").map(OperatorCommands::readServer).toList(),
            request.path("dryRun").asBoolean());
    return start(administration -> administration.startLossDeclaration(declaration));
  }

  private CompletableFuture<?> start(ToLongFunction<Administration> starter) {
    return AdminRequests.startOperation(loop, starter);
  }

  private CompletableFuture<?> poll(JsonNode request) {
    long id = HexFormat.fromHexDigitsToLong(readText(request, "operation"));
    return loop.call(node -> node.getAdministration().pollOperation(id));
  }

  private CompletableFuture<?> cancelDrain() {
    return loop.callAndAwait((node, onDurable) -> node.getAdministration().drain.cancel(onDurable))
        .thenCompose(_ -> loop.call(node -> node.getAdministration().drain.describeOtherBackups()))
        .thenApply(suffix -> Map.of("message", config.server().id() + " is not draining" + suffix));
  }

  private CompletableFuture<?> setBudget(JsonNode request) {
    ByteSize budget = readBudget(request);
    return loop.callAndAwait(
            (node, onDurable) ->
                node.getAdministration().budget.changeBudget(budget.bytes(), onDurable))
        .thenApply(
            _ -> Map.of("message", "the log budget of " + config.server().id() + " is " + budget));
  }

  /** An empty list of {@code servers} stands for all. */
  private CompletableFuture<?> replicateBudget(JsonNode request) {
    ByteSize budget = readBudget(request);
    List<String> names = readList(request, "servers").map(JsonNode::asText).toList();
    SequencedMap<String, String> entries = new LinkedHashMap<>();
    for (String name : names.isEmpty() ? List.of(BudgetSetting.ALL_SERVERS) : names) {
      entries.put(BudgetSetting.formatKey(name), Long.toString(budget.bytes()));
    }
    String result =
        "the log budget of "
            + (names.isEmpty() ? "all servers" : String.join(", ", names))
            + " becomes "
            + budget
            + "; a server that cannot adopt it logs why, so check status --cluster";
    return start(
        administration -> {
          if (names.isEmpty() || names.contains(config.server().id())) {
            administration.budget.checkBudget(budget.bytes());
          }
          return administration.startConfigChange(new ConfigChange.Request(entries, names, result));
        });
  }

  /** A {@code bytesPerSecond} of 0 removes the limit. */
  private CompletableFuture<?> setBacklogLimit(JsonNode request) {
    String firstSite = readText(request, "firstSite");
    String secondSite = readText(request, "secondSite");
    JsonNode rate = request.path("bytesPerSecond");
    if (!rate.isIntegralNumber() || !rate.canConvertToLong() || rate.asLong() < 0) {
      throw new IllegalArgumentException(
          "bytesPerSecond " + rate + " must be an integer of at least 0");
    }
    long bytesPerSecond = rate.asLong();
    String result =
        "backlog between %s and %s %s"
            .formatted(
                firstSite,
                secondSite,
                bytesPerSecond == 0
                    ? "has no limit"
                    : String.format(
                        Locale.ROOT,
                        "is limited to %,d bytes a second in each direction",
                        bytesPerSecond));
    return start(
        administration ->
            administration.startConfigChange(
                administration.backlogLimits.createRequest(
                    firstSite, secondSite, bytesPerSecond, result)));
  }

  private ByteSize readBudget(JsonNode request) {
    return config.settings().override(Map.of("logBudget", readText(request, "budget"))).logBudget();
  }

  private CompletableFuture<?> listSubscriptions() {
    long clusterId = config.cluster().computeClusterId();
    return loop.call(node -> node.getAdministration().durableSubscriptions.listCopies())
        .thenApplyAsync(
            copies ->
                Map.of(
                    "subscriptions",
                    copies.stream()
                        .map(listing -> describeCopy(listing, clusterId))
                        .sorted(
                            Comparator.comparing(DurableListing::name)
                                .thenComparing(DurableListing::server))
                        .toList()));
  }

  private static DurableListing describeCopy(DurableSubscriptions.Listing listing, long clusterId) {
    ControlRecord.DurableCopy copy = listing.copy();
    return new DurableListing(
        copy.name(),
        Authenticator.parseUser(copy.owner()),
        listing.server(),
        copy.listSubjectFilters(),
        copy.findPartitioning().map(Partitioning::partitionCount).orElse(0),
        copy.findPartitioning().map(Partitioning::keyLevel).orElse(0),
        new Token(clusterId, copy.cursor()).toString(),
        copy.limitBytes(),
        copy.limitExceeded(),
        listing.deleting());
  }

  private CompletableFuture<?> limitSubscription(JsonNode request) {
    String name = readText(request, "name");
    String limit = readText(request, "limit");
    long limitBytes = limit.equals("none") ? 0 : ByteSize.parse(limit).bytes();
    if (limitBytes == 0 && !limit.equals("none")) {
      throw new IllegalArgumentException("limit " + limit + " must be a positive size, or none");
    }
    return loop.callAndAwait(
            (node, onDurable) ->
                node.getAdministration().durableSubscriptions.setLimit(name, limitBytes, onDurable))
        .thenApply(_ -> Map.of("message", "the limit of " + name + " is " + limit));
  }

  private static ServerInfo readServer(JsonNode server) {
    Address peer = Address.parse(readText(server, "address"));
    if (peer.isWildcard()) {
      throw new IllegalArgumentException(
          "address " + peer + " must be one that other servers can reach");
    }
    return new ServerInfo(
        requireName("name", readText(server, "name")),
        requireName("site", readText(server, "site")),
        peer.toString());
  }

  private static String requireName(String key, String name) {
    ClusterConfig.requireName(key, name);
    return name;
  }
}
