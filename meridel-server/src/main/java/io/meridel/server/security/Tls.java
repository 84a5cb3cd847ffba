package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * One server's TLS contexts. Only the cluster's own CA is trusted, and it certifies nothing but
 * servers, each with its id as the common name.
 */
public final class Tls {
  private static final String PEER_PROTOCOL = "TLSv1.3";

  private final SslContext peerAcceptor;
  private final SslContext peerConnector;
  private final SslContext clientAcceptor;
  private final Instant expiry;

  /** Loads a server's files, or throws a {@link ConfigException} that names the unusable one. */
  public Tls(SecurityDirectory directory, String serverId) {
    this(directory, serverId, SslProvider.OPENSSL);
  }

  /** The benchmark in journal/tls.md compares the providers through this constructor. */
  public Tls(SecurityDirectory directory, String serverId, SslProvider provider) {
    X509Certificate authority = readCertificate(directory.getCaCertificate());
    Path certificateFile = directory.getServerCertificate(serverId);
    Path keyFile = directory.getServerKey(serverId);
    X509Certificate certificate = readCertificate(certificateFile);
    try {
      certificate.verify(authority.getPublicKey());
      certificate.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new ConfigException(
          certificateFile
              + " is not a current certificate from "
              + directory.getCaCertificate()
              + ": "
              + e.getMessage());
    }
    if (!getCommonName(certificate).equals(serverId)) {
      throw new ConfigException(
          certificateFile
              + " certifies server "
              + getCommonName(certificate)
              + "; expected "
              + serverId);
    }
    expiry =
        Collections.min(
            List.of(certificate.getNotAfter().toInstant(), authority.getNotAfter().toInstant()));
    try {
      peerAcceptor =
          SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
              .sslProvider(provider)
              .protocols(PEER_PROTOCOL)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .build();
      // The hello is checked against the common name instead of the host, which may be a proxy.
      peerConnector =
          SslContextBuilder.forClient()
              .keyManager(certificateFile.toFile(), keyFile.toFile())
              .sslProvider(provider)
              .protocols(PEER_PROTOCOL)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .build();
      clientAcceptor =
          SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
              .sslProvider(provider)
              .protocols("TLSv1.3", "TLSv1.2")
              .trustManager(authority)
              .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigException(
          keyFile
              + " must be a readable PKCS#8 PEM key for "
              + certificateFile
              + ": "
              + e.getMessage());
    }
  }

  public static X509Certificate readCertificate(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file");
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(file + ": cannot read a PEM certificate: " + e);
    }
  }

  /** Returns the server id in the certificate that a completed handshake has verified. */
  public static String getCertifiedName(SslHandler handler) {
    try {
      return getCommonName(
          (X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("the peer presented no certificate", e);
    }
  }

  /** Returns when the server's certificate or the CA's expires. */
  public Instant getExpiry() {
    return expiry;
  }

  public SslHandler createPeerAcceptorHandler(ByteBufAllocator allocator) {
    return peerAcceptor.newHandler(allocator);
  }

  public SslHandler createPeerConnectorHandler(ByteBufAllocator allocator) {
    return peerConnector.newHandler(allocator);
  }

  /** Returns the handler for a native, MQTT or HTTP client, which authenticates by password. */
  public SslHandler createClientAcceptorHandler(ByteBufAllocator allocator) {
    return clientAcceptor.newHandler(allocator);
  }

  private static String getCommonName(X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equals("CN"))
              .map(part -> part.getValue().toString())
              .collect(Collectors.joining(","));
    } catch (InvalidNameException e) {
      throw new IllegalStateException("X500Principal returned a name outside RFC 2253", e);
    }
  }
}
