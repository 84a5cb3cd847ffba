package io.meridel.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Feature;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BuildTest {
  @Test
  void defaultBuildSupportsEveryFeature() {
    assertThat(Build.RELEASE.version()).matches("[0-9]+\\.[0-9]+\\.[0-9]+\\S*");
    assertThat(Build.RELEASE.supportedLevel())
        .isEqualTo(Feature.HIGHEST_LEVEL)
        .isEqualTo(Stream.of(Feature.values()).mapToInt(Feature::getLevel).max().orElseThrow());
  }
}
