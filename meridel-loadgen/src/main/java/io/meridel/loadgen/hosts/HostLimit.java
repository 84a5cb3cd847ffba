package io.meridel.loadgen.hosts;

/** What one host sent, received and synced at the same time, in bytes a second. */
record HostLimit(String host, long sentPerSecond, long receivedPerSecond, long syncedPerSecond) {
  static final String FILE_SUFFIX = ".limit.json";

  /** A slow neighbour lowers one direction only, so the faster direction counts. */
  long computeBytesPerSecond() {
    return Math.min(Math.max(sentPerSecond, receivedPerSecond), syncedPerSecond);
  }
}
