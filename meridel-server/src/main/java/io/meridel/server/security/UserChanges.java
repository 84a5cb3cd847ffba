package io.meridel.server.security;

import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.UsersFile.User;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The users of the users file, with their replicated changes.
 *
 * <p>A user's password and permissions have separate keys, so that new permissions on one side of a
 * split do not undo a removal or a new password on the other. {@link FileEdits} can override a
 * change, but no removal.
 *
 * <p>Each generation of a name has its own keys, and only those of the highest generation apply.
 * The password and permissions keys of generation 0 have no suffix, as in 0.2.0.
 */
final class UserChanges {
  private static final String PASSWORD_PREFIX = "password/";
  private static final String PERMISSIONS_PREFIX = "permissions/";

  /** Its keys end with a generation, whose passwords they all override, whatever their versions. */
  private static final String REMOVAL_PREFIX = "removed/";

  private record Delivered(String name, UserChange change, long version) {
    long getGeneration() {
      return Objects.requireNonNullElse(change.generation(), 0L);
    }

    long getOwnerNumber() {
      return Objects.requireNonNullElse(change.ownerNumber(), getGeneration());
    }
  }

  /** One of the users that have had a name. See {@link UserChange}. */
  private record Identity(String name, long generation, long ownerNumber) {}

  private final FileEdits edits;
  private final Map<String, Delivered> deliveredByEntryKey = new HashMap<>();

  /** The changes of each user's present generation, by key without the generation. */
  private final Map<String, Delivered> changesByKey = new HashMap<>();

  private final Map<String, Long> highestOwnerNumberByName = new HashMap<>();

  private Map<String, User> fileUsers = Map.of();
  private long modifiedAtMillis;
  private boolean fileObserved;
  private @Nullable String keptAdministrator;

  UserChanges(FileEdits edits) {
    this.edits = edits;
  }

  /** Returns the entries that add or replace {@code user}. */
  SequencedMap<String, String> formatAddition(User user, long wallMillis) {
    String name = user.name();
    Identity identity = getIdentity(name);
    // A user that is merely unknown here may exist elsewhere, and keeps its subscriptions.
    if ((!mergeUsers().containsKey(name) || name.equals(keptAdministrator))
        && (isRemoved(name) || edits.isRemovedByEdit(PASSWORD_PREFIX + name))) {
      identity =
          new Identity(
              name, Math.max(identity.generation + 1, wallMillis), getHighestOwnerNumber(name) + 1);
    }
    SequencedMap<String, String> entries = formatPermissions(identity, user);
    entries.putAll(formatEntry(PASSWORD_PREFIX, identity, user, false));
    return entries;
  }

  SequencedMap<String, String> formatPermissions(User user) {
    return formatPermissions(getIdentity(user.name()), user);
  }

  private SequencedMap<String, String> formatPermissions(Identity identity, User user) {
    return formatEntry(PERMISSIONS_PREFIX, identity, user, !user.getPermissions().admin());
  }

  SequencedMap<String, String> formatRemoval(String name) {
    return formatEntry(REMOVAL_PREFIX, getIdentity(name), null, true);
  }

  /** Returns false if {@code entry} changes no user. */
  boolean applyEntry(ConfigEntry entry) {
    String key = entry.key();
    if (Stream.of(PASSWORD_PREFIX, PERMISSIONS_PREFIX, REMOVAL_PREFIX).anyMatch(key::startsWith)) {
      String name = parseName(key);
      Delivered delivered =
          new Delivered(name, JsonFiles.parse(entry.value(), UserChange.class), entry.version());
      deliveredByEntryKey.put(key, delivered);
      if (!key.startsWith(PERMISSIONS_PREFIX)) {
        highestOwnerNumberByName.merge(name, delivered.getOwnerNumber(), Math::max);
      }
      // An addition stores its permissions first, and they wait for its password.
      long generation =
          key.startsWith(PERMISSIONS_PREFIX)
              ? getGeneration(name)
              : Math.max(getGeneration(name), delivered.getGeneration());
      Delivered removal = findDelivered(REMOVAL_PREFIX, name, generation);
      setChange(
          PASSWORD_PREFIX + name,
          removal != null ? removal : findDelivered(PASSWORD_PREFIX, name, generation));
      setChange(PERMISSIONS_PREFIX + name, findDelivered(PERMISSIONS_PREFIX, name, generation));
      return true;
    }
    String announcedKey = edits.applyEntry(key, entry.value());
    if (announcedKey == null || !fileObserved) {
      return false;
    }
    boolean wasOverridden = isOverridden(announcedKey);
    observeKey(announcedKey);
    return isOverridden(announcedKey) != wasOverridden;
  }

