package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;

/**
 * The compact frontier that a server has delivered, for the status of a neighbour whose site is
 * outside its view. No decision depends on it.
 */
@Tag(151)
public record DeliveryReport(Frontier delivered) implements PeerFrame {}
