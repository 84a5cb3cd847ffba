package io.meridel.devcluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.config.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortReservationsTest {
  @Test
  void concurrentClustersGetDistinctPorts() throws IOException {
    // Without the reservation, 1,000 random draws from the range would collide about 20 times.
    try (PortReservations first = new PortReservations();
        PortReservations second = new PortReservations()) {
      assertThat(
              IntStream.range(0, 500)
                  .boxed()
                  .flatMap(_ -> Stream.of(first.reserveFreePort(), second.reserveFreePort())))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void otherBlockNeverGetsPortOfStoppedCluster() throws IOException {
    assertThat(drawAndRelease("1")).doesNotContainAnyElementsOf(drawAndRelease("8"));
  }

  private static List<Address> drawAndRelease(String block) throws IOException {
    try (PortReservations reservations = new PortReservations(block)) {
      return Stream.generate(reservations::reserveFreePort).limit(500).toList();
    }
  }

  @Test
  void serverCanListenOnReservedPort() throws IOException {
    try (PortReservations reservations = new PortReservations();
        ServerSocket server = new ServerSocket()) {
      Address address = reservations.reserveFreePort();
      assertThat(reservations.tryReserve(address)).isTrue();
      server.setReuseAddress(true);
      server.bind(address.resolve());
      assertThat(reservations.tryReserve(address)).isFalse();
    }
  }
}