  /** Follows each valid read of the file. The first call needs all changes so far. */
  void observeFile(Map<String, User> users, long fileModifiedAtMillis) {
    if (!fileObserved || !users.equals(fileUsers)) {
      fileObserved = true;
      fileUsers = users;
      modifiedAtMillis = fileModifiedAtMillis;
      Set<String> keys = new HashSet<>(edits.listKeys());
      keys.addAll(changesByKey.keySet());
      for (String name : users.keySet()) {
        keys.addAll(List.of(PASSWORD_PREFIX + name, PERMISSIONS_PREFIX + name));
      }
      keys.forEach(this::observeKey);
    }
    edits.completeRead();
  }

  /** Returns the {@link UserChange#ownerNumber} of the present user with {@code name}. */
  long getOwnerNumber(String name) {
    return getIdentity(name).ownerNumber;
  }

  /** Returns the highest number of any user with {@code name} whose addition is delivered. */
  long getHighestOwnerNumber(String name) {
    return highestOwnerNumberByName.getOrDefault(name, 0L);
  }

  private long getGeneration(String name) {
    return getIdentity(name).generation;
  }

  private Identity getIdentity(String name) {
    Delivered password = changesByKey.get(PASSWORD_PREFIX + name);
    return password == null
        ? new Identity(name, 0, 0)
        : new Identity(name, password.getGeneration(), password.getOwnerNumber());
  }

  /** Returns whether the log has the removal of the present generation of {@code name}. */
  boolean isRemoved(String name) {
    Delivered password = changesByKey.get(PASSWORD_PREFIX + name);
    return password != null && password.change.user() == null;
  }

  /** Returns the user whose removal or demotion the last {@link #mergeUsers} suspended, or null. */
  @Nullable String getKeptAdministrator() {
    return keptAdministrator;
  }

  Map<String, User> mergeUsers() {
    Map<String, User> users = new HashMap<>(fileUsers);
    changesByKey.forEach(
        (key, delivered) -> {
          User changed = delivered.change.user();
          if (!key.startsWith(PASSWORD_PREFIX)) {
            return;
          } else if (changed == null) {
            users.remove(delivered.name);
          } else if (!isOverridden(key)) {
            users.put(
                delivered.name, combine(changed, fileUsers.getOrDefault(delivered.name, changed)));
          }
        });
    changesByKey.forEach(
        (key, delivered) -> {
          User changed = delivered.change.user();
          if (key.startsWith(PERMISSIONS_PREFIX) && changed != null && !isOverridden(key)) {
            users.computeIfPresent(delivered.name, (_, user) -> combine(user, changed));
          }
        });
    keptAdministrator = null;
    if (users.values().stream().noneMatch(user -> user.getPermissions().admin())) {
      keepAdministrator(users);
    }
    return users;
  }

  /**
   * Concurrent changes can each rely on an administrator that another one removes or demotes, which
   * makes a cycle. The latest of them that takes a right to administer has no effect while no
   * administrator exists. A change that relied on a user who then left the file is not among them,
   * so an edit never revives anyone.
   */
  private void keepAdministrator(Map<String, User> users) {
    Map<String, Delivered> cycle =
        changesByKey.entrySet().stream()
            .filter(entry -> !entry.getValue().change.otherAdministrators().isEmpty())
            .filter(entry -> !isOverridden(entry.getKey()))
            .map(Map.Entry::getValue)
            .collect(
                Collectors.toMap(
                    Delivered::name,
                    delivered -> delivered,
                    (first, second) -> first.change.user() == null ? first : second));
    boolean reduced = true;
    while (reduced) {
      Set<String> names = Set.copyOf(cycle.keySet());
      reduced =
          cycle.values().removeIf(next -> !names.containsAll(next.change.otherAdministrators()));
    }
    cycle.values().stream()
        .filter(next -> next.change.administrator() != null && isOnCycle(next, cycle))
        .filter(next -> next.change.user() == null || users.containsKey(next.name))
        .max(Comparator.comparingLong(Delivered::version).thenComparing(Delivered::name))
        .ifPresent(
            latest -> {
              User administrator = Objects.requireNonNull(latest.change.administrator());
              users.merge(latest.name, administrator, UserChanges::combine);
              keptAdministrator = latest.name;
            });
  }

