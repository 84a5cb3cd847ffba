package io.meridel.server.security;

import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.UsersFile.User;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated changes to the users of the users file.
 *
 * <p>A user's password and permissions have separate keys, so that new permissions on one side of a
 * split do not undo a removal or a new password on the other. A change lapses when the user's entry
 * in the file is edited, so that a removal from the file is never overridden. A removal does not.
 */
public final class UserChanges {
  private static final String PASSWORD_PREFIX = "password/";
  private static final String PERMISSIONS_PREFIX = "permissions/";

  /**
   * The value of a key.
   *
   * @param fileEntryHash the hash of the user's entry in the file when the change was made
   * @param user supplies the password or the permissions. Null is a removal.
   */
  public record Change(String fileEntryHash, @Nullable User user) {}

  private final Map<String, Change> passwordsByUser = new HashMap<>();
  private final Map<String, Change> permissionsByUser = new HashMap<>();

  /** Returns the entries that add or replace {@code user}. */
  public static SequencedMap<String, String> formatAddition(User user, @Nullable User fileEntry) {
    SequencedMap<String, String> entries = formatPermissions(user, fileEntry);
    entries.put(PASSWORD_PREFIX + user.name(), formatChange(user, fileEntry));
    return entries;
  }

  public static SequencedMap<String, String> formatPermissions(
      User user, @Nullable User fileEntry) {
    return new LinkedHashMap<>(
        Map.of(PERMISSIONS_PREFIX + user.name(), formatChange(user, fileEntry)));
  }

  public static SequencedMap<String, String> formatRemoval(String name) {
    return new LinkedHashMap<>(Map.of(PASSWORD_PREFIX + name, formatChange(null, null)));
  }

  /** Returns false if {@code key} is not about a user. */
  boolean applyEntry(String key, String value) {
    boolean password = key.startsWith(PASSWORD_PREFIX);
    if (!password && !key.startsWith(PERMISSIONS_PREFIX)) {
      return false;
    }
    (password ? passwordsByUser : permissionsByUser)
        .put(key.substring(key.indexOf('/') + 1), JsonFiles.parse(value, Change.class));
    return true;
  }

  Map<String, User> mergeWith(Map<String, User> fileUsers) {
    Map<String, User> users = new HashMap<>(fileUsers);
    passwordsByUser.forEach(
        (name, change) -> {
          if (change.user() == null) {
            users.remove(name);
          } else if (change.fileEntryHash().equals(hashEntry(fileUsers.get(name)))) {
            users.put(name, change.user());
          }
        });
    permissionsByUser.forEach(
        (name, change) -> {
          User changed = change.user();
          if (changed != null && change.fileEntryHash().equals(hashEntry(fileUsers.get(name)))) {
            users.computeIfPresent(
                name,
                (_, user) -> User.create(name, user.passwordSha256(), changed.getPermissions()));
          }
        });
    return Map.copyOf(users);
  }

  private static String formatChange(@Nullable User user, @Nullable User fileEntry) {
    return JsonFiles.formatLine(new Change(hashEntry(fileEntry), user));
  }

  private static String hashEntry(@Nullable User entry) {
    return entry == null ? "absent" : Sha256.computeHex(JsonFiles.formatLine(entry));
  }
}
