package io.meridel.services.session;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.SessionFrame;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What client sessions need from the rest of the node. */
public interface SessionEnvironment {
  /** Publishes {@code record} after this server's earlier records and all that it has delivered. */
  void publish(ControlRecord.SessionUpdates record, Consumer<Frontier> onStored);

  /** Returns why an application message cannot be stored now, or null. */
  @Nullable RefusalReason findSendBlockReason();

  /** Returns whether the log has space for records. That outlasts the space for messages. */
  boolean hasSpaceForRecords();

  long getBudgetBytes();

  boolean hasDelivered(Frontier token);

  boolean hasDurablyDelivered(Frontier token);

  /** Returns what is delivered, although the last of its journal records may not be durable. */
  Frontier getDelivered();

  /** Returns what is delivered of each stream of {@code sites} that is not stable. */
  Frontier collectUnstable(Predicate<String> sites);

  boolean isStable(Frontier token);

  List<Long> getViewMembers();

  boolean isInView(long server);

  /** Returns whether the view has every server of the roster. */
  boolean isViewWhole();

  /** Returns a value that only this server's log keeps, or null. */
  @Nullable String findLocalValue(String key);

  void storeLocalValue(String key, String value);

  /** Rejects the sessions' runs that {@code owner} has sent here, unless they are in a batch. */
  void fenceRuns(long owner);

  /** Returns whether a pause of this process has just ended. */
  boolean hasRecentPause();

  /** Returns whether {@code server} is this one, a member of the view or a live neighbour. */
  boolean isConnected(long server);

  boolean isReachable(String site);

  /** Asks {@code server} what it has durably delivered, once that covers {@code token}. */
  void queryDelivered(long server, Frontier token, Consumer<Frontier> onAnswer);

  /** Sends {@code frame} to {@code server}, if there is a path. */
  void sendToServer(long server, SessionFrame frame);

  /** Sends {@code frame} to one server of {@code site}, if there is a path. */
  void sendToSite(String site, SessionFrame frame);

  /**
   * Passes true to {@code action} once this server has delivered what the reachable ones of {@code
   * sites} have acknowledged by now, or false if it is too far behind.
   */
  void awaitSites(Predicate<String> sites, Consumer<Boolean> action);
}
