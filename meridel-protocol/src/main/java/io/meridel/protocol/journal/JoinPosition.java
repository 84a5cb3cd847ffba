package io.meridel.protocol.journal;

/**
 * The position of a join, which tells whether a baseline without the member precedes the join or
 * follows the leave.
 */
public record JoinPosition(long membershipId, long stream, long sequence) {}
