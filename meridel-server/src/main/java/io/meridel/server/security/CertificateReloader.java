package io.meridel.server.security;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls a server's certificate files, so that a renewal needs no restart. */
public final class CertificateReloader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("security");

  private final Tls tls;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("certificates").factory());
  private String lastFailure = "";

  public CertificateReloader(Tls tls) {
    this.tls = tls;
    long intervalSeconds = ReloadingAuthenticator.RELOAD_INTERVAL_SECONDS;
    var _ =
        timer.scheduleWithFixedDelay(
            this::pollFiles, intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    timer.close();
  }

  private void pollFiles() {
    try {
      if (tls.reloadCertificates()) {
        LOG.info("loaded new certificates, which expire at {}", tls.getExpiry());
      }
      lastFailure = "";
    } catch (RuntimeException e) {
      String failure = String.valueOf(e.getMessage());
      if (!failure.equals(lastFailure)) {
        LOG.warn("keeping the previous certificates: {}", failure);
      }
      lastFailure = failure;
    }
  }
}
