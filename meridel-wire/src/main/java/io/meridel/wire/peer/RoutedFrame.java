package io.meridel.wire.peer;

import io.meridel.wire.Tag;

/**
 * Carries {@code message} to a server that need not be a neighbour.
 *
 * @param hopCount the number of servers that have forwarded the frame
 */
@Tag(162)
public record RoutedFrame(Endpoint origin, Endpoint target, int hopCount, RoutedMessage message)
    implements PeerFrame {
  /** A server, or any server of {@code site} if {@code server} is {@code Ids.NONE}. */
  public record Endpoint(long server, String site) {}
}
