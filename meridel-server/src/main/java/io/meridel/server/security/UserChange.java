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
 * @param generation tells a user from others of the same name, and orders them by the time of their
 *     addition. Null is 0.
 * @param ownerNumber selects the user's sessions and subscriptions. It counts the additions, so
 *     that the same addition on both sides of a split keeps those of both. Null is {@code
 *     generation}.
 * @param administrator the user with its last right to administer, if it lacks that after the
 *     change
 * @param otherAdministrators the names of those who seemed to remain, if the user is then none
 */
public record UserChange(
    String fileEntryHash,
    @Nullable String filePassword,
    @Nullable User user,
    @Nullable Long generation,
    @Nullable Long ownerNumber,
    @Nullable User administrator,
    List<String> otherAdministrators) {
  /** JSON omits empty lists. */
  public UserChange {
    otherAdministrators = Objects.requireNonNullElse(otherAdministrators, List.of());
  }
}
