package io.meridel.server.security;

import io.meridel.server.net.ThrottledLog;
import java.util.Map;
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
 * Authenticates against the users file, which it reads again so that changes need no restart. While
 * the file is unreadable or invalid, every user is refused.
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

  private boolean lastReadFailed;

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer cancels the task.
  public ReloadingAuthenticator(SecurityDirectory directory) {
    this.directory = directory;
    usersByName = readUsers();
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

  @Override
  public void close() {
    timer.close();
  }

  /** One failed read has no effect, since a file is invalid in the middle of a copy. */
  synchronized void reload() {
    try {
      Map<String, UsersFile.User> loaded = readUsers();
      lastReadFailed = false;
      if (loaded.equals(usersByName)) {
        return;
      }
      usersByName = loaded;
      LOG.info("loaded {} users from {}", loaded.size(), directory.getUsersFile());
    } catch (RuntimeException e) {
      if (!lastReadFailed || usersByName == null) {
        lastReadFailed = true;
        return;
      }
      usersByName = null;
      LOG.error("refusing all users until the users file is valid: {}", e.getMessage());
    }
    listeners.forEach(Runnable::run);
  }

  private Map<String, UsersFile.User> readUsers() {
    return UsersFile.read(directory).users().stream()
        .collect(Collectors.toUnmodifiableMap(UsersFile.User::name, user -> user));
  }
}
