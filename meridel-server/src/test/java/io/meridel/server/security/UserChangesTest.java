package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.security.UsersFile.User;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UserChangesTest {
  private static final User IN_FILE = createUser("file", "track/#");

  private final UserChanges changes = new UserChanges();

  @Test
  void changeLapsesWhenTheUsersEntryInTheFileIsEdited() {
    User changed = createUser("log", "yard/#");
    UserChanges.formatAddition(changed, IN_FILE).forEach(changes::applyEntry);
    User edited = createUser("edited", "track/#");

    assertThat(changes.mergeWith(Map.of("crew", IN_FILE))).containsEntry("crew", changed);
    assertThat(changes.mergeWith(Map.of("crew", edited))).containsEntry("crew", edited);
    assertThat(changes.mergeWith(Map.of())).isEmpty();
  }

  @Test
  void permissionsUndoNeitherANewPasswordNorARemoval() {
    UserChanges.formatAddition(createUser("new", "track/#"), IN_FILE).forEach(changes::applyEntry);
    UserChanges.formatPermissions(createUser("file", "yard/#"), IN_FILE)
        .forEach(changes::applyEntry);
    assertThat(changes.mergeWith(Map.of("crew", IN_FILE)))
        .containsEntry("crew", createUser("new", "yard/#"));

    UserChanges.formatRemoval("crew").forEach(changes::applyEntry);
    assertThat(changes.mergeWith(Map.of("crew", createUser("stale", "#")))).isEmpty();
  }

  private static User createUser(String password, String filter) {
    return User.create(
        "crew", Sha256.computeHex(password), new Permissions(false, List.of(filter), List.of()));
  }
}
