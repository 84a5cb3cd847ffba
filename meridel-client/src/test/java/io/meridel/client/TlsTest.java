package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageReader;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsTest {
  private static final String PASSWORD = "test-only";

  private static SSLContext sslContext;

  @BeforeAll
  static void createCertificate(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("server.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=server",
                "-ext",
                "san=ip:127.0.0.1,dns:server.invalid",
                "-keystore",
                file.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    sslContext = SSLContext.getInstance("TLS");
    sslContext.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  @Test
  void publishesAMessageLargerThanATlsRecord() throws Exception {
    byte[] payload = new byte[500_000];
    new Random(1).nextBytes(payload);
    try (ScriptedServer server = new ScriptedServer(sslContext.getServerSocketFactory());
        MeridelClient client =
            MeridelClient.connect(
                new ClientOptions(server.getAddress()).setSslContext(sslContext))) {
      CompletableFuture<PublishOutcome> outcome = client.publish("hold", payload);
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      MessageReader reader = MessageBlock.parse(run.block()).createReader();
      reader.advanceTo(0);
      assertThat(reader.copyPayload()).isEqualTo(payload);
      server.sendStored(run);
      assertThat(outcome.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void echoesBytesAcrossKeyUpdatesInTls13() throws Exception {
    assertEcho("TLSv1.3");
  }

  @Test
  void requestsOneKeyUpdateAfterKeyUpdateBytes() throws Exception {
    int keyUpdateBytes = 1 << 20;
    ByteBuffer received = ByteBuffer.allocate(keyUpdateBytes * 3 / 2);
    ExecutorService threads = Executors.newCachedThreadPool();
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SocketChannel channel = SocketChannel.open(listener.getLocalSocketAddress());
        Socket ciphertext = listener.accept();
        Socket server = sslContext.getSocketFactory().createSocket(ciphertext, null, true)) {
      Future<?> writer =
          threads.submit(
              () -> {
                server.getOutputStream().write(new byte[received.capacity()]);
                return true;
              });
      TlsStream stream =
          new TlsStream(channel, sslContext.createSSLEngine("127.0.0.1", 0), keyUpdateBytes);
      while (received.hasRemaining()) {
        stream.read(received);
      }
      writer.get();
      channel.shutdownOutput();
      // One KeyUpdate record has 27 bytes, and up to 16 of padding.
      assertThat(ciphertext.getInputStream().readAllBytes()).hasSizeBetween(27, 43);
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void echoesBytesInTls12() throws Exception {
    assertEcho("TLSv1.2");
  }

  @Test
  void rejectsACertificateForAnotherHost() throws Exception {
    try (ScriptedServer server = new ScriptedServer(sslContext.getServerSocketFactory())) {
      ClientOptions options =
          new ClientOptions(server.getAddress().replace("127.0.0.1", "localhost"))
              .setSslContext(sslContext);
      assertThatThrownBy(() -> MeridelClient.connect(options))
          .isInstanceOfSatisfying(
              MeridelException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.AUTHENTICATION_FAILED));
    }
  }

  /**
   * Writes and reads without blocking, in pieces that are both shorter and longer than a record.
   */
  private static void assertEcho(String protocol) throws Exception {
    byte[] expected = new byte[8 << 20];
    new Random(2).nextBytes(expected);
    ExecutorService threads = Executors.newCachedThreadPool();
    Transport transport = new Transport();
    try (Selector selector = Selector.open();
        SSLServerSocket listener =
            (SSLServerSocket)
                sslContext
                    .getServerSocketFactory()
                    .createServerSocket(
                        0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
      listener.setEnabledProtocols(new String[] {protocol});
      Future<?> server = threads.submit(() -> runEchoServer(listener, expected.length));
      transport.connect(
          new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort()),
          sslContext::createSSLEngine);
      Queue<ByteBuffer> pieces = splitIntoPieces(expected);
      SelectionKey key = transport.register(selector, transport);
      Random random = new Random(3);
      ByteBuffer actual = ByteBuffer.allocate(expected.length);
      while (actual.position() < expected.length) {
        boolean full = !transport.write(pieces);
        actual.limit(Math.min(expected.length, actual.position() + drawLength(random)));
        if (!transport.read(actual)) {
          key.interestOps(SelectionKey.OP_READ | (full ? SelectionKey.OP_WRITE : 0));
          selector.select(ready -> transport.markReadable());
        }
      }
      assertThat(Arrays.mismatch(actual.array(), expected)).isEqualTo(-1);
      pieces.add(ByteBuffer.allocate(1));
      assertThat(transport.write(pieces)).isTrue();
      server.get();
      assertThatThrownBy(
              () -> {
                while (!transport.read(ByteBuffer.allocate(1))) {
                  selector.select(ready -> transport.markReadable());
                }
              })
          .isInstanceOf(EOFException.class);
    } finally {
      transport.close();
      threads.shutdownNow();
    }
  }

  private static Queue<ByteBuffer> splitIntoPieces(byte[] bytes) {
    Random random = new Random(4);
    Queue<ByteBuffer> pieces = new ArrayDeque<>();
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, drawLength(random) - 1);
      pieces.add(ByteBuffer.wrap(bytes, offset, length));
      offset += length;
    }
    return pieces;
  }

  /** Echoes {@code length} bytes, and closes after one more. */
  private static int runEchoServer(SSLServerSocket listener, int length) throws IOException {
    try (SSLSocket socket = (SSLSocket) listener.accept()) {
      for (int offset = 0; offset < length; offset += 1 << 20) {
        byte[] block = socket.getInputStream().readNBytes(1 << 20);
        if (socket.getSession().getProtocol().equals("TLSv1.3")) {
          // After the first handshake, this requests a key update from the client. It precedes
          // the block, because a reply that arrives after the close would reset the connection.
          socket.startHandshake();
        }
        socket.getOutputStream().write(block);
      }
      return socket.getInputStream().read();
    }
  }

  private static int drawLength(Random random) {
    return 1 + random.nextInt(1 << random.nextInt(20));
  }
}
