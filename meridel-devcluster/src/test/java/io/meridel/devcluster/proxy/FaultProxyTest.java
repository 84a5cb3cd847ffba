package io.meridel.devcluster.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.devcluster.PortReservations;
import io.meridel.devcluster.topology.Topology;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.SecurityConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FaultProxyTest {
  private static final int SILENCE_MILLIS = 150;
  private static final List<String> SERVERS = List.of("a1", "a2", "b1", "b2");

  private final PortReservations reservations = new PortReservations();
  private final Map<String, ServerSocket> listeners = new HashMap<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();
  private Path faultsFile;
  private NetworkFaults faults;
  private FaultProxy proxy;
  private ProxyControl control;

  @BeforeEach
  void startProxy(@TempDir Path directory) throws IOException {
    List<ServerConfig> servers = new ArrayList<>();
    for (String id : SERVERS) {
      Address peer = reservations.reserveFreePort();
      servers.add(
          new ServerConfig(
              id, peer, reservations.reserveFreePort(), null, null, null, id, Map.of()));
      listeners.put(id, new ServerSocket(peer.port(), 50, InetAddress.getByName(peer.host())));
    }
    List<SiteConfig> sites =
        List.of(
            new SiteConfig("a", Map.of(), servers.subList(0, 2)),
            new SiteConfig("b", Map.of(), servers.subList(2, 4)));
    ClusterConfig config =
        new ClusterConfig(1, "test", SecurityConfig.LOOPBACK_ONLY, Map.of(), sites);
    faultsFile = directory.resolve("faults.json");
    faults = new NetworkFaults(new Topology(config), LinkSettings.UNIMPAIRED);
    faults.write(faultsFile);
    proxy = new FaultProxy(() -> config, faultsFile, 4);
    control = new ProxyControl(reservations.reserveFreePort());
    proxy.listen(control.address());
  }

  @AfterEach
  void stopProxy() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    for (ServerSocket listener : listeners.values()) {
      listener.close();
    }
    proxy.close();
    writers.close();
    reservations.close();
  }

  @Test
  void streamIsIntactAcrossCutsDelayJitterAndBandwidthCap() throws IOException {
    changeFaults(network -> network.setJitter("a1", Duration.ofMillis(3)));
    changeLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(4)).withBandwidth(100_000_000));
    byte[] expected = createRandomBytes(16 << 20);
    writeAndClose(connect("a1", "b1"), expected);
    InputStream input = accept("b1").getInputStream();
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    for (int round = 0; round < 20; round++) {
      received.write(input.readNBytes(300_001));
      changeFaults(network -> network.cut("a", "b"));
      changeFaults(NetworkFaults::healAll);
    }
    input.transferTo(received);
    assertThat(Arrays.mismatch(received.toByteArray(), expected)).isEqualTo(-1);
    assertThat(control.fetchByteCounts()).containsEntry("a>b", (long) expected.length);
  }

  @Test
  void neitherBytesNorEndOfStreamCrossACut() throws IOException {
    Socket source = connect("a1", "b1");
    Socket destination = accept("b1");
    changeFaults(network -> network.cut("a", "b"));
    source.getOutputStream().write(7);
    source.close();
    assertSilent(destination);
    changeFaults(network -> network.heal("b1", "a1"));
    assertThat(destination.getInputStream().readAllBytes()).containsExactly(7);
  }

  @Test
  void oneWayCutLeavesOtherDirectionAndOtherServersWorking() throws IOException {
    Socket source = connect("a1", "b1");
    Socket destination = accept("b1");
    changeFaults(network -> network.cutOneWay("a1", "b"));
    source.getOutputStream().write(1);
    destination.getOutputStream().write(2);
    connect("a2", "b1").getOutputStream().write(3);
    assertThat(source.getInputStream().read()).isEqualTo(2);
    assertThat(accept("b1").getInputStream().read()).isEqualTo(3);
    assertSilent(destination);
  }

  @Test
  void connectionRefusalDoesNotCrossACut() throws IOException {
    listeners.get("b1").close();
    changeFaults(network -> network.cutOneWay("b", "a"));
    Socket source = connect("a1", "b1");
    assertSilent(source);
    changeFaults(NetworkFaults::healAll);
    assertThat(source.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void connectionAttemptReachesDestinationOnlyAfterHeal() throws IOException {
    changeFaults(network -> network.cut("a", "b"));
    connect("a1", "b1").getOutputStream().write(5);
    listeners.get("b1").setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(() -> accept("b1")).isInstanceOf(SocketTimeoutException.class);
    listeners.get("b1").setSoTimeout(0);
    changeFaults(NetworkFaults::healAll);
    assertThat(accept("b1").getInputStream().read()).isEqualTo(5);
  }

  @Test
  void queueOfOneConnectionDelaysAnotherOfTheSameSitePair() throws IOException {
    changeLink(LinkSettings.UNIMPAIRED.withBandwidth(1_000_000).withQueue(Duration.ofMillis(400)));
    // This connection is opened from the other site, and shares the bottleneck all the same.
    Socket probeReceiver = connect("b2", "a2");
    Socket probeSender = accept("a2");
    writeAndClose(connect("a1", "b1"), new byte[8 << 20]);
    accept("b1").getInputStream().skipNBytes(50_000);
    long startNanos = System.nanoTime();
    probeSender.getOutputStream().write(1);
    assertThat(probeReceiver.getInputStream().read()).isEqualTo(1);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(100));
    assertThat(control.fetchByteCounts().get("a>b")).as("bounded queue").isLessThan(4 << 20);
  }

  @Test
  void resetLeavesAPrefixOfTheStream() throws IOException {
    changeLink(LinkSettings.UNIMPAIRED.withResets(50_000));
    byte[] expected = createRandomBytes(4 << 20);
    writeAndClose(connect("a1", "b1"), expected);
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    InputStream input = accept("b1").getInputStream();
    assertThatThrownBy(() -> input.transferTo(received)).isInstanceOf(SocketException.class);
    assertThat(Arrays.mismatch(received.toByteArray(), expected)).isEqualTo(received.size());
  }

  @Test
  void unknownServerInPreambleClosesTheConnection() throws IOException {
    assertThat(connect("a1", "c1").getInputStream().read()).isEqualTo(-1);
  }

  private void changeLink(LinkSettings link) throws IOException {
    changeFaults(network -> network.changeLinks("a", "b", _ -> link));
  }

  private void changeFaults(Consumer<NetworkFaults> change) throws IOException {
    change.accept(faults);
    faults.write(faultsFile);
    control.reloadFaults();
  }

  private Socket connect(String source, String destination) throws IOException {
    Socket socket = new Socket(control.address().host(), control.address().port());
    sockets.add(socket);
    socket
        .getOutputStream()
        .write((source + " " + destination + "\n").getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private Socket accept(String server) throws IOException {
    Socket socket = listeners.get(server).accept();
    sockets.add(socket);
    return socket;
  }

  private void writeAndClose(Socket socket, byte[] bytes) {
    // Tests that reset or abandon the connection expect this write to fail.
    var _ =
        writers.submit(
            () -> {
              socket.getOutputStream().write(bytes);
              socket.close();
              return null;
            });
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }

  private static byte[] createRandomBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }
}
