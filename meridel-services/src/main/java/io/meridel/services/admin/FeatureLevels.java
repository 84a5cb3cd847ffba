package io.meridel.services.admin;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.InitialCatchUp;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.protocol.service.ServiceRecords;
import io.meridel.protocol.view.CurrentView;
import io.meridel.storage.LevelMarker;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Feature;
import io.meridel.wire.Release;
import io.meridel.wire.Tag;
import io.meridel.wire.peer.AdminFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature level, which rises in two phases. After a {@link Prepare}, each server
 * makes its data directory refuse older builds, and then publishes an {@link Answer}. Any server
 * that has the answers of its whole roster publishes a {@link Commit}.
 *
 * <p>A server uses a level only after the durable delivery of its commit, so all that it writes at
 * that level follows the commit causally, and an older build stops before delivering any of it. A
 * new cluster has no older data, and starts at the level of its founders.
 */
public final class FeatureLevels implements ReplicatedStateMachine {
  /** The records. Every level in them is a maximum, so they commute and may be repeated. */
  public sealed interface LevelRecord {}

  /** An operator has asked for {@code level}. */
  @Tag(1)
  public record Prepare(int level) implements LevelRecord {}

  /** The data directory of {@code server} durably refuses builds below {@code level}. */
  @Tag(2)
  public record Answer(long server, int level) implements LevelRecord {}

  /** The cluster has {@code level}. */
  @Tag(3)
  public record Commit(int level) implements LevelRecord {}

  /**
   * The upgrade as this server knows it.
   *
   * @param preparedLevel above {@code featureLevel} while a finalization waits for answers
   */
  public record Status(int featureLevel, int preparedLevel, List<ServerStatus> servers) {}

  /**
   * A member of the roster.
   *
   * @param version as last announced, or null. So is {@code supportedLevel}.
   * @param minimumLevel the level below which the server cannot be rolled back
   */
  public record ServerStatus(
      String id,
      String site,
      @Nullable String version,
      @Nullable Integer supportedLevel,
      int minimumLevel,
      boolean inView) {}

  private static final ServiceRecords<LevelRecord> RECORDS =
      new ServiceRecords<>("levels", Feature.INITIAL_LEVEL, LevelRecord.class);

  /** The local setting with the level that the cluster had when this log was empty. */
  private static final String STARTING_LEVEL_KEY = "starting-feature-level";

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final CurrentView view;
  private final SyncQueue syncQueue;
  private final InitialCatchUp initialCatchUp;
  private final Publishing publishing;
  private final Administration administration;
  private final Release release;
  private final LevelMarker marker;
  private final ReleaseAnnouncements announcements;
  private final Map<Long, Integer> answeredLevels = new TreeMap<>();
  private int preparedLevel;
  private int committedLevel;

  /** The highest commit whose delivery is durable, or is waited for. */
  private int syncingLevel;

  private int durableLevel;
  private int publishedAnswerLevel;
  private int publishedCommitLevel;

  /**
   * Must precede recovery.
   *
   * @throws UnsupportedLevelException if the data directory refuses this build
   */
  public FeatureLevels(
      Context context,
      Links links,
      CurrentView view,
      SyncQueue syncQueue,
      InitialCatchUp initialCatchUp,
      Publishing publishing,
      Administration administration) {
    this.context = context;
    this.roster = links.getRoster();
    this.links = links;
    this.view = view;
    this.syncQueue = syncQueue;
    this.initialCatchUp = initialCatchUp;
    this.publishing = publishing;
    this.administration = administration;
    release = context.getConfig().release();
    marker = context.getLog().getLevelMarker();
    announcements =
        new ReleaseAnnouncements(context, administration.config, administration.announcer);
    committedLevel = release.initialLevel();
    syncingLevel = committedLevel;
    durableLevel = committedLevel;
    requireSupport("data directory " + marker.getDirectory(), marker.getLevel());
  }

  /** Publishes this build's version and level from now on, whenever the log has others. */
  public void announceRelease() {
    announcements.enable();
  }

  /** Starts {@code meridel upgrade finalize}, and returns the id of the operation. */
  public long startFinalization() {
    return administration.start(
        new LevelFinalization(context, links, publishing, this, administration::isReady));
  }

  public Status createStatus() {
    return new Status(
        getLevel(),
        Math.max(getLevel(), preparedLevel),
        roster.getMembers().stream()
            .map(this::describeServer)
            .sorted(Comparator.comparing(ServerStatus::site).thenComparing(ServerStatus::id))
            .toList());
  }

  @Override
  public void applyRecord(ControlRecord record) {
    if (record instanceof ControlRecord.ServiceRecord envelope) {
      requireSupport("a record of the cluster", envelope.level());
    }
    switch (RECORDS.decodeRecord(record)) {
      case null -> {}
      case Prepare prepare -> preparedLevel = Math.max(preparedLevel, prepare.level());
      case Answer answer -> answeredLevels.merge(answer.server(), answer.level(), Math::max);
      case Commit commit -> {
        requireSupport("the cluster", commit.level());
        committedLevel = Math.max(committedLevel, commit.level());
      }
    }
  }

