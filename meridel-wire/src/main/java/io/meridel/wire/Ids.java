package io.meridel.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Ids of clusters, servers, streams and views: positive 63-bit numbers, with 0 for none. */
public final class Ids {
  public static final long NONE = 0;

  private Ids() {}

  /** Derives the id of a server or cluster from its name, so that no id needs allocation. */
  public static long hashName(String name) {
    return toPositive(computeDigest(name).getLong());
  }

  public static long generate(RandomGenerator random) {
    return toPositive(random.nextLong());
  }

  public static String format(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Returns a well-mixed hash of two ids, the weight in rendezvous hashing. */
  public static long mix(long first, long second) {
    return new SplittableRandom(first * 0x9E3779B97F4A7C15L + second).nextLong();
  }

  static ByteBuffer computeDigest(String name) {
    return ByteBuffer.wrap(createDigest().digest(name.getBytes(StandardCharsets.UTF_8)));
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform requires SHA-256", e);
    }
  }

  private static long toPositive(long bits) {
    return Math.max(1, bits >>> 1);
  }
}
