package io.meridel.server.admin;

import static io.meridel.server.admin.AdminRequests.readText;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.core.node.Node;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.security.FileEdits;
import io.meridel.server.security.Permissions;
import io.meridel.server.security.ReloadingAuthenticator;
import io.meridel.server.security.RevokedKeys;
import io.meridel.server.security.Sha256;
import io.meridel.server.security.UsersFile;
import io.meridel.server.security.UsersFile.User;
import io.meridel.server.session.AdminCommands;
import io.meridel.services.admin.ConfigChange;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The requests that change the users and the revoked keys of a secured cluster. */
public final class SecurityCommands {
  private static final String REVOKED_PREFIX = "revoked/";
  private static final int MAX_USER_CHARACTERS = 32 << 10;

  private final NodeLoop loop;
  private final ReloadingAuthenticator authenticator;
  private final RevokedKeys revokedKeys;

  public SecurityCommands(
      NodeLoop loop, ReloadingAuthenticator authenticator, RevokedKeys revokedKeys) {
    this.loop = loop;
    this.authenticator = authenticator;
    this.revokedKeys = revokedKeys;
  }

  public void registerWith(AdminCommands commands) {
    commands.register("add-user", this::addUser);
    commands.register("set-permissions", this::setPermissions);
    commands.register("remove-user", this::removeUser);
    commands.register("list-users", _ -> listUsers());
    commands.register("revoke-key", this::revokeKey);
  }

  /** Applies an entry of the replicated configuration, if it is about users or keys. */
  public void applyEntry(ConfigEntry entry) {
    if (entry.key().startsWith(REVOKED_PREFIX)) {
      revokedKeys.revokeKey(entry.key().substring(REVOKED_PREFIX.length()));
    } else {
      authenticator.applyEntry(entry);
    }
  }

  /** Runs on the node's thread. Admits users once the node has their changes. */
  public void startIfUsersAreKnown(Node node) {
    if (node.isCatchUpPending()) {
      authenticator.markCatchingUp();
    } else if (!authenticator.isStarted()) {
      authenticator.start(node.getAdministration().localSettings.getValues());
    }
  }

  /** Returns a storage in the log of {@code loop}'s node. */
  public static FileEdits.Storage createStorage(NodeLoop loop) {
    return new FileEdits.Storage() {
      @Override
      public void storeLocal(String key, String value) {
        loop.execute(() -> loop.getNode().getAdministration().localSettings.setValue(key, value));
      }

      @Override
      public void announce(String key, String value) {
        loop.execute(() -> loop.getNode().getAdministration().announcer.announceEntry(key, value));
      }
    };
  }

  private CompletableFuture<?> addUser(JsonNode request) {
    User user = JsonFiles.parse(readText(request, "user"), User.class);
    if (!request.path("replace").asBoolean() && authenticator.getUsers().containsKey(user.name())) {
      throw new IllegalArgumentException(
          "user " + user.name() + " exists; --replace gives it a new password and permissions");
    }
    checkUser(user);
    return startChange(authenticator.formatAddition(user), "added user " + user.name());
  }

  private CompletableFuture<?> setPermissions(JsonNode request) {
    String name = readText(request, "name");
    User user =
        User.create(
            name,
            requireUser(name).passwordSha256(),
            JsonFiles.parse(readText(request, "permissions"), Permissions.class));
    checkUser(user);
    return startChange(
        authenticator.formatPermissions(user), "changed the permissions of user " + name);
  }

  private CompletableFuture<?> removeUser(JsonNode request) {
    String name = requireUser(readText(request, "name")).name();
    requireOtherAdministrator(name);
    return startChange(authenticator.formatRemoval(name), "removed user " + name);
  }

  private CompletableFuture<?> listUsers() {
    List<User> users = List.copyOf(new TreeMap<>(authenticator.getUsers()).values());
    return CompletableFuture.completedFuture(
        Map.of("users", JsonFiles.formatLine(new UsersFile(users))));
  }

  private CompletableFuture<?> revokeKey(JsonNode request) {
    String fingerprint = readText(request, "fingerprint");
    if (!Sha256.isHash(fingerprint)) {
      throw new IllegalArgumentException("fingerprint must be 64 lowercase hexadecimal digits");
    }
    return startChange(
        new LinkedHashMap<>(Map.of(REVOKED_PREFIX + fingerprint, "")),
        "revoked the key " + fingerprint);
  }

  private User requireUser(String name) {
    User user = authenticator.getUsers().get(name);
    if (user == null) {
      throw new IllegalArgumentException("the cluster has no user \"" + name + "\"");
    }
    return user;
  }

  private void checkUser(User user) {
    if (JsonFiles.formatLine(user).length() > MAX_USER_CHARACTERS) {
      throw new IllegalArgumentException(
          "the filters of user " + user.name() + " exceed " + MAX_USER_CHARACTERS + " characters");
    }
    if (!user.getPermissions().admin()) {
      requireOtherAdministrator(user.name());
    }
  }

  private void requireOtherAdministrator(String name) {
    if (authenticator.getUsers().values().stream()
        .noneMatch(user -> !user.name().equals(name) && user.getPermissions().admin())) {
      throw new IllegalArgumentException(
          "user " + name + " is the last administrator; add another one first");
    }
  }

  private CompletableFuture<?> startChange(SequencedMap<String, String> entries, String result) {
    return AdminRequests.startOperation(
        loop,
        administration ->
            administration.startConfigChange(new ConfigChange.Request(entries, List.of(), result)));
  }
}
