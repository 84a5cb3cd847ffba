package io.meridel.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CertificateReloadTest {
  private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;
  private static final List<String> HOSTS = List.of("localhost");

  @Test
  @Timeout(30)
  void renewedCertificateIsServedOnceItsKeyMatches(@TempDir Path root) throws Exception {
    SecurityDirectory directory = new SecurityDirectory(root);
    CertificateAuthority authority = CertificateAuthority.create(directory, "rail");
    authority.issue("a", HOSTS, Duration.ofDays(1));
    Tls tls = new Tls(directory, "a");
    Instant firstExpiry = tls.getExpiry();
    Certificate first = connectClient(tls, directory.getCaCertificate());
    String firstKey = Files.readString(directory.getServerKey("a"));

    authority.issue("a", HOSTS, Duration.ofDays(9));
    String secondKey = Files.readString(directory.getServerKey("a"));
    Files.writeString(directory.getServerKey("a"), firstKey);
    assertThatThrownBy(tls::reloadCertificates).hasMessageContaining("a.key");
    assertThat(connectClient(tls, directory.getCaCertificate())).isEqualTo(first);

    Files.writeString(directory.getServerKey("a"), secondKey);
    try (var _ = new CertificateReloader(tls)) {
      while (tls.getExpiry().equals(firstExpiry)) {
        Thread.sleep(20);
      }
    }
    assertThat(connectClient(tls, directory.getCaCertificate()))
        .isEqualTo(PemFiles.readCertificate(directory.getServerCertificate("a")));
  }

  @Test
  void intermediateRsaAuthorityCertifiesRsaAndEcdsaServers(@TempDir Path root) throws Exception {
    SecurityDirectory directory = new SecurityDirectory(root);
    createRsaCertificate(root, "root", "-subj /CN=root");
    createRsaCertificate(root, "ca", "-subj /CN=rail -CA root.crt -CAkey root.key");
    new CertificateAuthority(directory).issue("a", HOSTS, Duration.ofDays(1));
    createRsaCertificate(root, "servers/b", "-subj /O=rail/CN=b -CA ca.crt -CAkey ca.key");
    Tls ecdsa = new Tls(directory, "a");

    assertThat(connectClient(ecdsa, root.resolve("root.crt")))
        .isEqualTo(PemFiles.readCertificate(directory.getServerCertificate("a")));
    SslHandler acceptor = ecdsa.createPeerAcceptorHandler(ALLOCATOR);
    runHandshake(new Tls(directory, "b").createPeerConnectorHandler(ALLOCATOR), acceptor);
    assertThat(Tls.getCertifiedName(acceptor)).isEqualTo("b");
  }

  private static void createRsaCertificate(Path root, String name, String options)
      throws Exception {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout %s.key -out %s.crt %s"
            .formatted(name, name, options);
    Process process =
        new ProcessBuilder(command.split(" ", -1))
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static Certificate connectClient(Tls server, Path trustedFile) throws Exception {
    SslHandler client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(trustedFile.toFile())
            .build()
            .newHandler(ALLOCATOR, "localhost", 1);
    runHandshake(client, server.createClientAcceptorHandler(ALLOCATOR));
    return client.engine().getSession().getPeerCertificates()[0];
  }

  private static void runHandshake(SslHandler client, SslHandler server) {
    EmbeddedChannel clientChannel = new EmbeddedChannel(client);
    EmbeddedChannel serverChannel = new EmbeddedChannel(server);
    while (!clientChannel.outboundMessages().isEmpty()) {
      transferRecords(clientChannel, serverChannel);
      transferRecords(serverChannel, clientChannel);
    }
    assertThat(client.handshakeFuture().isSuccess()).isTrue();
    assertThat(server.handshakeFuture().isSuccess()).isTrue();
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel destination) {
    while (!source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.outboundMessages().remove());
    }
  }
}
