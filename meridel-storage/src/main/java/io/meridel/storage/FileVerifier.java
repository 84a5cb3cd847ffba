package io.meridel.storage;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One pass over the files of an open log other than its segments and their indexes. */
final class FileVerifier {
  /**
   * The check of one file.
   *
   * @param read runs on a disk thread, and throws a {@link DiskException} on damage
   * @param isInUse is false once the file may have been deleted
   */
  record Check(Runnable read, BooleanSupplier isInUse) {}

  private final LogParts parts;
  private final Consumer<String> callback;
  private final ArrayDeque<Check> checks = new ArrayDeque<>();

  FileVerifier(LogParts parts, List<SpillFiles> fileSets, Consumer<String> callback) {
    this.parts = parts;
    this.callback = callback;
    for (Manifest.Run run : listRuns()) {
      checks.add(
          new Check(() -> verifyRun(parts.getBlocks(), run), () -> listRuns().contains(run)));
    }
    fileSets.forEach(files -> checks.addAll(files.listChecks()));
  }

  static void verifyRun(BlockFiles blocks, Manifest.Run run) {
    switch (run.table()) {
      case MARKS -> MarkRun.load(blocks, run);
      case STREAMS -> new StreamRun(blocks, run).verifyBlocks(Long.MAX_VALUE);
    }
  }

  void start() {
    parts.states().repairFiles(this::verifyNextFile);
  }

  private void verifyNextFile() {
    Check check = checks.poll();
    if (check == null) {
      callback.accept("");
      return;
    }
    parts
        .disk()
        .submit(
            Disk.Queue.BULK,
            () -> findDamage(check),
            damage -> {
              if (damage.isEmpty() || !check.isInUse().getAsBoolean()) {
                verifyNextFile();
              } else {
                callback.accept(damage);
              }
            });
  }

  private List<Manifest.Run> listRuns() {
    return parts.manifests().get().checkpoints().stream()
        .flatMap(checkpoint -> checkpoint.runs().stream())
        .distinct()
        .toList();
  }

  private static String findDamage(Check check) {
    try {
      check.read().run();
      return "";
    } catch (DiskException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
