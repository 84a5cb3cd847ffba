package io.meridel.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Reads and atomically replaces the JSON files that the local cluster's processes share. */
public final class StateFiles {
  public static final ObjectMapper MAPPER = new ObjectMapper();

  private StateFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    try {
      return MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }

  public static void write(Path file, Object value) {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.writeString(
          temporaryFile, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new CommandException("cannot write " + file + ": " + e, e);
    }
  }
}
