package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import io.meridel.server.net.ThrottledLog;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates against the users file, which it reads again so that changes need no restart. */
public final class ReloadingAuthenticator implements Authenticator, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("security");
  private static final long RELOAD_INTERVAL_SECONDS = 2;

  private final SecurityDirectory directory;
  private final ThrottledLog refusals = new ThrottledLog("security");
  private final ScheduledExecutorService timer;
  private volatile UsersFile users;
  private String lastError = "";

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer cancels the task.
  public ReloadingAuthenticator(SecurityDirectory directory) {
    this.directory = directory;
    users = UsersFile.read(directory);
    timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("users").factory());
    timer.scheduleWithFixedDelay(
        this::reload, RELOAD_INTERVAL_SECONDS, RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public @Nullable Permissions authenticate(String user, String password) {
    UsersFile current = users;
    Permissions permissions = current.authenticate(user, password);
    if (permissions == null) {
      // An unknown name is not logged, because it may be a password in the wrong field.
      refusals.logWarning(
          current.findUser(user) == null
              ? "refused an absent or unknown user name"
              : "refused a wrong password for user " + user);
    }
    return permissions;
  }

  @Override
  public void close() {
    timer.close();
  }

  /** Keeps the previous users if the file is invalid, as it is in the middle of a copy. */
  synchronized void reload() {
    try {
      UsersFile loaded = UsersFile.read(directory);
      if (!loaded.equals(users)) {
        users = loaded;
        LOG.info("loaded {} users from {}", loaded.users().size(), directory.getUsersFile());
      }
      lastError = "";
    } catch (ConfigException e) {
      if (!lastError.equals(e.getMessage())) {
        lastError = String.valueOf(e.getMessage());
        LOG.warn("keeping the previous users: {}", lastError);
      }
    }
  }
}
