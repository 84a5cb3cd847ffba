package io.meridel.loadgen.workload;

import com.github.luben.zstd.Zstd;
import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.checker.Violations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * Generates payloads into one reused array, for one thread. A payload is never shorter than its
 * header: about 30 bytes, or 65 in JSON.
 */
public final class PayloadWriter {
  /** The most observations that one stamp can have. */
  public static final int MAX_OBSERVATIONS = 16;

  private static final int SAMPLE_BATCH_BYTES = 64 << 10;
  private static final int SAMPLE_BATCH_COUNT = 64;

  private final int fixedSizeBytes;
  private final PayloadLayout layout;
  private final PayloadBodies bodies;
  private final RandomGenerator random;
  private final byte[] payload;
  private final ByteBuffer payloadView;
  private final CRC32C checksum = new CRC32C();

  public PayloadWriter(Workload workload, long seed, PayloadBodies bodies, RandomGenerator random) {
    this.bodies = bodies;
    this.random = random;
    fixedSizeBytes = workload.fixedSizeBytes();
    layout = PayloadLayout.create(workload, seed);
    int maxHeaderBytes = layout.getStampOffset() + Stamp.computeMaxLength(MAX_OBSERVATIONS);
    int maxSizeBytes = fixedSizeBytes == 0 ? PayloadSizes.MAX_BYTES : fixedSizeBytes;
    payload =
        Arrays.copyOf(
            layout.encodePrefix(),
            Math.max(maxHeaderBytes, maxSizeBytes) + PayloadBodies.SLACK_BYTES);
    payloadView = ByteBuffer.wrap(payload);
  }

  /** Measures the ratio of zstd level 1 on batches of about 64 KiB of the workload's payloads. */
  public static double measureCompressionRatio(Workload workload, long seed) {
    PayloadWriter writer =
        new PayloadWriter(
            workload,
            seed,
            PayloadBodies.create(workload.payload(), seed),
            new SplittableRandom(~seed));
    SenderHistory history = new SenderHistory(0, MAX_OBSERVATIONS, new Violations());
    Stamp stamp = new Stamp();
    ByteBuffer batch = ByteBuffer.allocate(SAMPLE_BATCH_BYTES + writer.payload.length);
    long plainBytes = 0;
    long compressedBytes = 0;
    for (int batchIndex = 0; batchIndex < SAMPLE_BATCH_COUNT; batchIndex++) {
      batch.clear();
      while (batch.position() < SAMPLE_BATCH_BYTES) {
        history.recordSend(plainBytes + batch.position(), stamp);
        batch.put(writer.payload, 0, writer.writePayload(stamp));
      }
      plainBytes += batch.position();
      compressedBytes += Zstd.compress(Arrays.copyOf(batch.array(), batch.position()), 1).length;
    }
    return (double) plainBytes / compressedBytes;
  }

  /** Returns the array that {@link #writePayload} fills from index 0. */
  public byte[] getPayload() {
    return payload;
  }

  /** Generates a payload and returns its length. */
  public int writePayload(Stamp stamp) {
    int stampOffset = layout.getStampOffset();
    int size = fixedSizeBytes == 0 ? PayloadSizes.drawSize(random) : fixedSizeBytes;
    int length = bodies.writeBody(payload, stamp.write(payload, stampOffset), size, random);
    checksum.reset();
    checksum.update(payload, stampOffset, length - stampOffset);
    payloadView.putLong(layout.getChecksumOffset(), PayloadLayout.encodeChecksum(checksum));
    return length;
  }
}
