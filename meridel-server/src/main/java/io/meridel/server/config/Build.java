package io.meridel.server.config;

import io.meridel.wire.Feature;
import io.meridel.wire.Release;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;

/** What Maven has recorded about this build. */
public final class Build {
  public static final Release RELEASE = readRelease();

  private Build() {}

  private static Release readRelease() {
    Properties properties = new Properties();
    try (InputStream input =
        Objects.requireNonNull(Build.class.getResourceAsStream("release.properties"))) {
      properties.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Release(
        properties.getProperty("version"),
        Feature.INITIAL_LEVEL,
        Integer.parseInt(properties.getProperty("supportedLevel")));
  }
}
