package io.meridel.client;

import io.meridel.wire.client.Token;
import java.util.List;

/**
 * A view of the server's component.
 *
 * @param transitional whether it lists the members that move together to the regular view {@code
 *     id}
 * @param members sorted server names
 * @param partial whether the subscription started, or moved to this server, within the view
 */
public record View(
    boolean transitional, String id, List<String> members, boolean partial, Token cursor) {}
