package io.meridel.server.security;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.meridel.server.config.ByteSize;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ConfigException;
import io.meridel.server.config.JsonFiles;
import io.meridel.wire.message.SubjectFilter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The users of a cluster, by name. */
public record UsersFile(@JsonInclude(JsonInclude.Include.ALWAYS) List<User> users)
    implements Authenticator {
  public UsersFile {
    JsonFiles.requireKey("users", users);
    Set<String> names = new HashSet<>();
    for (User user : users) {
      if (!names.add(user.name())) {
        throw new ConfigException("user " + user.name() + " is listed twice");
      }
    }
  }

  /**
   * One user.
   *
   * @param passwordSha256 the hash of a generated password of 192 random bits. A slow hash would
   *     add nothing against guessing, and would let a wave of reconnects exhaust the CPU.
   */
  public record User(
      String name,
      String passwordSha256,
      @Nullable Boolean admin,
      List<String> publish,
      List<String> subscribe,
      @Nullable Boolean durable,
      @Nullable ByteSize durableLimit) {
    public User {
      ClusterConfig.requireName("name", name);
      if (passwordSha256 == null || !Sha256.isHash(passwordSha256)) {
        throw new ConfigException(
            "passwordSha256 of user " + name + " must be 64 lowercase hexadecimal digits");
      }
      publish = Objects.requireNonNullElse(publish, List.of());
      subscribe = Objects.requireNonNullElse(subscribe, List.of());
      publish.forEach(SubjectFilter::parse);
      subscribe.forEach(SubjectFilter::parse);
    }

    public static User create(Credentials credentials, Permissions permissions) {
      return create(credentials.user(), Sha256.computeHex(credentials.password()), permissions);
    }

    public static User create(String name, String passwordSha256, Permissions permissions) {
      return new User(
          name,
          passwordSha256,
          permissions.admin(),
          permissions.publish(),
          permissions.subscribe(),
          permissions.durable(),
          permissions.durableLimitBytes() == 0
              ? null
              : new ByteSize(permissions.durableLimitBytes()));
    }

    public boolean hasPassword(String password) {
      return MessageDigest.isEqual(
          Sha256.computeHex(password).getBytes(StandardCharsets.US_ASCII),
          passwordSha256.getBytes(StandardCharsets.US_ASCII));
    }

    @JsonIgnore
    public Permissions getPermissions() {
      return new Permissions(Boolean.TRUE.equals(admin), publish, subscribe)
          .withDurable(durable, durableLimit);
    }
  }

  public static UsersFile read(SecurityDirectory directory) {
    return JsonFiles.read(directory.getUsersFile(), UsersFile.class);
  }

  /** Adds or replaces a user with a new password, and writes the users and credentials files. */
  public Credentials saveWith(SecurityDirectory directory, String name, Permissions permissions)
      throws IOException {
    Credentials credentials =
        Credentials.generate(name, Files.readString(directory.getCaCertificate()));
    User user = User.create(credentials, permissions);
    credentials.write(directory.getCredentialsFile(name));
    save(directory, Stream.concat(streamOthers(name), Stream.of(user)));
    return credentials;
  }

  /** Removes a user from the users file, and deletes the credentials file. */
  public void saveWithout(SecurityDirectory directory, String name) throws IOException {
    if (findUser(name) == null) {
      throw new ConfigException(directory.getUsersFile() + " has no user \"" + name + "\"");
    }
    save(directory, streamOthers(name));
    Files.deleteIfExists(directory.getCredentialsFile(name));
  }

  public @Nullable User findUser(String name) {
    return users.stream().filter(user -> user.name().equals(name)).findAny().orElse(null);
  }

  @Override
  public @Nullable Permissions authenticate(String name, String password) {
    User user = findUser(name);
    return user != null && user.hasPassword(password) ? user.getPermissions() : null;
  }

  private Stream<User> streamOthers(String name) {
    return users.stream().filter(user -> !user.name().equals(name));
  }

  private static void save(SecurityDirectory directory, Stream<User> users) throws IOException {
    SecretFiles.write(directory.getUsersFile(), JsonFiles.format(new UsersFile(users.toList())));
  }
}
