package io.meridel.audit.record;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A server of the cluster file. */
public record ServerName(String id, String site) {
  /**
   * Returns the indexes of the servers that {@code targets} name by id, by site or as {@code *}.
   */
  public static BitSet selectServers(List<ServerName> servers, List<String> targets) {
    BitSet selected = new BitSet();
    for (String target : targets) {
      int[] matches =
          IntStream.range(0, servers.size())
              .filter(
                  index ->
                      List.of("*", servers.get(index).id(), servers.get(index).site())
                          .contains(target))
              .toArray();
      if (matches.length == 0) {
        throw new IllegalArgumentException("'" + target + "' is no server or site of the cluster");
      }
      Arrays.stream(matches).forEach(selected::set);
    }
    return selected;
  }
}
