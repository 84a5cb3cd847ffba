package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  private record Contexts(
      SslContext peerAcceptor,
      SslContext peerConnector,
      SslContext clientAcceptor,
      SslContext jdkClientAcceptor,
      Instant expiry) {}

  private final SecurityDirectory directory;
  private final String serverId;
  private final SslProvider provider;
  private final RevokedKeys revokedKeys = new RevokedKeys();
  private List<X509Certificate> loadedCertificates;
  private volatile Contexts contexts;

  /** Loads a server's files, or throws a {@link ConfigException} that names the unusable one. */
  public Tls(SecurityDirectory directory, String serverId) {
    this(directory, serverId, SslProvider.OPENSSL);
  }

  /** The benchmark in journal/tls.md compares the providers through this constructor. */
  public Tls(SecurityDirectory directory, String serverId, SslProvider provider) {
    this.directory = directory;
    this.serverId = serverId;
    this.provider = provider;
    loadedCertificates = readCertificates(directory, serverId);
    contexts = loadContexts(directory, serverId, provider);
  }

  /**
   * Uses changed certificates for later handshakes, and returns whether there were any. Throws a
   * {@link ConfigException} and keeps the previous ones if a file is unusable.
   */
  synchronized boolean reloadCertificates() {
    List<X509Certificate> certificates = readCertificates(directory, serverId);
    if (certificates.equals(loadedCertificates)) {
      return false;
    }
    contexts = loadContexts(directory, serverId, provider);
    loadedCertificates = certificates;
    return true;
  }

  private static List<X509Certificate> readCertificates(
      SecurityDirectory directory, String serverId) {
    return Stream.of(directory.getCaCertificate(), directory.getServerCertificate(serverId))
        .flatMap(file -> Stream.of(PemFiles.readChain(file)))
        .toList();
  }

  private static Contexts loadContexts(
      SecurityDirectory directory, String serverId, SslProvider provider) {
    X509Certificate authority = PemFiles.readCertificate(directory.getCaCertificate());
    Path certificateFile = directory.getServerCertificate(serverId);
    X509Certificate[] chain = PemFiles.readChain(certificateFile);
    X509Certificate certificate = chain[0];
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
    PrivateKey key = PemFiles.readKey(directory.getServerKey(serverId), certificate);
    Instant expiry =
        Collections.min(
            List.of(certificate.getNotAfter().toInstant(), authority.getNotAfter().toInstant()));
    try {
      SslContext peerAcceptor =
          SslContextBuilder.forServer(key, chain)
              .sslProvider(provider)
              .protocols(PEER_PROTOCOL)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .build();
      // The hello is checked against the common name instead of the host, which may be a proxy.
      SslContext peerConnector =
          SslContextBuilder.forClient()
              .keyManager(key, chain)
              .sslProvider(provider)
              .protocols(PEER_PROTOCOL)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .build();
      SslContext clientAcceptor =
          SslContextBuilder.forServer(key, chain)
              .sslProvider(provider)
              .protocols("TLSv1.3", "TLSv1.2")
              .trustManager(authority)
              .build();
      SslContext jdkClientAcceptor =
          SslContextBuilder.forServer(key, chain)
              .sslProvider(SslProvider.JDK)
              .protocols("TLSv1.3")
              .trustManager(authority)
              .build();
      return new Contexts(peerAcceptor, peerConnector, clientAcceptor, jdkClientAcceptor, expiry);
    } catch (SSLException e) {
      throw new ConfigException(
          "cannot set up TLS with " + certificateFile + ": " + e.getMessage());
    }
  }

  /** Returns the server id in the certificate that a completed handshake has verified. */
  public static String getCertifiedName(SslHandler handler) {
    return getCommonName(getPeerCertificate(handler));
  }

  public RevokedKeys getRevokedKeys() {
    return revokedKeys;
  }

  static X509Certificate getPeerCertificate(SslHandler handler) {
    try {
      return (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("the peer presented no certificate", e);
    }
  }

  /** Returns when the server's certificate or the CA's expires. */
  public Instant getExpiry() {
    return contexts.expiry();
  }

  public SslHandler createPeerAcceptorHandler(ByteBufAllocator allocator) {
    return contexts.peerAcceptor().newHandler(allocator);
  }

  public SslHandler createPeerConnectorHandler(ByteBufAllocator allocator) {
    return contexts.peerConnector().newHandler(allocator);
  }

  /** Returns the handler for a native or HTTP client, which authenticates by password. */
  public SslHandler createClientAcceptorHandler(ByteBufAllocator allocator) {
    return contexts.clientAcceptor().newHandler(allocator);
  }

  /** Returns a handler that an {@link SslHandler} replaces once the client's hello has arrived. */
  public ChannelHandler createMqttAcceptorHandler(long maxUnsentBytes) {
    Contexts current = contexts;
    return new TlsProviderSelector(
        current.clientAcceptor(), current.jdkClientAcceptor(), maxUnsentBytes);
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
