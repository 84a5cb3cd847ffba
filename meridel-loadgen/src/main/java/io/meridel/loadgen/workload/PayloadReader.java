package io.meridel.loadgen.workload;

import io.meridel.checker.Stamp;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Verifies and decodes the payloads of {@link PayloadWriter}, for one thread. */
public final class PayloadReader {
  private final PayloadLayout layout;
  private final byte[] prefix;
  private final CRC32C checksum = new CRC32C();

  public PayloadReader(Workload workload, long seed) {
    layout = PayloadLayout.create(workload, seed);
    prefix = layout.encodePrefix();
  }

  /** Consumes the remaining bytes of the big-endian {@code payload}, and fills {@code stamp}. */
  public Result readPayload(ByteBuffer payload, Stamp stamp) {
    int start = payload.position();
    if (payload.remaining() < layout.getStampOffset()) {
      return Result.FOREIGN;
    }
    for (int index = 0; index < prefix.length; index++) {
      if (payload.get(start + index) != prefix[index]) {
        return Result.FOREIGN;
      }
    }
    checksum.reset();
    checksum.update(payload.position(start + layout.getStampOffset()));
    boolean isValid =
        payload.getLong(start + layout.getChecksumOffset())
                == PayloadLayout.encodeChecksum(checksum)
            && stamp.parse(payload, start + layout.getStampOffset());
    return isValid ? Result.VALID : Result.CORRUPT;
  }

  /** Returns the CRC32C of the last valid payload. */
  public long getChecksum() {
    return checksum.getValue();
  }

  /** The classification of a payload. */
  public enum Result {
    VALID,
    /** Not of this run. A message whose run id was damaged is reported as missing. */
    FOREIGN,
    CORRUPT
  }
}