  /** Returns whether the changes that {@code start} relies on rely on its user in turn. */
  private static boolean isOnCycle(Delivered start, Map<String, Delivered> changesByName) {
    Set<String> reached = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(start.change.otherAdministrators());
    while (!pending.isEmpty()) {
      String name = pending.remove();
      if (reached.add(name)) {
        pending.addAll(
            Objects.requireNonNull(changesByName.get(name)).change.otherAdministrators());
      }
    }
    return reached.contains(start.name);
  }

  private @Nullable Delivered findDelivered(String prefix, String name, long generation) {
    return deliveredByEntryKey.get(formatEntryKey(prefix, name, generation));
  }

  private void setChange(String key, @Nullable Delivered change) {
    Delivered previous = change == null ? changesByKey.remove(key) : changesByKey.put(key, change);
    if (fileObserved && !Objects.equals(previous, change)) {
      edits.markRecent(key);
      observeKey(key);
    }
  }

  private boolean isOverridden(String key) {
    Delivered delivered = changesByKey.get(key);
    return delivered != null && edits.isOverridden(key, delivered.version);
  }

  private void observeKey(String key) {
    User entry = fileUsers.get(parseName(key));
    boolean password = key.startsWith(PASSWORD_PREFIX);
    String hash = password ? getPasswordHash(entry) : hashEntry(entry);
    Delivered delivered = changesByKey.get(key);
    FileEdits.Change change = null;
    if (delivered != null && delivered.change.user() != null) {
      UserChange value = delivered.change;
      change =
          new FileEdits.Change(
              delivered.getGeneration(),
              delivered.version,
              password || value.filePassword() == null
                  ? value.filePassword()
                  : value.fileEntryHash(),
              value.fileEntryHash().equals(hashEntry(entry)));
    }
    edits.observe(key, hash, modifiedAtMillis, change);
  }

  private SequencedMap<String, String> formatEntry(
      String prefix, Identity identity, @Nullable User user, boolean demotes) {
    String name = identity.name;
    Map<String, User> users = mergeUsers();
    Stream<User> others = demotes ? users.values().stream() : Stream.empty();
    UserChange change =
        new UserChange(
            hashEntry(fileUsers.get(name)),
            getPasswordHash(fileUsers.get(name)),
            user,
            identity.generation,
            identity.ownerNumber,
            demotes ? findAsAdministrator(users.get(name)) : null,
            others
                .filter(other -> other.getPermissions().admin() && !other.name().equals(name))
                .map(User::name)
                .toList());
    return new LinkedHashMap<>(
        Map.of(formatEntryKey(prefix, name, identity.generation), JsonFiles.formatLine(change)));
  }

  /** Returns {@code user} with the permissions that it last had as an administrator, or null. */
  private @Nullable User findAsAdministrator(@Nullable User user) {
    if (user == null || user.getPermissions().admin()) {
      return user;
    }
    Delivered demotion = changesByKey.get(PERMISSIONS_PREFIX + user.name());
    User administrator = demotion == null ? null : demotion.change.administrator();
    return administrator == null ? null : combine(user, administrator);
  }

  private static User combine(User withPassword, User withPermissions) {
    return User.create(
        withPassword.name(), withPassword.passwordSha256(), withPermissions.getPermissions());
  }

  private static String formatEntryKey(String prefix, String name, long generation) {
    return generation == 0 && !prefix.equals(REMOVAL_PREFIX)
        ? prefix + name
        : prefix + name + "/" + generation;
  }

  private static String parseName(String key) {
    return key.split("/", -1)[1];
  }

  private static String getPasswordHash(@Nullable User entry) {
    return entry == null ? FileEdits.ABSENT : entry.passwordSha256();
  }

  private static String hashEntry(@Nullable User entry) {
    return entry == null ? FileEdits.ABSENT : Sha256.computeHex(JsonFiles.formatLine(entry));
  }
}
