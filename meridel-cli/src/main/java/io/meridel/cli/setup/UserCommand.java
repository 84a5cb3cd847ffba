package io.meridel.cli.setup;

import io.meridel.cli.admin.AdminClient;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.UsersFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Commands that change the users of a running cluster, or edit the users file. */
@Command(
    name = "user",
    description = "Add, list, change and remove the users of a secured cluster.")
public final class UserCommand {
  private static final String DISTRIBUTION_HINT =
      "Copy %s to every server; each reloads it within 2 s.%n";

  @Spec private CommandSpec spec;

  @Command(
      name = "add",
      description = "Add a user with a generated password, and write its credentials file.")
  void addUser(
      @Mixin UserTarget target,
      @Parameters(paramLabel = "NAME", description = "The user.") String name,
      @Mixin PermissionOptions permissions,
      @Option(
              names = "--output",
              paramLabel = "FILE",
              description = "With --server: the new credentials file. Default: NAME.json.")
          @Nullable Path outputFile,
      @Option(
              names = "--replace",
              description = "Replace the password and permissions of an existing user.")
          boolean replace)
      throws IOException {
    SecurityDirectory security = target.findSecurityDirectory();
    if (security == null) {
      Credentials credentials =
          Credentials.generate(name, target.readCredentials().caCertificate());
      UsersFile.User user = UsersFile.User.create(credentials, permissions.createPermissions());
      addToCluster(
          target,
          user,
          credentials,
          outputFile == null ? Path.of(name + ".json") : outputFile,
          replace);
      return;
    }
    if (outputFile != null) {
      throw new CommandException("--output needs --server");
    }
    UsersFile users = UsersFile.read(security);
    if (!replace && users.findUser(name) != null) {
      throw createExistsError(name);
    }
    users.saveWith(security, name, permissions.createPermissions());
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %s.%n" + DISTRIBUTION_HINT,
            security.getCredentialsFile(name),
            security.getUsersFile());
  }

  @Command(
      name = "set-permissions",
      description =
          "Replace the permissions of a user of a running cluster, and keep its password.")
  void setPermissions(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", description = "The user.") String name,
      @Mixin PermissionOptions permissions) {
    try (AdminClient client = new AdminClient(connection)) {
      runChange(
          client,
          connection.isUser(name),
          "set-permissions",
          Map.of(
              "name", name, "permissions", JsonFiles.formatLine(permissions.createPermissions())),
          "changed the permissions of user " + name);
    }
  }

  @Command(name = "remove", description = "Remove a user. Servers close its open connections.")
  void removeUser(
      @Mixin UserTarget target,
      @Parameters(paramLabel = "NAME", description = "The user.") String name)
      throws IOException {
    SecurityDirectory security = target.findSecurityDirectory();
    if (security == null) {
      try (AdminClient client = target.connect()) {
        runChange(
            client,
            target.readCredentials().user().equals(name),
            "remove-user",
            Map.of("name", name),
            "removed user " + name);
      }
      return;
    }
    UsersFile.read(security).saveWithout(security, name);
    spec.commandLine().getOut().printf(DISTRIBUTION_HINT, security.getUsersFile());
  }

  @Command(name = "list", description = "List the users and their permissions.")
  void listUsers(@Mixin UserTarget target) {
    for (UsersFile.User user : readUsers(target).users()) {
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

  /** The file is written first, so that no user exists whose password is lost. */
  private void addToCluster(
      UserTarget target, UsersFile.User user, Credentials credentials, Path file, boolean replace)
      throws IOException {
    if (Files.exists(file)) {
      throw new CommandException(file + " exists; give a new file with --output");
    }
    try (AdminClient client = target.connect()) {
      if (!replace && fetchUsers(client).findUser(user.name()) != null) {
        throw createExistsError(user.name());
      }
      credentials.write(file);
      spec.commandLine().getOut().printf("Wrote %s.%n", file);
      runChange(
          client,
          target.readCredentials().user().equals(user.name()),
          "add-user",
          Map.of("user", JsonFiles.formatLine(user), "replace", replace),
          "added user " + user.name());
    }
  }

  private void runChange(
      AdminClient client,
      boolean ownUser,
      String command,
      Map<String, ?> arguments,
      String result) {
    if (ownUser) {
      client.runOwnUserChange(spec.commandLine(), command, arguments, result);
    } else {
      client.runOperation(spec.commandLine(), command, arguments);
    }
  }

  private static UsersFile readUsers(UserTarget target) {
    SecurityDirectory security = target.findSecurityDirectory();
    if (security != null) {
      return UsersFile.read(security);
    }
    try (AdminClient client = target.connect()) {
      return fetchUsers(client);
    }
  }

  private static UsersFile fetchUsers(AdminClient client) {
    return JsonFiles.parse(
        client.send("list-users", Map.of()).path("users").asText(), UsersFile.class);
  }

  private static CommandException createExistsError(String name) {
    return new CommandException(
        "user " + name + " exists; --replace gives it a new password and permissions");
  }
}
