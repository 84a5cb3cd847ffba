package io.meridel.testing.process;

import io.meridel.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Power failures of server processes: a kill, and the loss of what {@code src/test/c/power_loss.c}
 * has not recorded as synced.
 */
final class PowerSupply {
  private static final int SECTOR_BYTES = 512;

  private final Path directory;
  private long lostSectorCount;

  /** {@code directory} is empty, and on the file system of the data directories. */
  PowerSupply(Path directory) throws IOException {
    this.directory = directory;
    Commands.compilePreloadLibrary(directory, "power_loss");
  }

  Map<String, String> getEnvironment() {
    return Map.of(
        "LD_PRELOAD", directory.resolve("power_loss.so").toString(),
        "POWER_LOSS_DIRECTORY", directory.toString());
  }

  long getLostSectorCount() {
    return lostSectorCount;
  }

  /**
   * Kills the servers. Each then loses all of its unsynced sectors or a random half, and has the
   * directory entries of either its last sync or the kill.
   */
  void cutPower(LocalCluster cluster, String names, RandomGenerator random) throws IOException {
    cluster.killServers(names);
    for (String server : cluster.getTopology().resolveServers(names)) {
      revertDirectory(Path.of(cluster.describeServer(server).dataDir()), random);
    }
  }

  private void revertDirectory(Path dataDirectory, RandomGenerator random) throws IOException {
    Path listing = resolveState(readInode(dataDirectory), "synced");
    if (random.nextBoolean()) {
      for (Path file : listFiles(dataDirectory)) {
        Files.delete(file);
      }
      for (String line : Files.readAllLines(listing)) {
        String[] fields = line.split(" ", 2);
        Files.createLink(dataDirectory.resolve(fields[1]), resolveState(fields[0], "link"));
      }
    }
    boolean keepsSectors = random.nextBoolean();
    Map<String, String> linesByName = new TreeMap<>();
    for (Path file : listFiles(dataDirectory)) {
      String inode = readInode(file);
      revertFile(file, resolveState(inode, "synced"), keepsSectors, random);
      if (Files.notExists(resolveState(inode, "link"))) {
        Files.createLink(resolveState(inode, "link"), file);
      }
      linesByName.put(file.toString(), inode + " " + file.getFileName());
    }
    Files.write(listing, linesByName.values());
  }

  private void revertFile(Path file, Path syncedCopy, boolean keepsSectors, RandomGenerator random)
      throws IOException {
    byte[] written = Files.readAllBytes(file);
    byte[] synced = Files.exists(syncedCopy) ? Files.readAllBytes(syncedCopy) : new byte[0];
    byte[] result = Arrays.copyOf(synced, written.length);
    for (int start = 0; start < written.length; start += SECTOR_BYTES) {
      int end = Math.min(start + SECTOR_BYTES, written.length);
      if (keepsSectors && random.nextBoolean()) {
        System.arraycopy(written, start, result, start, end - start);
      } else if (!Arrays.equals(written, start, end, result, start, end)) {
        lostSectorCount++;
      }
    }
    Files.write(file, keepsSectors ? result : synced);
    Files.write(syncedCopy, keepsSectors ? result : synced);
  }

  private Path resolveState(String inode, String suffix) {
    return directory.resolve(inode + "." + suffix);
  }

  private static String readInode(Path path) throws IOException {
    return Files.getAttribute(path, "unix:ino").toString();
  }

  private static List<Path> listFiles(Path dataDirectory) throws IOException {
    try (Stream<Path> entries = Files.list(dataDirectory)) {
      return entries.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
