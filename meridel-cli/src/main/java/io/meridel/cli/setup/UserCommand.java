package io.meridel.cli.setup;

import io.meridel.command.CommandException;
import io.meridel.server.config.ByteSize;
import io.meridel.server.security.Permissions;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.UsersFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Commands that edit the users file. */
@Command(name = "user", description = "Add, list and remove the users of a secured cluster.")
public final class UserCommand {
  private static final String DISTRIBUTION_HINT =
      "Copy %s to every server; each reloads it within 2 s.%n";

  @Spec private CommandSpec spec;

  @Command(
      name = "add",
      description = "Add a user with a generated password, and write its credentials file.")
  void addUser(
      @Mixin ClusterFileOption clusterFile,
      @Parameters(paramLabel = "NAME", description = "The user.") String name,
      @Option(
              names = "--publish",
              paramLabel = "FILTER",
              description = "Subjects that it may publish to. Repeatable.")
          @Nullable List<String> publish,
      @Option(
              names = "--subscribe",
              paramLabel = "FILTER",
              description = "Subjects that it may receive. Repeatable.")
          @Nullable List<String> subscribe,
      @Option(names = "--admin", description = "Allow administration.") boolean admin,
      @Option(
              names = "--durable",
              negatable = true,
              description =
                  "Allow it to create durable subscriptions (default: only with --admin or --subscribe '#').")
          @Nullable Boolean durable,
      @Option(
              names = "--durable-limit",
              paramLabel = "SIZE",
              description = "End each of its new durable subscriptions that keeps more than this.")
          @Nullable String durableLimit,
      @Option(
              names = "--replace",
              description = "Replace the password and permissions of an existing user.")
          boolean replace)
      throws IOException {
    SecurityDirectory security = clusterFile.readSecurityDirectory();
    UsersFile users = UsersFile.read(security);
    if (!replace && users.findUser(name) != null) {
      throw new CommandException(
          "user " + name + " exists; --replace gives it a new password and permissions");
    }
    Permissions defaults =
        new Permissions(
            admin,
            publish == null ? List.of() : publish,
            subscribe == null ? List.of() : subscribe);
    users.saveWith(
        security,
        name,
        defaults.withDurable(durable, durableLimit == null ? null : ByteSize.parse(durableLimit)));
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %s.%n" + DISTRIBUTION_HINT,
            security.getCredentialsFile(name),
            security.getUsersFile());
  }

  @Command(name = "remove", description = "Remove a user. Servers close its open connections.")
  void removeUser(
      @Mixin ClusterFileOption clusterFile,
      @Parameters(paramLabel = "NAME", description = "The user.") String name)
      throws IOException {
    SecurityDirectory security = clusterFile.readSecurityDirectory();
    UsersFile.read(security).saveWithout(security, name);
    spec.commandLine().getOut().printf(DISTRIBUTION_HINT, security.getUsersFile());
  }

  @Command(name = "list", description = "List the users and their permissions.")
  void listUsers(@Mixin ClusterFileOption clusterFile) {
    for (UsersFile.User user : UsersFile.read(clusterFile.readSecurityDirectory()).users()) {
      spec.commandLine()
          .getOut()
          .printf(
              "%s%s publish=%s subscribe=%s%s%s%n",
              user.name(),
              Boolean.TRUE.equals(user.admin()) ? " admin" : "",
              user.publish(),
              user.subscribe(),
              user.getPermissions().durable() ? " durable" : "",
              user.durableLimit() == null ? "" : " durableLimit=" + user.durableLimit());
    }
  }
}
