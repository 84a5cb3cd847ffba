package io.meridel.server.disk;

import io.meridel.storage.DiskException;
import java.io.IOException;
import java.nio.file.Path;

/** Blocking file work whose failure becomes a {@link DiskException} that names the file. */
interface FileOperation {
  void execute() throws IOException;

  static void run(String verb, Path path, FileOperation operation) {
    try {
      operation.execute();
    } catch (IOException e) {
      throw describeFailure(verb, path, e);
    }
  }

  static DiskException describeFailure(String verb, Path path, IOException cause) {
    return new DiskException("cannot " + verb + " " + path + ": " + cause, cause);
  }
}
