package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The server keys that no peer may use, by the SHA-256 hash of the public key. That also covers a
 * renewed certificate of the same key. Thread-safe.
 */
public final class RevokedKeys {
  private final Set<String> fingerprints = new HashSet<>();
  private final Map<Channel, String> fingerprintsByChannel = new HashMap<>();

  /** Returns the fingerprint of the key that a server's certificate file certifies. */
  public static String readFingerprint(Path certificateFile) {
    X509Certificate certificate = PemFiles.readCertificate(certificateFile);
    if (certificate.getBasicConstraints() >= 0) {
      throw new ConfigException(certificateFile + " is the certificate of a CA, not of a server");
    }
    return computeFingerprint(certificate);
  }

  /** Returns false if the peer's key is revoked. A later revocation closes {@code channel}. */
  public synchronized boolean admitPeer(SslHandler handler, Channel channel) {
    String fingerprint = computeFingerprint(Tls.getPeerCertificate(handler));
    if (fingerprints.contains(fingerprint)) {
      return false;
    }
    fingerprintsByChannel.put(channel, fingerprint);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    return true;
  }

  public synchronized void revokeKey(String fingerprint) {
    fingerprints.add(fingerprint);
    fingerprintsByChannel.forEach(
        (channel, used) -> {
          ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
          if (tls != null && used.equals(fingerprint)) {
            // Below TLS, so that the peer cannot delay it. The caller may be the channel's thread.
            channel
                .eventLoop()
                .execute(
                    () -> {
                      var _ = tls.close();
                    });
          }
        });
  }

  private synchronized void removeChannel(Channel channel) {
    fingerprintsByChannel.remove(channel);
  }

  private static String computeFingerprint(X509Certificate certificate) {
    return Sha256.computeHex(certificate.getPublicKey().getEncoded());
  }
}
