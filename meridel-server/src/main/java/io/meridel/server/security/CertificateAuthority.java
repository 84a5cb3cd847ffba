package io.meridel.server.security;

import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ConfigException;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.disk.FileDisk;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** A cluster's CA, which issues ECDSA P-256 certificates into its security directory. */
public final class CertificateAuthority {
  public static final Duration DEFAULT_SERVER_VALIDITY = Duration.ofDays(1825);

  private static final Duration CA_VALIDITY = Duration.ofDays(7300);

  /** Certificates start this early, so that a host with a wrong clock accepts new ones. */
  private static final Duration BACKDATING = Duration.ofDays(7);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecurityDirectory directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  /** Opens the CA in {@code directory}. */
  public CertificateAuthority(SecurityDirectory directory) {
    this.directory = directory;
    certificate = PemFiles.readCertificate(directory.getCaCertificate());
    key = PemFiles.readKey(directory.getCaKey(), certificate);
  }

  /** Creates a self-signed CA. */
  public static CertificateAuthority create(SecurityDirectory directory, String clusterId)
      throws IOException, GeneralSecurityException {
    requireNoAuthority(directory);
    KeyPair keys = generateKeys();
    X500Principal name = new X500Principal("CN=Meridel CA,O=" + clusterId);
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys, CA_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    write(builder, keys.getPrivate(), keys, "", directory.getCaCertificate(), directory.getCaKey());
    return new CertificateAuthority(directory);
  }

  /** Copies the first certificate of {@code certificateFile}, and its key if one is given. */
  static void importFiles(SecurityDirectory directory, Path certificateFile, @Nullable Path keyFile)
      throws IOException {
    requireNoAuthority(directory);
    X509Certificate imported = PemFiles.readCertificate(certificateFile);
    if (imported.getBasicConstraints() < 0) {
      throw new ConfigException(
          certificateFile + " must begin with a certificate that has basicConstraints CA:true");
    }
    if (keyFile != null) {
      SecretFiles.write(
          directory.getCaKey(),
          formatPem(new JcaPKCS8Generator(PemFiles.readKey(keyFile, imported), null)));
    }
    FileDisk.createDirectories(directory.root());
    Files.writeString(
        directory.getCaCertificate(),
        formatPem(imported),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
  }

  /** Writes a new key and certificate for a server that clients reach at {@code hosts}. */
  public void issue(String serverId, Collection<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    ClusterConfig.requireName("id", serverId);
    KeyPair keys = generateKeys();
    GeneralName[] names =
        hosts.stream()
            .distinct()
            .map(CertificateAuthority::toGeneralName)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubjectX500Principal(),
                new X500Principal("CN=" + serverId),
                keys,
                validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(Extension.authorityKeyIdentifier, false, createAuthorityKeyIdentifier());
    write(
        builder,
        key,
        keys,
        isIntermediate() ? formatPem(certificate) : "",
        directory.getServerCertificate(serverId),
        directory.getServerKey(serverId));
  }

  /** Issues the certificate for all hosts of {@code server}, and for loopback on its machine. */
  public void issue(ServerConfig server, Duration validity)
      throws IOException, GeneralSecurityException {
    Stream<String> hosts =
        server.getListeners().stream().filter(address -> !address.isWildcard()).map(Address::host);
    issue(
        server.id(), Stream.concat(hosts, Stream.of("localhost", "127.0.0.1")).toList(), validity);
  }

  /** A CA is never replaced, because every certificate depends on it. */
  private static void requireNoAuthority(SecurityDirectory directory) {
    if (Files.exists(directory.getCaKey()) || Files.exists(directory.getCaCertificate())) {
      throw new ConfigException(directory.root() + " already contains a CA");
    }
  }

  private boolean isIntermediate() {
    return !certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
  }

  /** It must equal the CA's subject key identifier, by whatever method that was computed. */
  private AuthorityKeyIdentifier createAuthorityKeyIdentifier() throws GeneralSecurityException {
    SubjectKeyIdentifier identifier =
        SubjectKeyIdentifier.fromExtensions(
            new JcaX509CertificateHolder(certificate).getExtensions());
    return identifier == null
        ? new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey())
        : new AuthorityKeyIdentifier(identifier.getKeyIdentifier());
  }

  private static GeneralName toGeneralName(String host) {
    boolean literal = NetUtil.createByteArrayFromIpAddressString(host) != null;
    return new GeneralName(literal ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static void write(
      X509v3CertificateBuilder builder,
      PrivateKey signingKey,
      KeyPair keys,
      String issuerPem,
      Path certificateFile,
      Path keyFile)
      throws IOException, GeneralSecurityException {
    try {
      String certificateText =
          formatPem(
              builder.build(
                  new JcaContentSignerBuilder(PemFiles.selectSignatureAlgorithm(signingKey))
                      .build(signingKey)));
      SecretFiles.write(keyFile, formatPem(new JcaPKCS8Generator(keys.getPrivate(), null)));
      Files.writeString(
          certificateFile,
          certificateText + issuerPem,
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      FileDisk.syncEntries(certificateFile.toAbsolutePath().resolveSibling(""));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(
          "the CA key must be an RSA or ECDSA key: " + e.getMessage(), e);
    }
  }

  private static String formatPem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }
}
