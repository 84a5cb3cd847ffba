package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Reads certificates and keys. A failure is a {@link ConfigException} that names the file. */
final class PemFiles {
  static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  private PemFiles() {}

  static X509Certificate readCertificate(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file");
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(file + ": cannot read a PEM certificate: " + e);
    }
  }

  /** Also checks the pair, because TLS would report a mismatch only as failing handshakes. */
  static PrivateKey readKey(Path file, X509Certificate certificate) {
    String expectation =
        file
            + " must be the unencrypted PKCS#8 ECDSA key of "
            + certificate.getSubjectX500Principal();
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      if (!(parser.readObject() instanceof PrivateKeyInfo keyInfo)) {
        throw new ConfigException(expectation);
      }
      PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(keyInfo);
      Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new ConfigException(expectation);
      }
      return key;
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file");
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(expectation + ": " + e);
    }
  }
}