  @Override
  public List<ControlRecord> listRecords() {
    List<LevelRecord> records = new ArrayList<>();
    if (committedLevel > release.initialLevel()) {
      records.add(new Commit(committedLevel));
    }
    if (preparedLevel > committedLevel) {
      records.add(new Prepare(preparedLevel));
      answeredLevels.forEach((server, level) -> records.add(new Answer(server, level)));
    }
    return records.stream().map(RECORDS::encodeRecord).toList();
  }

  @Override
  public void completeRecovery() {
    String startingLevel = administration.localSettings.getValues().get(STARTING_LEVEL_KEY);
    int level = Math.max(committedLevel, Integer.parseInt(Objects.toString(startingLevel, "0")));
    requireSupport("data directory " + marker.getDirectory(), level);
    syncingLevel = committedLevel;
    durableLevel = committedLevel;
    context.setFeatureLevel(level);
  }

  /** The notice stops an older build before it gets data that it may not be able to parse. */
  @Override
  public void onConnected(long server) {
    if (getLevel() > release.initialLevel()) {
      Objects.requireNonNull(links.find(server)).send(new AdminFrame.LevelNotice(getLevel()));
    }
  }

  @Override
  public void onFrame(long sender, PeerFrame frame) {
    if (frame instanceof AdminFrame.LevelNotice(int level)) {
      requireSupport("the cluster, according to " + links.getName(sender) + ",", level);
      if (initialCatchUp.isPending()) {
        startAtLevel(level);
      }
    }
  }

  @Override
  public void runTimers() {
    announcements.tick();
    if (initialCatchUp.isFounder()) {
      startAtLevel(release.supportedLevel());
    }
    int requiredLevel =
        Math.max(
            Math.max(getLevel(), committedLevel),
            Math.min(preparedLevel, release.supportedLevel()));
    if (requiredLevel == release.initialLevel()) {
      return;
    }
    marker.raiseLevel(requiredLevel);
    if (committedLevel > syncingLevel) {
      int level = committedLevel;
      syncingLevel = level;
      syncQueue.runWhenDurable(() -> durableLevel = level);
    }
    raiseLevel(Math.min(durableLevel, marker.getLevel()));
    if (administration.announcer.canPublish()) {
      publishAnswer();
      publishCommit();
    }
  }

  void publishPrepare(int level) {
    publishRecord(new Prepare(level));
  }

  private void publishAnswer() {
    int level = Math.min(preparedLevel, marker.getLevel());
    if (level > Math.max(publishedAnswerLevel, getMinimumLevel(context.getSelfId()))) {
      publishedAnswerLevel = level;
      publishRecord(new Answer(context.getSelfId(), level));
    }
  }

  private void publishCommit() {
    int level =
        preparedLevel <= committedLevel
            ? getLevel()
            : roster.getMembers().stream().mapToInt(this::getMinimumLevel).min().orElse(0);
    if (level > Math.max(publishedCommitLevel, committedLevel)) {
      publishedCommitLevel = level;
      publishRecord(new Commit(level));
    }
  }

  private void publishRecord(LevelRecord record) {
    publishing.publishControl(RECORDS.encodeRecord(record), _ -> {});
  }

  /** An empty log waits for no commit, so a new cluster has its level as soon as it is ready. */
  private void startAtLevel(int level) {
    if (level > getLevel() && committedLevel == release.initialLevel()) {
      administration.localSettings.setValue(STARTING_LEVEL_KEY, Integer.toString(level));
      raiseLevel(level);
    }
  }

  private void raiseLevel(int level) {
    if (level > getLevel()) {
      context.setFeatureLevel(level);
      context.logInfo("the cluster has feature level " + level);
      for (Peer peer : links.getLivePeers()) {
        peer.send(new AdminFrame.LevelNotice(level));
      }
    }
  }

  private int getLevel() {
    return context.getFeatureLevel();
  }

  private int getMinimumLevel(long server) {
    return Math.max(getLevel(), answeredLevels.getOrDefault(server, 0));
  }

  private ServerStatus describeServer(long server) {
    String name = roster.getName(server);
    ReleaseAnnouncements.Announcement announced = announcements.findAnnouncement(name);
    return new ServerStatus(
        name,
        roster.describeMember(server).site(),
        announced == null ? null : announced.version(),
        announced == null ? null : announced.supportedLevel(),
        getMinimumLevel(server),
        view.contains(server));
  }

  private void requireSupport(String subject, int level) {
    if (level > release.supportedLevel()) {
      throw new UnsupportedLevelException(subject, level, release);
    }
  }
}
