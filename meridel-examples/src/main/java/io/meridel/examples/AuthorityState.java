package io.meridel.examples;

import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageId;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;

/**
 * The active holds together with the cursor of the last message that they reflect. Both are in one
 * file that is replaced atomically, so after a crash no message is applied twice or skipped. With a
 * database, store the cursor in the transaction that changes the data.
 */
public final class AuthorityState {
  private static final String CURSOR_KEY = "cursor";
  private static final String APPLIED_COUNT_KEY = "appliedCount";

  private final Path file;

  /**
   * Besides the keys above, maps {@code hold/TRACK/TRAIN/MESSAGE_ID} to the hold's token. A train
   * has several after concurrent renewals.
   */
  private final Properties entries = new Properties();

  private AuthorityState(Path file) {
    this.file = file.toAbsolutePath();
  }

  /** Returns the committed state, which is empty if {@code file} does not exist. */
  public static AuthorityState read(Path file) {
    AuthorityState state = new AuthorityState(file);
    try (InputStream input = Files.newInputStream(file)) {
      state.entries.load(input);
      return state;
    } catch (NoSuchFileException firstStart) {
      return state;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Optional<Token> getCursor() {
    return Optional.ofNullable(entries.getProperty(CURSOR_KEY)).map(Token::parse);
  }

  public long getAppliedCount() {
    return Long.parseLong(entries.getProperty(APPLIED_COUNT_KEY, "0"));
  }

  /** Returns the token of each train's hold on {@code track}. */
  public Map<String, Token> getHolds(String track) {
    String prefix = "hold/" + track + "/";
    Map<String, Token> tokenByTrain = new TreeMap<>();
    for (String key : entries.stringPropertyNames()) {
      if (key.startsWith(prefix)) {
        tokenByTrain.put(key.split("/", -1)[2], Token.parse(entries.getProperty(key)));
      }
    }
    return tokenByTrain;
  }

  void addHold(String track, String train, MessageId id, Token token) {
    entries.setProperty(formatHoldKey(track, train) + id, token.toString());
  }

  /**
   * Removes the train's holds on {@code track}, except those with {@code keptIds}, and returns
   * their tokens.
   */
  List<Token> removeHolds(String track, String train, Set<String> keptIds) {
    String prefix = formatHoldKey(track, train);
    List<Token> removed = new ArrayList<>();
    for (String key : entries.stringPropertyNames()) {
      if ((key + "/").startsWith(prefix) && !keptIds.contains(key.replace(prefix, ""))) {
        removed.add(Token.parse(entries.getProperty(key)));
        entries.remove(key);
      }
    }
    return removed;
  }

  void clearHolds() {
    entries.keySet().removeIf(key -> key.toString().startsWith("hold/"));
  }

  void clearCursor() {
    entries.remove(CURSOR_KEY);
  }

  void advanceCursor(Token cursor) {
    entries.setProperty(CURSOR_KEY, cursor.toString());
  }

  void countAppliedMessage() {
    entries.setProperty(APPLIED_COUNT_KEY, String.valueOf(getAppliedCount() + 1));
  }

  /**
   * Syncs the new file before the rename. If a power failure undoes the rename, the previous state
   * and its cursor are still consistent.
   */
  void commit() {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
      entries.store(output, null);
      output.getFD().sync();
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatHoldKey(String track, String train) {
    return "hold/" + track + "/" + train + "/";
  }
}
