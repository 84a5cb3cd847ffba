package io.meridel.services.session;

/**
 * The servers that must confirm what is done with a session of {@code owner}: the owner and one of
 * its {@link WitnessSets witnesses}, or all its witnesses. Any two such sets share a server, whose
 * journal orders a write and a claim. So the claimant sees the write, or the writer sees the claim.
 *
 * @param witnessed false if the owner alone confirms, since it reached no witness. Such a session
 *     can be handed over, but not taken over.
 */
record Quorum(long owner, boolean witnessed) {}
