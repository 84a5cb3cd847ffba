package io.meridel.services.admin;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ErrorCode;
import java.util.List;
import java.util.SequencedMap;

/** Publishes entries of the {@link ReplicatedConfig}. */
public final class ConfigChange extends Operation {
  /**
   * One change.
   *
   * @param valuesByKey published in order
   * @param serverNames the servers that the entries name, which must be in the roster
   * @param result the sentence for the operator
   */
  public record Request(
      SequencedMap<String, String> valuesByKey, List<String> serverNames, String result) {}

  private final Readiness readiness;
  private final ReplicatedConfig config;
  private final Request request;

  public ConfigChange(
      Context context,
      Roster roster,
      Links links,
      Readiness readiness,
      Publishing publishing,
      ReplicatedConfig config,
      Request request) {
    super(context, roster, links, publishing);
    this.readiness = readiness;
    this.config = config;
    this.request = request;
  }

  @Override
  void advance() {
    if (!readiness.isReady() || !roster.contains(context.getSelfId())) {
      throw AdminException.createConflict(
          context.getSelf().name() + " is catching up or retired; use another server");
    }
    for (String name : request.serverNames()) {
      if (!roster.contains(Ids.hashName(name))) {
        throw new AdminException(ErrorCode.NOT_FOUND, "the roster has no server \"" + name + "\"");
      }
    }
    requireTwoCustodians(List.of());
    commit(config.createRecords(request.valuesByKey(), context.getWallMillis()), request.result());
  }
}
