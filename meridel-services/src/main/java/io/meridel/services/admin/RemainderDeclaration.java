package io.meridel.services.admin;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.services.retained.RetainedStore;
import java.util.List;
import java.util.Map;

/**
 * Gives up the part of the retained state that no server has. What this server has left becomes the
 * state, provided that every other server answers that it has no more.
 */
public final class RemainderDeclaration extends Operation {
  /** The id that stands for the retained state in a {@link LossDeclaration.Request}. */
  public static final String ID = "retained";

  private final RetainedStore retained;
  private final boolean dryRun;
  private boolean accepted;

  public RemainderDeclaration(
      Context context,
      Roster roster,
      Links links,
      Publishing publishing,
      RetainedStore retained,
      boolean dryRun) {
    super(context, roster, links, publishing);
    this.retained = retained;
    this.dryRun = dryRun;
  }

  @Override
  void advance() {
    String name = context.getSelf().name();
    long ownBytes = retained.getLatestState().getByteCount();
    if (accepted) {
      if (retained.isOnDisk()) {
        finish(
            "declared the rest of the retained state lost; values may be missing or old, so publish them again");
      }
      return;
    }
    if (retained.isComplete()) {
      throw AdminException.createConflict("the retained state is not lost: " + name + " has it");
    }
    Map<Long, Long> bytesByServer = retained.findRemainders(startedAt);
    if (bytesByServer == null) {
      report("asking all servers for the retained state");
      return;
    }
    List<Long> unknown =
        roster.getMembers().stream()
            .filter(server -> server != context.getSelfId() && !bytesByServer.containsKey(server))
            .toList();
    if (!unknown.isEmpty()) {
      throw AdminException.createConflict(
          formatNames(unknown)
              + " may have the retained state; reconnect them, or retire those that are destroyed");
    }
    Map.Entry<Long, Long> largest =
        bytesByServer.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
    if (largest != null && largest.getValue() > ownBytes) {
      throw AdminException.createConflict(
          links.getName(largest.getKey())
              + " has more of the retained state than "
              + name
              + "; run the command there");
    }
    if (dryRun) {
      finish(
          "dry run, nothing changed: would make the "
              + ownBytes
              + " bytes of "
              + name
              + " the retained state");
    } else {
      accepted = true;
      retained.acceptRemainder();
      report("saving the retained state");
    }
  }
}
