package io.meridel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProducerIdTest {
  @Test
  void generatedIdNeverHasTheTagOfNamedIds() {
    long tagged = NamedIds.END_KEY.low();
    assertThat(NamedIds.isNamed(ProducerId.generate(() -> tagged))).isFalse();
  }

  @Test
  void generatedIdLacksTheTagAfterItsBindingToAUser() {
    long random = 28484948;
    assertThat(NamedIds.isNamed(new ProducerId(random, random).bindToUser("app"))).isTrue();
    assertThat(NamedIds.isNamed(ProducerId.generate(() -> random, "app").bindToUser("app")))
        .isFalse();
  }
}
