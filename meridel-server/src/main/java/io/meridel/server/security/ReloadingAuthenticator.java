package io.meridel.server.security;

import io.meridel.server.net.ThrottledLog;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates against the users file and the replicated {@link UserChanges}. It reads the file
 * again, so that edits need no restart. While the file is unreadable or invalid, every user is
 * refused.
 */
public final class ReloadingAuthenticator implements Authenticator, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("security");
  static final long RELOAD_INTERVAL_SECONDS = 1;

  private final SecurityDirectory directory;
  private final ThrottledLog refusals = new ThrottledLog("security");
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer;

  /** Null while the file is unreadable or invalid. */
  private volatile @Nullable Map<String, UsersFile.User> usersByName;

  private final UserChanges changes = new UserChanges();
  private volatile Map<String, UsersFile.User> fileUsers;
  private volatile boolean lastReadFailed;

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer cancels the task.
  public ReloadingAuthenticator(SecurityDirectory directory) {
    this.directory = directory;
    fileUsers = readUsers();
    usersByName = fileUsers;
    timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("users").factory());
    timer.scheduleWithFixedDelay(
        this::reload, RELOAD_INTERVAL_SECONDS, RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public @Nullable Permissions authenticate(String name, String password) {
    Map<String, UsersFile.User> current = usersByName;
    if (current == null) {
      return null;
    }
    UsersFile.User user = current.get(name);
    if (user != null && user.hasPassword(password)) {
      return user.getPermissions();
    }
    // An unknown name is not logged, because it may be a password in the wrong field.
    refusals.logWarning(
        user == null
            ? "refused an absent or unknown user name"
            : "refused a wrong password for user " + name);
    return null;
  }

  @Override
  public boolean isAvailable() {
    return usersByName != null;
  }

  @Override
  public boolean isUserAbsent(String user) {
    Map<String, UsersFile.User> current = usersByName;
    return current != null && !current.containsKey(user);
  }

  @Override
  public Runnable addListener(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Applies an entry of the replicated configuration, if it is about a user. */
  public synchronized void applyEntry(String key, String value) {
    if (changes.applyEntry(key, value) && usersByName != null) {
      usersByName = changes.mergeWith(fileUsers);
      listeners.forEach(Runnable::run);
    }
  }

  /** Returns the current users, which are none while the file is invalid. */
  public Map<String, UsersFile.User> getUsers() {
    return Objects.requireNonNullElse(usersByName, Map.of());
  }

  public UsersFile.@Nullable User findFileEntry(String name) {
    return fileUsers.get(name);
  }

  @Override
  public void close() {
    timer.close();
  }

  /** One failed read has no effect, since a file is invalid in the middle of a copy. */
  void reload() {
    try {
      // The node's thread takes the lock too, so it is not held while the file is read.
      Map<String, UsersFile.User> loaded = readUsers();
      lastReadFailed = false;
      if (usersByName != null && loaded.equals(fileUsers)) {
        return;
      }
      setFileUsers(loaded);
      LOG.info("loaded {} users from {}", loaded.size(), directory.getUsersFile());
    } catch (RuntimeException e) {
      if (!lastReadFailed || usersByName == null) {
        lastReadFailed = true;
        return;
      }
      setFileUsers(null);
      LOG.error("refusing all users until the users file is valid: {}", e.getMessage());
    }
    listeners.forEach(Runnable::run);
  }

  private synchronized void setFileUsers(@Nullable Map<String, UsersFile.User> loaded) {
    fileUsers = Objects.requireNonNullElse(loaded, fileUsers);
    usersByName = loaded == null ? null : changes.mergeWith(loaded);
  }

  private Map<String, UsersFile.User> readUsers() {
    return UsersFile.read(directory).users().stream()
        .collect(Collectors.toUnmodifiableMap(UsersFile.User::name, user -> user));
  }
}
