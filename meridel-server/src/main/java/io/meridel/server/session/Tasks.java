package io.meridel.server.session;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes work between the node's thread and threads that stop before it. */
public final class Tasks {
  private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);

  private Tasks() {}

  /** Queues {@code task}, or drops it if {@code executor} has shut down with its connections. */
  public static void post(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("dropped a client task during shutdown", e);
    }
  }
}
