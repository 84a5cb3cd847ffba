package io.meridel.server.security;

import io.meridel.server.net.ThrottledLog;
import io.meridel.server.security.UsersFile.User;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.Map;
import java.util.SequencedMap;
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
 * again, so that edits need no restart. Every user is refused until {@link #start}, and while the
 * file is unreadable or invalid.
 */
public final class ReloadingAuthenticator implements Authenticator, AutoCloseable {
  public static final String CATCHING_UP_REASON =
      "the server started with an empty disk, and does not know its users until it has caught up";

  private static final Logger LOG = LoggerFactory.getLogger("security");
  static final long RELOAD_INTERVAL_SECONDS = 1;

  private final SecurityDirectory directory;
  private final ThrottledLog refusals = new ThrottledLog("security");
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer;
  private final FileEdits edits;
  private final UserChanges changes;

  /** Null while every user is refused. */
  private volatile @Nullable Map<String, User> usersByName;

  /** Null while the file is unreadable or invalid. */
  private @Nullable FileContent file;

  private volatile boolean started;
  private volatile boolean catchingUp;
  private volatile boolean lastReadFailed;

  private record FileContent(Map<String, User> users, long modifiedAtMillis) {}

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer cancels the task.
  public ReloadingAuthenticator(
      SecurityDirectory directory, String serverName, FileEdits.Storage storage) {
    this.directory = directory;
    edits = new FileEdits(serverName, storage);
    changes = new UserChanges(edits);
    file = readFile();
    timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("users").factory());
    timer.scheduleWithFixedDelay(
        this::reload, RELOAD_INTERVAL_SECONDS, RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  public boolean isStarted() {
    return started;
  }

  /** Notes that the log is recovered, and that {@link #start} waits for other servers. */
  public void markCatchingUp() {
    catchingUp = true;
  }

  /**
   * Admits users, once {@link #applyEntry} has had the cluster's changes.
   *
   * @param localValues what {@link FileEdits.Storage#storeLocal} got in earlier starts
   */
  public synchronized void start(Map<String, String> localValues) {
    edits.restore(localValues);
    started = true;
    if (file != null) {
      changes.observeFile(file.users, file.modifiedAtMillis);
      updateUsers();
    }
  }

  @Override
  public @Nullable Permissions authenticate(String name, String password) {
    Map<String, User> current = usersByName;
    if (current == null) {
      return null;
    }
    User user = current.get(name);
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
  public @Nullable Permissions findPermissions(String name, String passwordSha256) {
    User user = getUsers().get(name);
    return user != null && user.passwordSha256().equals(passwordSha256)
        ? user.getPermissions()
        : null;
  }

  @Override
  public @Nullable String findUnavailableReason() {
    if (usersByName != null) {
      return null;
    }
    return started
        ? "the server cannot read its users file"
        : catchingUp
            ? CATCHING_UP_REASON
            : "the server does not know its users until it has recovered its log";
  }

  @Override
  public synchronized String getOwner(String user) {
    long ownerNumber = changes.getOwnerNumber(user);
    return ownerNumber == 0 ? user : user + GENERATION_SEPARATOR + ownerNumber;
  }

  @Override
  public synchronized boolean isOwnerRemoved(String owner, boolean caughtUp) {
    Map<String, User> current = usersByName;
    String user = Authenticator.parseUser(owner);
    // A cluster that had no security accepted any name, but no generation.
    String suffix = owner.substring(user.length());
    long ownerNumber = suffix.matches(".[0-9]{1,18}") ? Long.parseLong(suffix.substring(1)) : 0;
    if (ownerNumber != changes.getOwnerNumber(user)) {
      return ownerNumber <= changes.getHighestOwnerNumber(user);
    }
    return current != null && !current.containsKey(user) && (caughtUp || changes.isRemoved(user));
  }

  @Override
  public Runnable addListener(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Applies an entry of the replicated configuration, if it is about a user. */
  public synchronized void applyEntry(ConfigEntry entry) {
    if (changes.applyEntry(entry) && usersByName != null) {
      updateUsers();
    }
  }

  /** Returns the current users, which are none while every user is refused. */
  public Map<String, User> getUsers() {
    Map<String, User> current = usersByName;
    return current == null ? Map.of() : current;
  }

  /** Returns the replicated entries that add or replace {@code user}. */
  public synchronized SequencedMap<String, String> formatAddition(User user) {
    return changes.formatAddition(user, System.currentTimeMillis());
  }

  public synchronized SequencedMap<String, String> formatPermissions(User user) {
    return changes.formatPermissions(user);
  }

  public synchronized SequencedMap<String, String> formatRemoval(String name) {
    return changes.formatRemoval(name);
  }

  @Override
  public void close() {
    timer.close();
  }

  /** One failed read has no effect, since a file is invalid in the middle of a copy. */
  void reload() {
    try {
      // The node's thread takes the lock too, so it is not held while the file is read.
      FileContent loaded = readFile();
      lastReadFailed = false;
      setFile(loaded);
    } catch (RuntimeException e) {
      if (lastReadFailed) {
        refuseAll(e);
      }
      lastReadFailed = true;
    }
  }

  private synchronized void setFile(FileContent loaded) {
    boolean changed = file == null || !loaded.users.equals(file.users);
    file = loaded;
    if (started) {
      changes.observeFile(loaded.users, loaded.modifiedAtMillis);
    }
    if (started && changed) {
      updateUsers();
      LOG.info("loaded {} users from {}", loaded.users.size(), directory.getUsersFile());
    }
  }

  private synchronized void refuseAll(RuntimeException cause) {
    if (file != null) {
      file = null;
      usersByName = null;
      LOG.error("refusing all users until the users file is valid: {}", cause.getMessage());
      listeners.forEach(Runnable::run);
    }
  }

  private void updateUsers() {
    usersByName = Map.copyOf(changes.mergeUsers());
    if (changes.getKeptAdministrator() != null) {
      LOG.warn(
          "concurrent changes have removed all administrators, so user {} remains one until another exists",
          changes.getKeptAdministrator());
    }
    listeners.forEach(Runnable::run);
  }

  private FileContent readFile() {
    return new FileContent(
        UsersFile.read(directory).users().stream()
            .collect(Collectors.toUnmodifiableMap(User::name, user -> user)),
        Math.min(directory.getUsersFile().toFile().lastModified(), System.currentTimeMillis()));
  }
}
