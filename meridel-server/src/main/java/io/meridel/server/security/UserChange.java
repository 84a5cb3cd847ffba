package io.meridel.server.security;

import io.meridel.server.security.UsersFile.User;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated value of a user's password or permissions.
 *
 * @param fileEntryHash the hash of the user's entry in the file of the server that made the change
 * @param filePassword the password's hash in that entry. It is null in a change of 0.2.0.
 * @param user supplies the password or the permissions. Null is a removal.
 * @param generation tells a user from removed ones of the same name. Null is 0.
 * @param administrator the user before the change, if that takes its right to administer
 * @param otherAdministrators the names of those who then seemed to remain
 */
public record UserChange(
    String fileEntryHash,
    @Nullable String filePassword,
    @Nullable User user,
    @Nullable Long generation,
    @Nullable User administrator,
    List<String> otherAdministrators) {
  /** JSON omits empty lists. */
  public UserChange {
    otherAdministrators = Objects.requireNonNullElse(otherAdministrators, List.of());
  }
}
