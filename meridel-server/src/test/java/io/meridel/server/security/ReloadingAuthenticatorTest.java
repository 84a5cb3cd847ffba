package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingAuthenticatorTest {
  @Test
  void followsTheUsersFileAndIgnoresAPartialCopy(@TempDir Path root) throws Exception {
    SecurityDirectory directory = new SecurityDirectory(root);
    CertificateAuthority.create(directory, "rail");
    Credentials first = new UsersFile(List.of()).saveWith(directory, "first", Permissions.ALL);
    try (ReloadingAuthenticator authenticator = new ReloadingAuthenticator(directory)) {
      Files.writeString(directory.getUsersFile(), "{\"users\": [");
      authenticator.reload();
      assertThat(authenticator.authenticate("first", first.password())).isEqualTo(Permissions.ALL);
      Credentials second = new UsersFile(List.of()).saveWith(directory, "second", Permissions.ALL);
      authenticator.reload();
      assertThat(authenticator.authenticate("first", first.password())).isNull();
      assertThat(authenticator.authenticate("second", second.password()))
          .isEqualTo(Permissions.ALL);
    }
  }
}
