package io.meridel.wire.client;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * A causal token or a cursor: a causally closed frontier of one cluster.
 *
 * <p>The text form is {@code m1} and then unpadded base64url of the cluster id, the frontier and
 * the CRC32C of both. It is safe in URLs, JSON and command-line arguments.
 */
public record Token(long clusterId, Frontier frontier) {
  public static final int MAX_TEXT_LENGTH = 400_000;

  private static final String PREFIX = "m1";
  private static final Codec<Token> CODEC = Codec.derive(Token.class);

  /** Parses the text form, or throws a {@link MalformedDataException} that names the cause. */
  public static Token parse(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new MalformedDataException(
          "token of " + text.length() + " characters exceeds the limit of " + MAX_TEXT_LENGTH);
    }
    if (!text.startsWith(PREFIX)) {
      throw new MalformedDataException(
          "token does not start with the version prefix '" + PREFIX + "'");
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text.substring(PREFIX.length()));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("token is not base64url: " + e.getMessage());
    }
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || computeChecksum(bytes, length) != ByteBuffer.wrap(bytes).getInt(length)) {
      throw new MalformedDataException("token checksum mismatch: it is truncated or altered");
    }
    return CODEC.decode(Arrays.copyOf(bytes, length));
  }

  /**
   * Returns the frontier, or throws {@link IllegalArgumentException} for another cluster's token.
   */
  public Frontier requireCluster(long expectedClusterId) {
    if (clusterId != expectedClusterId) {
      throw new IllegalArgumentException(
          "token is from another cluster: its cluster id is "
              + Ids.format(clusterId)
              + ", expected "
              + Ids.format(expectedClusterId));
    }
    return frontier;
  }

  /** Returns a token that covers both this one and {@code other}. */
  public Token join(Token other) {
    return new Token(clusterId, frontier.join(other.requireCluster(clusterId)));
  }

  /** Returns the text form. */
  @Override
  public String toString() {
    byte[] encoded = CODEC.encode(this);
    byte[] bytes = Arrays.copyOf(encoded, encoded.length + Integer.BYTES);
    ByteBuffer.wrap(bytes).putInt(encoded.length, computeChecksum(bytes, encoded.length));
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
