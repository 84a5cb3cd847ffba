package io.meridel.cli.setup;

import io.meridel.server.config.ByteSize;
import io.meridel.server.security.Permissions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a user may do. */
final class PermissionOptions {
  @Option(
      names = "--publish",
      paramLabel = "FILTER",
      description = "Subjects that it may publish to. Repeatable.")
  @Nullable List<String> publish;

  @Option(
      names = "--subscribe",
      paramLabel = "FILTER",
      description = "Subjects that it may receive. Repeatable.")
  @Nullable List<String> subscribe;

  @Option(names = "--admin", description = "Allow administration.")
  boolean admin;

  @Option(
      names = "--durable",
      negatable = true,
      description =
          "Allow it to create durable subscriptions (default: only with --admin or --subscribe '#').")
  @Nullable Boolean durable;

  @Option(
      names = "--durable-limit",
      paramLabel = "SIZE",
      description = "End each of its new durable subscriptions that keeps more than this.")
  @Nullable String durableLimit;

  Permissions createPermissions() {
    return new Permissions(
            admin, publish == null ? List.of() : publish, subscribe == null ? List.of() : subscribe)
        .withDurable(durable, durableLimit == null ? null : ByteSize.parse(durableLimit));
  }
}
