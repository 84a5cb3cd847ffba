package io.meridel.server.peer;

import io.meridel.server.security.CertificateAuthority;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.Tls;
import io.meridel.wire.Batch;
import io.meridel.wire.peer.Lane;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Measures two transports in one process over loopback. Arguments: {@code plain}, {@code OPENSSL}
 * or {@code JDK}; the batch size in bytes; the number of streams; an empty directory for
 * certificates.
 */
public final class TransportBenchmark {
  private static final int WINDOW_BYTES = 16 << 20;
  private static final long PHASE_NANOS = 3_000_000_000L;

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int batchBytes = Integer.parseInt(arguments[1]);
    List<Batch> batches =
        IntStream.rangeClosed(1, Integer.parseInt(arguments[2]))
            .mapToObj(stream -> TransportFixture.createBatch(stream, batchBytes))
            .toList();
    SecurityDirectory security = new SecurityDirectory(Path.of(arguments[3]));
    CertificateAuthority authority = CertificateAuthority.create(security, "rail");
    authority.issue("a", List.of("localhost"), Duration.ofDays(1));
    authority.issue("b", List.of("localhost"), Duration.ofDays(1));
    Function<String, Tls> tlsFactory =
        name ->
            arguments[0].equals("plain")
                ? null
                : new Tls(security, name, SslProvider.valueOf(arguments[0]));
    try (var sender = new TransportFixture("rail", "a", tlsFactory.apply("a"), Map.of());
        var receiver = new TransportFixture("rail", "b", tlsFactory.apply("b"), Map.of())) {
      java.util.concurrent.Semaphore window =
          new java.util.concurrent.Semaphore(WINDOW_BYTES / batchBytes);
      receiver.frameHandler = (_, _) -> window.release();
      for (String phase : List.of("warm-up", "measured")) {
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        long count = 0;
        while (System.nanoTime() - startNanos < PHASE_NANOS) {
          window.acquire();
          sender.send(
              receiver.info, Lane.LIVE, count, batches.get((int) (count++ % batches.size())));
        }
        double bytes = (double) count * batchBytes;
        System.out.printf(
            "%s %s, %d B, %d streams: %.2f GB/s, %.2f CPU s/GB%n",
            phase,
            arguments[0],
            batchBytes,
            batches.size(),
            bytes / (System.nanoTime() - startNanos),
            (getCpuNanos() - startCpuNanos) / bytes);
      }
    }
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
