package io.meridel.loadgen.workload;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * The start of a payload, all ASCII: 4 letters that identify the run, 8 letters that encode the
 * CRC32C of everything after them, and the checker's stamp. The body follows. In a JSON payload
 * these fields are the value of the first member.
 */
record PayloadLayout(String prefix) {
  static PayloadLayout create(Workload workload, long seed) {
    StringBuilder prefix =
        new StringBuilder(workload.payload() != Workload.PayloadKind.RANDOM ? "{\"trace\":\"" : "");
    new SplittableRandom(seed).ints(Integer.BYTES, 'A', 'Z' + 1).forEach(prefix::appendCodePoint);
    return new PayloadLayout(prefix.toString());
  }

  /** Spreads the 8 nibbles of {@code checksum} over the letters {@code a} to {@code p}. */
  static long encodeChecksum(CRC32C checksum) {
    long value = checksum.getValue();
    return ((value & 0xF0F0F0F0L) << 28 | (value & 0x0F0F0F0FL)) + 0x6161616161616161L;
  }

  byte[] encodePrefix() {
    return prefix.getBytes(StandardCharsets.US_ASCII);
  }

  int getChecksumOffset() {
    return prefix.length();
  }

  int getStampOffset() {
    return prefix.length() + Long.BYTES;
  }
}
