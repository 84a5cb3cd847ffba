package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.server.config.JsonFiles;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingAuthenticatorTest {
  @Test
  void followsTheUsersFileAndRefusesAllWhileItStaysInvalid(@TempDir Path root) throws Exception {
    SecurityDirectory directory = new SecurityDirectory(root);
    CertificateAuthority.create(directory, "rail");
    Credentials first = new UsersFile(List.of()).saveWith(directory, "first", Permissions.ALL);
    try (ReloadingAuthenticator authenticator =
        new ReloadingAuthenticator(directory, "a", new UserChangesTest.MemoryStorage())) {
      // The lock excludes the timer's reloads.
      synchronized (authenticator) {
        assertThat(authenticator.authenticate("first", first.password())).isNull();
        assertThat(authenticator.findUnavailableReason()).contains("recovered its log");
        assertThat(authenticator.isOwnerRemoved("other", true)).isFalse();
        authenticator.start(Map.of());

        AtomicInteger changeCount = new AtomicInteger();
        authenticator.addListener(changeCount::incrementAndGet);
        Files.writeString(directory.getUsersFile(), "{\"users\": [");
        authenticator.reload();
        assertThat(authenticator.authenticate("first", first.password()))
            .isEqualTo(Permissions.ALL);
        assertThat(changeCount).hasValue(0);

        authenticator.reload();
        assertThat(authenticator.authenticate("first", first.password())).isNull();
        assertThat(authenticator.findUnavailableReason()).contains("users file");
        assertThat(authenticator.isOwnerRemoved("first", true)).isFalse();
        assertThat(changeCount).hasValue(1);

        Credentials second =
            new UsersFile(List.of()).saveWith(directory, "second", Permissions.ALL);
        authenticator.reload();
        assertThat(authenticator.authenticate("first", first.password())).isNull();
        assertThat(authenticator.isOwnerRemoved("first", true)).isTrue();
        assertThat(authenticator.authenticate("second", second.password()))
            .isEqualTo(Permissions.ALL);
        assertThat(changeCount).hasValue(2);
      }
    }
  }

  @Test
  void fileWithoutAListOfUsersIsInvalid(@TempDir Path root) throws Exception {
    SecurityDirectory directory = new SecurityDirectory(root);
    for (String text : List.of("{}", "{\"users\": null}")) {
      Files.writeString(directory.getUsersFile(), text);
      assertThatThrownBy(() -> UsersFile.read(directory)).hasMessageContaining("\"users\"");
    }
    Files.writeString(directory.getUsersFile(), JsonFiles.format(new UsersFile(List.of())));
    assertThat(UsersFile.read(directory).users()).isEmpty();
  }

  @Test
  void ownerIsRemovedOnlyOnEvidence(@TempDir Path root) throws Exception {
    SecurityDirectory directory = new SecurityDirectory(root);
    Files.writeString(directory.getUsersFile(), "{\"users\": []}");
    UsersFile.User user = UsersFile.User.create("bob", Sha256.computeHex(""), Permissions.ALL);
    try (ReloadingAuthenticator users =
        new ReloadingAuthenticator(directory, "a", new UserChangesTest.MemoryStorage())) {
      users.start(Map.of());
      assertThat(users.isOwnerRemoved("bob", false)).as("absent while catching up").isFalse();
      assertThat(users.isOwnerRemoved("bob#7", true)).as("added, and not yet known").isFalse();

      applyEntries(users, users.formatAddition(user), 1);
      String first = users.getOwner("bob");
      applyEntries(users, users.formatRemoval("bob"), 2);
      assertThat(users.isOwnerRemoved(first, false)).isTrue();
      applyEntries(users, users.formatAddition(user), 3);
      assertThat(users.isOwnerRemoved(first, false)).as("a removed namesake").isTrue();
      assertThat(users.isOwnerRemoved(users.getOwner("bob"), true)).isFalse();
    }
  }

  private static void applyEntries(
      ReloadingAuthenticator users, Map<String, String> entries, long version) {
    entries.forEach((key, value) -> users.applyEntry(new ConfigEntry(key, value, version)));
  }
}
