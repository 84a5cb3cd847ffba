package io.meridel.audit.recorder;

import io.meridel.audit.record.MessageKey;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Payloads that carry their key, and a checksum that also covers the subject. */
final class Payloads {
  private static final int MIN_BYTES = 100;
  private static final int MAX_BYTES = 256 * 1024;
  private static final double LOG_SIZE_DEVIATION = 1.4;
  private static final double LOG_SIZE_MEAN =
      Math.log(2048) - LOG_SIZE_DEVIATION * LOG_SIZE_DEVIATION / 2;
  private static final int PUBLISHER_OFFSET = 4;
  private static final int SERIAL_OFFSET = 8;

  private Payloads() {}

  /** Returns a payload of log-normal size. Two in three are compressible. */
  static byte[] createPayload(String subject, MessageKey key, SplittableRandom random) {
    long size = Math.round(Math.exp(random.nextGaussian(LOG_SIZE_MEAN, LOG_SIZE_DEVIATION)));
    return createPayload(subject, key, random, Math.clamp(size, MIN_BYTES, MAX_BYTES));
  }

  static byte[] createPayload(String subject, MessageKey key, SplittableRandom random, int size) {
    byte[] payload = new byte[size];
    random.nextBytes(payload);
    if (random.nextInt(3) > 0) {
      Arrays.fill(payload, payload.length / 4, payload.length, (byte) ' ');
    }
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    buffer.putInt(PUBLISHER_OFFSET, key.publisher()).putInt(SERIAL_OFFSET, key.serial());
    buffer.putInt(0, computeChecksum(subject, payload));
    return payload;
  }

  /** Returns null if {@code payload} or {@code subject} differs from what was published. */
  static @Nullable MessageKey parseKey(String subject, byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    if (payload.length < MIN_BYTES || buffer.getInt(0) != computeChecksum(subject, payload)) {
      return null;
    }
    return new MessageKey(buffer.getInt(PUBLISHER_OFFSET), buffer.getInt(SERIAL_OFFSET));
  }

  private static int computeChecksum(String subject, byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(subject.getBytes(StandardCharsets.UTF_8));
    checksum.update(payload, PUBLISHER_OFFSET, payload.length - PUBLISHER_OFFSET);
    return (int) checksum.getValue();
  }
}
