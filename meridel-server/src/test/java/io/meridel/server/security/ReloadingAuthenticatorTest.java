package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingAuthenticatorTest {
  @Test
  void followsTheUsersFileAndRefusesAllWhileItStaysInvalid(@TempDir Path root) throws Exception {
    SecurityDirectory directory = new SecurityDirectory(root);
    CertificateAuthority.create(directory, "rail");
    Credentials first = new UsersFile(List.of()).saveWith(directory, "first", Permissions.ALL);
    try (ReloadingAuthenticator authenticator = new ReloadingAuthenticator(directory)) {
      // The lock excludes the timer's reloads.
      synchronized (authenticator) {
        AtomicInteger changeCount = new AtomicInteger();
        authenticator.addListener(changeCount::incrementAndGet);
        Files.writeString(directory.getUsersFile(), "{\"users\": [");
        authenticator.reload();
        assertThat(authenticator.authenticate("first", first.password()))
            .isEqualTo(Permissions.ALL);
        assertThat(changeCount).hasValue(0);

        authenticator.reload();
        assertThat(authenticator.authenticate("first", first.password())).isNull();
        assertThat(authenticator.isAvailable()).isFalse();
        assertThat(authenticator.isUserAbsent("first")).isFalse();
        assertThat(changeCount).hasValue(1);

        Credentials second =
            new UsersFile(List.of()).saveWith(directory, "second", Permissions.ALL);
        authenticator.reload();
        assertThat(authenticator.authenticate("first", first.password())).isNull();
        assertThat(authenticator.isUserAbsent("first")).isTrue();
        assertThat(authenticator.authenticate("second", second.password()))
            .isEqualTo(Permissions.ALL);
        assertThat(changeCount).hasValue(2);
      }
    }
  }
}
