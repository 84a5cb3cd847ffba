package io.meridel.server.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 hashes as lowercase hexadecimal digits. */
public final class Sha256 {
  private Sha256() {}

  public static boolean isHash(String text) {
    return text.matches("[0-9a-f]{64}");
  }

  public static String computeHex(String text) {
    return computeHex(text.getBytes(StandardCharsets.UTF_8));
  }

  static String computeHex(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform requires SHA-256", e);
    }
  }
}
