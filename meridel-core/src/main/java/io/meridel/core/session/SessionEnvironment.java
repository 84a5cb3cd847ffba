package io.meridel.core.session;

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

  boolean isStable(Frontier token);

  List<Long> getViewMembers();

  /** Returns false after a start or a pause, until the reports of others can be current. */
  boolean isCurrent();

  boolean isReachable(String site);

  /** Returns whether a link to {@code server} exists and has had no ping since {@code micros}. */
  boolean isLinkSilent(long server, long micros);

  /** Sends {@code frame} to one server of {@code site}, if there is a path. */
  void sendToSite(String site, SessionFrame frame);

  /**
   * Passes true to {@code action} once this server has delivered what the reachable ones of {@code
   * sites} have acknowledged by now, or false if it is too far behind.
   */
  void awaitSites(Predicate<String> sites, Consumer<Boolean> action);
}
