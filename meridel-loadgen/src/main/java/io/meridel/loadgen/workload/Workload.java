package io.meridel.loadgen.workload;

/**
 * The shape of the generated traffic, apart from its rate.
 *
 * @param fixedSizeBytes the size of every payload, or 0 for 100 B to 256 KiB with a mean of 2 KiB
 * @param hotSiteShare the fraction of the traffic that the first site sends, or 0 for equal servers
 * @param bursts whether each second has a burst, see {@link Schedule}
 * @param keyCount the number of track keys, which are drawn from a Zipf distribution
 */
public record Workload(
    PayloadKind payload, int fixedSizeBytes, double hotSiteShare, boolean bursts, int keyCount) {
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  public Workload {
    if (fixedSizeBytes < 0 || fixedSizeBytes > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload size " + fixedSizeBytes + " must be in 0.." + MAX_PAYLOAD_BYTES + " bytes");
    }
    if (!(hotSiteShare >= 0 && hotSiteShare < 1)) {
      throw new IllegalArgumentException(
          "hot site share " + hotSiteShare + " must be at least 0 and less than 1");
    }
    if (keyCount < 1 || keyCount > 1_000_000) {
      throw new IllegalArgumentException("key count " + keyCount + " must be in 1..1000000");
    }
  }

  /** Returns the expected payload size, not counting sizes raised to fit the header. */
  public int computeMeanSizeBytes() {
    return fixedSizeBytes == 0 ? PayloadSizes.MEAN_BYTES : fixedSizeBytes;
  }

  /** The content of the payloads. */
  public enum PayloadKind {
    /** Incompressible bytes. */
    RANDOM,
    /** One JSON document of dispatch events, which compresses under 4 times. */
    JSON,
    /** One JSON document of train movements, which compresses about 7 times. */
    FEED
  }
}
