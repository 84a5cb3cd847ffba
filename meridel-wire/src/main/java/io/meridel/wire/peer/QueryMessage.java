package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** Asks for a frontier that is read after the query has arrived. */
public sealed interface QueryMessage extends RoutedMessage {
  /** Asks what the receiver has durably delivered, once it is ready and that covers the token. */
  @Tag(163)
  record DeliveredQuery(long queryId, Frontier token) implements QueryMessage {}

  /** Asks for all that the receiver has delivered, and all that it may have acknowledged. */
  @Tag(164)
  record AcknowledgedQuery(long queryId, boolean includesStored) implements QueryMessage {}

  /**
   * An {@link AcknowledgedQuery} for the servers of the receiver's site that it can reach, or for
   * those in its view.
   */
  @Tag(165)
  record SiteQuery(long queryId, boolean viewOnly, boolean includesStored)
      implements QueryMessage {}

  /**
   * {@code frontier} joins the answers of {@code servers}.
   *
   * @param partialServers those that may lack what they had delivered with a previous disk
   * @param stored their synced prefixes of undelivered streams, if the query includes them
   */
  @Tag(166)
  record FrontierAnswer(
      long queryId,
      List<Long> servers,
      List<Long> partialServers,
      Frontier frontier,
      Frontier stored)
      implements QueryMessage {}
}
