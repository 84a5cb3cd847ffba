package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerAddressTest {
  private List<InetAddress> answers = List.of(createAddress(1), createAddress(2));
  private final ServerAddress address =
      new ServerAddress(
          InetSocketAddress.createUnresolved("rail.test", 7), this::lookUp, Runnable::run);

  ServerAddressTest() throws UnknownHostException {}

  @Test
  void eachFailureSelectsTheNextAddress() throws UnknownHostException {
    for (int index : List.of(1, 2, 1)) {
      assertThat(address.resolve()).isEqualTo(new InetSocketAddress(createAddress(index), 7));
      assertThat(address.resolve().getHostString()).isEqualTo("rail.test");
      address.recordFailure();
    }
  }

  @Test
  void lastAnswerServesUntilThereIsANewOne() throws UnknownHostException {
    address.startRenewal();
    answers = List.of();
    assertThat(address.resolve().getAddress()).isEqualTo(createAddress(1));

    answers = List.of(createAddress(3));
    assertThat(address.resolve().getAddress()).isEqualTo(createAddress(3));
  }

  private InetAddress[] lookUp(String host) throws UnknownHostException {
    if (answers.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return answers.toArray(InetAddress[]::new);
  }

  private static InetAddress createAddress(int index) throws UnknownHostException {
    return InetAddress.getByAddress("rail.test", new byte[] {127, 0, 0, (byte) index});
  }
}
