package io.meridel.services.admin;

import io.meridel.wire.Release;

/** This build must stop, since its cluster or data directory has a higher feature level. */
public final class UnsupportedLevelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code subject} names what needs {@code level}. */
  UnsupportedLevelException(String subject, int level, Release release) {
    super(
        "%s needs feature level %d, and this build (meridel %s) supports levels up to %d; an upgrade cannot be rolled back after \"meridel upgrade finalize\", so install a release that supports level %d"
            .formatted(subject, level, release.version(), release.supportedLevel(), level));
  }
}
