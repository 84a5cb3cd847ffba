package io.meridel.benchmarks;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/benchmark copies}. Its threads, sockets and unlinked files end with the process. */
@Command(
    name = "copies",
    description =
        "Measure this machine's limit for the socket and file copies and the checksums of 2 KiB messages, with no protocol and no sync.")
final class CopiesCommand implements Callable<Integer> {
  private static final int MESSAGE_BYTES = 2 << 10;
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int PUBLISHERS_PER_SERVER = 4;
  private static final long FILE_BYTES = 64 << 20;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(5);

  private final LongAdder deliveredBytes = new LongAdder();
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();

  @Option(names = "--dir", description = "The files' directory. Default: ${DEFAULT-VALUE}.")
  Path directory = Path.of("/dev/shm");

  @Option(names = "--servers", description = "The cluster's size. Default: ${DEFAULT-VALUE}.")
  int serverCount = 3;

  private interface Stage {
    void processBlock(ByteBuffer block) throws IOException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (int publisher = 0; publisher < PUBLISHERS_PER_SERVER * serverCount; publisher++) {
      List<SocketChannel> peers = new ArrayList<>();
      for (int index = 1; index < serverCount; index++) {
        peers.add(startServer(List.of()));
      }
      SocketChannel sequencer = startServer(peers);
      startThread(block -> writeBlock(sequencer, block));
    }
    Thread.sleep(PHASE_DURATION);
    long bytesBefore = deliveredBytes.sum();
    long startNanos = System.nanoTime();
    Thread.sleep(PHASE_DURATION);
    double bytesPerSecond =
        (deliveredBytes.sum() - bytesBefore) * 1e9 / (System.nanoTime() - startNanos);
    System.out.printf(
        Locale.ROOT, "copy limit: %.0f msg/s%n", bytesPerSecond / MESSAGE_BYTES / serverCount);
    return exitCode.getNow(0);
  }

  private SocketChannel startServer(List<SocketChannel> peers) throws IOException {
    SocketChannel subscriber = startReceiver(_ -> deliveredBytes.add(BLOCK_BYTES));
    FileChannel log =
        FileChannel.open(
            Files.createTempFile(directory, "meridel-benchmark-", ""),
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    return startReceiver(
        block -> {
          for (SocketChannel peer : peers) {
            writeBlock(peer, block);
          }
          writeBlock(log.position(log.position() % FILE_BYTES), block);
          writeBlock(subscriber, block);
        });
  }

  /** Returns a connection whose blocks a new thread checksums and passes to {@code stage}. */
  private SocketChannel startReceiver(Stage stage) throws IOException {
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      SocketChannel output = SocketChannel.open(listener.getLocalAddress());
      SocketChannel input = listener.accept();
      CRC32C checksum = new CRC32C();
      startThread(
          block -> {
            for (block.clear(); block.hasRemaining(); ) {
              if (input.read(block) < 0) {
                throw new EOFException("the sender closed the connection");
              }
            }
            checksum.update(block.flip());
            stage.processBlock(block);
          });
      return output;
    }
  }

  private void startThread(Stage stage) {
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                while (true) {
                  stage.processBlock(block);
                }
              } catch (IOException e) {
                exitCode.completeExceptionally(e);
              }
            });
  }

  private static void writeBlock(WritableByteChannel output, ByteBuffer block) throws IOException {
    for (block.clear(); block.hasRemaining(); ) {
      output.write(block);
    }
  }
}
