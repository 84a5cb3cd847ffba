package io.meridel.loadgen.hosts;

import io.meridel.command.CommandException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads a list of hosts: one {@code ADDRESS} or {@code ADDRESS SITE} a line, with {@code #}
 * comments. An IPv6 address may be in brackets.
 */
final class HostList {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final Pattern COLUMN_NAME =
      Pattern.compile("(?i)(ip|(ip.?)?address(es)?|(host|server|node)(s|.?name)?|name|fqdn)");

  private HostList() {}

  /**
   * Returns the hosts of each site, in the order of the list.
   *
   * @param siteCount the number of equal, consecutive parts into which hosts without a site go
   */
  static Map<String, List<String>> parseHosts(String text, int siteCount) {
    List<String[]> entries = new ArrayList<>();
    Set<String> hosts = new HashSet<>();
    List<String> lines = text.replace(BYTE_ORDER_MARK, "").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "").strip();
      if (line.isEmpty()) {
        continue;
      }
      String[] fields = line.split("\\s+", -1);
      fields[0] = fields[0].replaceFirst("^\\[(.*:.*)]$", "$1");
      if (fields.length > 2
          || !fields[0].matches("[\\w.-]+|[0-9A-Fa-f.]*:[0-9A-Fa-f.]*:[0-9A-Fa-f:.]*")) {
        throw new CommandException(
            "line "
                + (index + 1)
                + " of the host list is '"
                + line
                + "'; expected ADDRESS or ADDRESS SITE, without a port");
      }
      if (entries.isEmpty()
          && (COLUMN_NAME.matcher(fields[0]).matches()
              || fields[fields.length - 1].equalsIgnoreCase("site"))) {
        throw new CommandException(
            "line "
                + (index + 1)
                + " of the host list is the header '"
                + line
                + "'; remove it, or start it with #");
      }
      if (!hosts.add(fields[0])) {
        throw new CommandException(
            "line " + (index + 1) + " of the host list repeats " + fields[0]);
      }
      entries.add(fields);
    }
    if (siteCount < 1 || siteCount > entries.size()) {
      throw new CommandException(
          "--sites is " + siteCount + "; expected 1 to the number of hosts, " + entries.size());
    }
    Map<String, List<String>> hostsBySite = new LinkedHashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      String[] fields = entries.get(index);
      String site =
          fields.length == 2 ? fields[1] : "site" + (1 + (long) index * siteCount / entries.size());
      hostsBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(fields[0]);
    }
    return hostsBySite;
  }
}
