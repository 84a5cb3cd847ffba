package io.meridel.testing.process;

import io.meridel.devcluster.LocalCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The ways in which a test disables or degrades one server. */
enum ServerFault {
  KILL,
  PAUSE,
  STALLED_DISK,
  JITTER,
  SLOW_DISK,
  REPEATED_PAUSES;

  private static final Duration PAUSE_DURATION = Duration.ofMillis(700);

  /** Applies this fault to {@code server}, runs {@code duringFault}, and restores the server. */
  void applyDuring(
      ProcessCluster harness, LocalCluster cluster, String server, Runnable duringFault) {
    switch (this) {
      case KILL -> {
        cluster.killServers(server);
        duringFault.run();
        cluster.startServers(server);
      }
      case PAUSE -> {
        cluster.pauseServers(server);
        duringFault.run();
        cluster.resumeServers(server);
      }
      case STALLED_DISK, SLOW_DISK -> {
        harness.setSyncDelay(
            server, this == SLOW_DISK ? Duration.ofSeconds(2) : Duration.ofHours(1));
        duringFault.run();
        harness.setSyncDelay(server, Duration.ZERO);
      }
      case JITTER -> {
        cluster.changeNetwork(network -> network.setJitter(server, Duration.ofSeconds(3)));
        duringFault.run();
        cluster.changeNetwork(network -> network.setJitter(server, Duration.ZERO));
      }
      case REPEATED_PAUSES -> {
        CompletableFuture<Void> action = CompletableFuture.runAsync(duringFault);
        do {
          cluster.pauseServers(server);
          ProcessCluster.keepFaultFor(PAUSE_DURATION);
          cluster.resumeServers(server);
          ProcessCluster.keepFaultFor(PAUSE_DURATION.dividedBy(2));
        } while (!action.isDone());
        action.join();
      }
    }
  }
}
