package io.meridel.benchmarks;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import io.meridel.loadgen.workload.PayloadBodies;
import io.meridel.loadgen.workload.Workload.PayloadKind;
import io.meridel.wire.message.CompressionEffort;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/benchmark compression}: the comparison in journal/compression.md. */
@Command(
    name = "compression",
    description =
        "Compare zstd levels, a dictionary and a window that spans batches, on one thread.")
final class CompressionCommand implements Runnable {
  /** The input and the training set together are below the corpus size, so no event repeats. */
  private static final int INPUT_BYTES = 16 << 20;

  private static final int TRAINING_BYTES = 4 << 20;
  private static final int BODY_BYTES = 2 << 10;
  private static final int DICTIONARY_BYTES = 64 << 10;
  private static final int LONG_WINDOW_LOG = 23;

  /** What a match may refer to, besides its own batch. */
  private enum History {
    NONE,
    DICTIONARY,
    EARLIER_BATCHES
  }

  private record Variant(String name, Supplier<ZstdCompressCtx> contextFactory, History history) {}

  /** From a full batch down to the one small message that a batch has at a low rate. */
  private static final List<Integer> BATCH_SIZES = List.of(512 << 10, 64 << 10, 2 << 10, 512, 128);

  private static final List<Variant> VARIANTS =
      List.of(
          new Variant("level 1", () -> new ZstdCompressCtx().setLevel(1), History.NONE),
          new Variant("level 3", () -> new ZstdCompressCtx().setLevel(3), History.NONE),
          new Variant("level 12", () -> new ZstdCompressCtx().setLevel(12), History.NONE),
          new Variant("fast", CompressionEffort.FAST::createContext, History.NONE),
          new Variant(
              "fast, dictionary", CompressionEffort.FAST::createContext, History.DICTIONARY),
          new Variant(
              "fast, window", CompressionEffort.FAST::createContext, History.EARLIER_BATCHES),
          new Variant("thorough", CompressionEffort.THOROUGH::createContext, History.NONE),
          new Variant(
              "thorough, dictionary",
              CompressionEffort.THOROUGH::createContext,
              History.DICTIONARY),
          new Variant(
              "thorough, window",
              CompressionEffort.THOROUGH::createContext,
              History.EARLIER_BATCHES));

  @Option(names = "--seed", description = "The payloads' seed. Default: a fresh seed.")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Override
  public void run() {
    System.out.println("seed " + seed);
    System.out.println(
        "payload | batch bytes | variant | ratio | compression MB/s | decompression MB/s");
    for (PayloadKind kind : List.of(PayloadKind.JSON, PayloadKind.FEED)) {
      PayloadBodies bodies = PayloadBodies.create(kind, seed);
      byte[] dictionary = trainDictionary(bodies);
      ByteBuffer input = ByteBuffer.allocateDirect(INPUT_BYTES);
      while (input.hasRemaining()) {
        input.put(createBody(bodies));
      }
      for (int batchBytes : BATCH_SIZES) {
        for (Variant variant : VARIANTS) {
          System.out.printf(
              Locale.ROOT,
              "%s | %d | %s | %s%n",
              kind,
              batchBytes,
              variant.name(),
              measureVariant(variant, input.clear(), batchBytes, dictionary));
        }
      }
    }
  }

  private byte[] trainDictionary(PayloadBodies bodies) {
    ZstdDictTrainer trainer = new ZstdDictTrainer(TRAINING_BYTES, DICTIONARY_BYTES);
    for (int index = 0; index < TRAINING_BYTES / BODY_BYTES; index++) {
      trainer.addSample(createBody(bodies));
    }
    return trainer.trainSamples();
  }

  private byte[] createBody(PayloadBodies bodies) {
    byte[] body = new byte[BODY_BYTES + PayloadBodies.SLACK_BYTES];
    bodies.writeBody(body, 0, BODY_BYTES, new SplittableRandom(seed));
    return Arrays.copyOf(body, BODY_BYTES);
  }

  private static String measureVariant(
      Variant variant, ByteBuffer input, int batchBytes, byte[] dictionary) {
    ByteBuffer compressed = ByteBuffer.allocateDirect(2 * input.limit());
    ByteBuffer output = ByteBuffer.allocateDirect(input.limit());
    try (ZstdCompressCtx compressor = variant.contextFactory().get();
        ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      EndDirective batchEnd = EndDirective.END;
      if (variant.history() == History.DICTIONARY) {
        compressor.loadDict(dictionary);
        decompressor.loadDict(dictionary);
      } else if (variant.history() == History.EARLIER_BATCHES) {
        compressor.setWindowLog(LONG_WINDOW_LOG);
        batchEnd = EndDirective.FLUSH;
      }
      long startNanos = readCpuNanos();
      for (int offset = 0; offset < input.limit(); offset += batchBytes) {
        compressor.compressDirectByteBufferStream(
            compressed, input.slice(offset, batchBytes), batchEnd);
      }
      long compressedNanos = readCpuNanos();
      compressed.flip();
      while (compressed.hasRemaining()) {
        decompressor.decompressDirectByteBufferStream(output, compressed);
      }
      long decompressedNanos = readCpuNanos();
      if (!output.flip().equals(input)) {
        throw new IllegalStateException("variant " + variant.name() + " changed the input");
      }
      return String.format(
          Locale.ROOT,
          "%.2f | %.0f | %.0f",
          (double) input.limit() / compressed.limit(),
          input.limit() * 1e3 / (compressedNanos - startNanos),
          input.limit() * 1e3 / (decompressedNanos - compressedNanos));
    }
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
