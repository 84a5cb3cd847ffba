package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.UsersFile.User;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UserChangesTest {
  private static final User IN_FILE = createUser("file", "track/#");
  private static final User CHANGED = createUser("log", "yard/#");
  private static final User EDITED = createUser("edited", "track/#");

  private final List<ConfigEntry> log = new ArrayList<>();
  private long nowMillis = 1000;

  static final class MemoryStorage implements FileEdits.Storage {
    final Map<String, String> localValues = new HashMap<>();
    final Map<String, String> announcements = new HashMap<>();

    @Override
    public void storeLocal(String key, String value) {
      localValues.put(key, value);
    }

    @Override
    public void announce(String key, String value) {
      announcements.put(key, value);
    }
  }

  /** One process of a server, which has delivered the log so far. */
  private final class Server {
    final MemoryStorage storage;
    final UserChanges changes;
    int deliveredCount;

    Server(String name, MemoryStorage storage, User... fileUsers) {
      this.storage = storage;
      FileEdits edits = new FileEdits(name, storage);
      changes = new UserChanges(edits);
      deliverLog();
      edits.restore(storage.localValues);
      editFile(fileUsers);
    }

    Server(String name, User... fileUsers) {
      this(name, new MemoryStorage(), fileUsers);
    }

    Map<String, User> editFile(User... users) {
      changes.observeFile(
          Stream.of(users).collect(Collectors.toMap(User::name, user -> user)), ++nowMillis);
      appendToLog(storage.announcements);
      storage.announcements.clear();
      return changes.mergeUsers();
    }

    Map<String, User> deliverLog() {
      while (deliveredCount < log.size()) {
        changes.applyEntry(log.get(deliveredCount++));
      }
      return changes.mergeUsers();
    }

    void addUser(User user) {
      applyChange(changes.formatAddition(user, nowMillis));
    }

    void applyChange(Map<String, String> entries) {
      appendToLog(entries);
      deliverLog();
    }
  }

  @Test
  void changeLapsesWhenTheUsersEntryInTheFileIsEdited() {
    Server server = new Server("a", IN_FILE);
    server.addUser(CHANGED);

    assertThat(server.editFile(IN_FILE)).containsEntry("crew", CHANGED);
    assertThat(server.editFile(EDITED)).containsEntry("crew", EDITED);
    assertThat(server.editFile()).isEmpty();
  }

  @Test
  void permissionsUndoNeitherANewPasswordNorARemoval() {
    Server server = new Server("a", IN_FILE);
    server.addUser(createUser("new", "track/#"));
    appendToLog(server.changes.formatPermissions(createUser("file", "yard/#")));
    assertThat(server.deliverLog()).containsEntry("crew", createUser("new", "yard/#"));
    assertThat(server.editFile(createUser("file", "depot/#")))
        .containsEntry("crew", createUser("new", "depot/#"));

    appendToLog(server.changes.formatRemoval("crew"));
    server.deliverLog();
    assertThat(server.editFile(createUser("stale", "#"))).isEmpty();
  }

  @Test
  void changeAppliesWhereTheFileWasEditedEarlier() {
    Server edited = new Server("b", IN_FILE);
    edited.editFile(EDITED);
    new Server("a", IN_FILE).addUser(CHANGED);

    assertThat(edited.deliverLog()).containsEntry("crew", CHANGED);
    assertThat(new Server("b", edited.storage, EDITED).deliverLog()).containsEntry("crew", CHANGED);
    assertThat(new Server("new", EDITED).deliverLog()).containsEntry("crew", CHANGED);
  }

  @Test
  void editOverridesAnEarlierChangeThatArrivesLater() {
    Server cutOff = new Server("b", IN_FILE);
    new Server("a", IN_FILE).addUser(CHANGED);
    cutOff.editFile();

    assertThat(cutOff.deliverLog()).isEmpty();
  }

  @Test
  void overriddenChangeReturnsAtNoServer() {
    Server server = new Server("a");
    server.addUser(CHANGED);
    Server stopped = new Server("stopped");
    server.editFile(EDITED);

    assertThat(server.editFile()).isEmpty();
    assertThat(new Server("a", server.storage).deliverLog()).as("restarted").isEmpty();
    assertThat(new Server("a").deliverLog()).as("wiped").isEmpty();
    assertThat(new Server("new").deliverLog()).as("new").isEmpty();
    assertThat(stopped.deliverLog()).as("stopped").isEmpty();
  }

  @Test
  void emptyDiskFollowsAnOverrideThatIsAnnouncedAfterItsStart() {
    Server restored = new Server("a", IN_FILE);
    Server unedited = new Server("b", EDITED);
    restored.addUser(CHANGED);
    Server empty = new Server("c", EDITED);

    restored.editFile(EDITED);

    assertThat(empty.deliverLog().get("crew").passwordSha256()).isEqualTo(EDITED.passwordSha256());
    assertThat(unedited.deliverLog()).containsEntry("crew", CHANGED);
  }

  @Test
  void emptyDiskFollowsAnOverrideOfAChangeThatArrivesAfterItsStart() {
    Server edited = new Server("a", IN_FILE);
    edited.addUser(CHANGED);
    edited.editFile(EDITED);
    List<ConfigEntry> otherSide = List.copyOf(log);
    log.clear();
    Server wiped = new Server("b", EDITED);

    log.addAll(otherSide);

    assertThat(wiped.deliverLog()).containsEntry("crew", EDITED);
    assertThat(new Server("b", wiped.storage, EDITED).deliverLog()).containsEntry("crew", EDITED);
  }

  @Test
  void changeOfTheEarlierFormatIsEvaluatedOnceByItsRule() {
    appendChangeOfEarlierFormat();
    appendToLog(Map.of("password/gone", "{\"fileEntryHash\":\"absent\"}"));
    User removed = User.create("gone", IN_FILE.passwordSha256(), Permissions.ALL);

    assertThat(new Server("a", IN_FILE, removed).deliverLog()).isEqualTo(Map.of("crew", CHANGED));
    Server edited = new Server("b", EDITED);
    assertThat(edited.deliverLog()).isEqualTo(Map.of("crew", EDITED));
    assertThat(edited.editFile(IN_FILE)).isEqualTo(Map.of("crew", IN_FILE));
  }

  @Test
  void onlyAnAdditionAfterARemovalChangesTheGeneration() {
    Server server = new Server("a", IN_FILE);
    server.addUser(CHANGED);
    assertThat(server.changes.getOwnerNumber("crew")).isZero();
    appendToLog(server.changes.formatRemoval("crew"));
    server.deliverLog();
    server.addUser(CHANGED);
    long generation = server.changes.getOwnerNumber("crew");
    server.addUser(EDITED);

    assertThat(new Server("b", IN_FILE).changes.getOwnerNumber("crew"))
        .isEqualTo(generation)
        .isNotZero();
  }

  @Test
  void passwordFromAServerThatLacksTheUserKeepsItsGeneration() {
    new Server("a", IN_FILE);
    Server lacking = new Server("b");
    lacking.addUser(CHANGED);
    assertThat(lacking.changes.getOwnerNumber("crew")).isZero();

    appendToLog(lacking.changes.formatRemoval("crew"));
    Server left = new Server("left");
    Server right = new Server("right");
    left.addUser(CHANGED);
    long generation = left.changes.getOwnerNumber("crew");
    right.addUser(EDITED);
    assertThat(right.changes.getOwnerNumber("crew"))
        .as("added on both sides")
        .isEqualTo(generation)
        .isNotZero();
  }

  @Test
  void additionAfterARemovalFromTheFileChangesTheGeneration() {
    Server server = new Server("a", IN_FILE);
    server.editFile();
    server.addUser(CHANGED);
    assertThat(server.changes.getOwnerNumber("crew")).isNotZero();
  }

  @Test
  void passwordOfTheEarlierFormatOutlastsAnEditOfPermissionsAndAWipe() {
    appendChangeOfEarlierFormat();
    User edited = createUser("file", "depot/#");
    Map<String, User> expected = Map.of("crew", createUser("log", "depot/#"));
    assertThat(new Server("a", IN_FILE).editFile(edited)).isEqualTo(expected);
    assertThat(new Server("a", edited).deliverLog()).as("wiped").isEqualTo(expected);
    assertThat(new Server("new", edited).deliverLog()).as("new").isEqualTo(expected);
  }

  @Test
  void otherPermissionsAtOneUpgradedServerReviveNoReplacedPassword() {
    appendChangeOfEarlierFormat();
    User edited = createUser("file", "depot/#");
    Server unedited = new Server("a", IN_FILE);
    Server differing = new Server("b", edited);

    assertThat(unedited.deliverLog()).containsEntry("crew", CHANGED);
    unedited.editFile(IN_FILE);
    User expected = createUser("log", "depot/#");
    assertThat(differing.deliverLog()).containsEntry("crew", expected);
    assertThat(new Server("b", differing.storage, edited).deliverLog())
        .as("restarted")
        .containsEntry("crew", expected);
    assertThat(new Server("b", edited).deliverLog()).as("wiped").containsEntry("crew", expected);
  }

  @Test
  void changeThatHadLapsedAtAllServersBeforeTheUpgradeDoesNotReturn() {
    appendChangeOfEarlierFormat();
    User edited = createUser("file", "depot/#");
    Server first = new Server("a", edited);
    Server second = new Server("b", edited);
    assertThat(first.deliverLog()).containsEntry("crew", edited);

    first.editFile(IN_FILE);
    second.editFile(IN_FILE);

    assertThat(new Server("a", IN_FILE).deliverLog()).as("wiped").containsEntry("crew", IN_FILE);
    assertThat(second.deliverLog()).containsEntry("crew", IN_FILE);
  }

  @Test
  void removalWinsOverAConcurrentPasswordWithALaterVersion() {
    Server left = new Server("a", IN_FILE);
    Server right = new Server("b", IN_FILE);
    appendToLog(left.changes.formatRemoval("crew"));
    right.addUser(CHANGED);

    assertThat(left.deliverLog()).isEmpty();
    Collections.reverse(log);
    assertThat(new Server("c", IN_FILE).deliverLog()).isEmpty();
  }

  @Test
  void addedUserIgnoresConcurrentPermissionsOfItsRemovedNamesake() {
    Server left = new Server("a", IN_FILE);
    Server right = new Server("b", IN_FILE);
    removeAndAddUser(left, CHANGED);
    appendToLog(right.changes.formatPermissions(createAdministrator("crew")));

    assertUsersInAnyOrder(Map.of("crew", CHANGED), left, right);
  }

  @Test
  void addedUserIgnoresAConcurrentPasswordOfItsRemovedNamesake() {
    Server left = new Server("a", IN_FILE);
    Server right = new Server("b", IN_FILE);
    removeAndAddUser(left, CHANGED);
    appendToLog(right.changes.formatAddition(createUser("namesake", "#"), nowMillis));

    assertUsersInAnyOrder(Map.of("crew", CHANGED), left, right);
    assertThat(right.changes.getOwnerNumber("crew")).isOne();
  }

  @Test
  void addedUserTakesItsOwnPermissionsAndRemoval() {
    appendChangeOfEarlierFormat();
    appendToLog(Map.of("password/crew", "{\"fileEntryHash\":\"absent\"}"));
    Server server = new Server("a", IN_FILE);
    server.addUser(createUser("new", "yard/#"));
    appendToLog(server.changes.formatPermissions(createUser("new", "depot/#")));
    assertUsersInAnyOrder(Map.of("crew", createUser("new", "depot/#")), server);

    appendToLog(server.changes.formatRemoval("crew"));
    assertUsersInAnyOrder(Map.of(), server);
  }

  @Test
  void editOverridesAnAdditionWithALowerVersionThanTheNamesakesPassword() {
    Server left = new Server("a", IN_FILE);
    Server right = new Server("b", IN_FILE);
    removeAndAddUser(left, CHANGED);
    List<ConfigEntry> leftEntries = List.copyOf(log);
    log.clear();
    right.addUser(createUser("namesake", "#"));
    log.addAll(leftEntries);
    assertThat(right.deliverLog()).containsEntry("crew", CHANGED);

    assertThat(right.editFile(EDITED)).containsEntry("crew", EDITED);
    assertThat(new Server("b", right.storage, EDITED).deliverLog())
        .as("restarted")
        .containsEntry("crew", EDITED);
    assertThat(new Server("b", EDITED).deliverLog()).as("wiped").containsEntry("crew", EDITED);
  }

  @Test
  void replacedEditDoesNotReturnWithAnEarlierAdditionOfANamesake() {
    Server left = new Server("a", IN_FILE);
    Server right = new Server("b", IN_FILE);
    removeAndAddUser(left, CHANGED);
    List<ConfigEntry> leftEntries = List.copyOf(log);
    log.clear();
    right.editFile(EDITED);
    right.addUser(createUser("namesake", "#"));
    log.addAll(leftEntries);

    assertThat(right.deliverLog()).containsEntry("crew", CHANGED);
  }

  @Test
  void keptAdministratorTakesANewPassword() {
    User[] users = {createAdministrator("first"), createAdministrator("second")};
    Server left = new Server("a", users);
    Server right = new Server("b", users);
    appendToLog(left.changes.formatRemoval("second"));
    appendToLog(right.changes.formatRemoval("first"));
    left.deliverLog();
    User replacement = User.create("first", Sha256.computeHex("new"), Permissions.ALL);

    left.addUser(replacement);

    assertThat(left.deliverLog())
        .isEqualTo(right.deliverLog())
        .isEqualTo(Map.of("first", replacement));
  }

  @Test
  void concurrentRemovalsKeepOneAdministrator() {
    User[] users = {createAdministrator("first"), createAdministrator("second")};
    Server left = new Server("a", users);
    Server right = new Server("b", users);
    appendToLog(left.changes.formatRemoval("second"));
    appendToLog(right.changes.formatRemoval("first"));

    assertThat(left.deliverLog())
        .isEqualTo(right.deliverLog())
        .isEqualTo(Map.of("first", users[0]));
  }

  @Test
  void editThatLeavesNoAdministratorRevivesNone() {
    User[] users = {createAdministrator("first"), createAdministrator("second")};
    Server server = new Server("a", users);
    appendToLog(server.changes.formatRemoval("second"));
    server.deliverLog();

    assertThat(server.editFile(users[1])).isEmpty();
  }

  @Test
  void removalOfAUserThatTheOtherSidePromotedKeepsOneAdministrator() {
    User first = createAdministrator("first");
    Server left = new Server("a", first, IN_FILE);
    Server right = new Server("b", first, IN_FILE);
    runInSplit(
        () -> {
          left.applyChange(left.changes.formatPermissions(createAdministrator("crew")));
          left.applyChange(left.changes.formatRemoval("first"));
        },
        () -> right.applyChange(right.changes.formatRemoval("crew")));

    assertThat(left.deliverLog()).isEqualTo(right.deliverLog()).isEqualTo(Map.of("first", first));
  }

  @Test
  void administratorIsKeptThroughFurtherChangesAndNoFormerOneReturns() {
    User first = createAdministrator("first");
    User[] users = {first, createAdministrator("former"), IN_FILE};
    Server left = new Server("a", users);
    left.applyChange(left.changes.formatPermissions(demote(users[1], "old/#")));
    Server right = new Server("b", users);
    runInSplit(
        () -> {
          left.applyChange(left.changes.formatPermissions(createAdministrator("crew")));
          left.applyChange(left.changes.formatPermissions(demote(first, "track/#")));
          left.applyChange(left.changes.formatRemoval("first"));
        },
        () -> {
          right.applyChange(right.changes.formatRemoval("crew"));
          right.applyChange(right.changes.formatPermissions(demote(users[1], "new/#")));
        });

    assertThat(left.deliverLog())
        .isEqualTo(right.deliverLog())
        .isEqualTo(Map.of("first", first, "former", demote(users[1], "new/#")));
  }

  @Test
  void additionOutlastsTheRemovalOfANamesakeThatTheOtherSideAdded() {
    Server left = new Server("a", IN_FILE);
    Server right = new Server("b", IN_FILE);
    runInSplit(
        () -> {
          removeAndAddUser(left, EDITED);
          left.applyChange(left.changes.formatRemoval("crew"));
        },
        () -> removeAndAddUser(right, CHANGED));

    assertUsersInAnyOrder(Map.of("crew", CHANGED), left, right);
    assertThat(left.changes.getOwnerNumber("crew")).isOne();
  }

  @Test
  void laterAdditionReplacesOneThatFollowsMoreRemovals() {
    Server left = new Server("a", IN_FILE);
    Server right = new Server("b", IN_FILE);
    runInSplit(
        () -> {
          removeAndAddUser(left, EDITED);
          removeAndAddUser(left, EDITED);
        },
        () -> removeAndAddUser(right, CHANGED));

    assertUsersInAnyOrder(Map.of("crew", CHANGED), left, right);
    assertThat(left.changes.getOwnerNumber("crew")).isOne();
    removeAndAddUser(right, EDITED);
    assertThat(right.changes.getOwnerNumber("crew")).as("no earlier user's number").isEqualTo(3);
  }

  /** Runs the changes of two sides in turn. The log then has both, and neither side the other's. */
  private void runInSplit(Runnable leftChanges, Runnable rightChanges) {
    int commonCount = log.size();
    leftChanges.run();
    List<ConfigEntry> leftEntries = List.copyOf(log.subList(commonCount, log.size()));
    log.subList(commonCount, log.size()).clear();
    rightChanges.run();
    List<ConfigEntry> rightEntries = List.copyOf(log.subList(commonCount, log.size()));
    log.addAll(leftEntries);
    // The left side continues after as many entries as it has delivered.
    log.addAll(rightEntries);
  }

  private static User demote(User user, String filter) {
    return User.create(
        user.name(), user.passwordSha256(), new Permissions(false, List.of(filter), List.of()));
  }

  private void removeAndAddUser(Server server, User user) {
    appendToLog(server.changes.formatRemoval(user.name()));
    server.deliverLog();
    server.addUser(user);
  }

  /**
   * Also checks new servers, which get only the highest version of each key, in both key orders.
   */
  private void assertUsersInAnyOrder(Map<String, User> expected, Server... servers) {
    for (Server server : servers) {
      assertThat(server.deliverLog()).isEqualTo(expected);
    }
    TreeMap<String, ConfigEntry> entriesByKey = new TreeMap<>();
    log.forEach(entry -> entriesByKey.put(entry.key(), entry));
    for (Map<String, ConfigEntry> entries : List.of(entriesByKey, entriesByKey.reversed())) {
      UserChanges changes = new UserChanges(new FileEdits("new", new MemoryStorage()));
      changes.observeFile(Map.of("crew", IN_FILE), 1);
      entries.values().forEach(changes::applyEntry);
      assertThat(changes.mergeUsers()).isEqualTo(expected);
    }
  }

  private void appendChangeOfEarlierFormat() {
    String value =
        "{\"fileEntryHash\":\"%s\",\"user\":%s}"
            .formatted(
                Sha256.computeHex(JsonFiles.formatLine(IN_FILE)), JsonFiles.formatLine(CHANGED));
    appendToLog(Map.of("password/crew", value, "permissions/crew", value));
  }

  private void appendToLog(Map<String, String> entries) {
    nowMillis++;
    entries.forEach((key, value) -> log.add(new ConfigEntry(key, value, nowMillis)));
  }

  private static User createAdministrator(String name) {
    return User.create(name, Sha256.computeHex(name), Permissions.ALL);
  }

  private static User createUser(String password, String filter) {
    return User.create(
        "crew", Sha256.computeHex(password), new Permissions(false, List.of(filter), List.of()));
  }
}
