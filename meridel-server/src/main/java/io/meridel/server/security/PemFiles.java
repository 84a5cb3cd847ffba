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
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Reads certificates and keys. A failure is a {@link ConfigException} that names the file. */
final class PemFiles {
  private PemFiles() {}

  static String selectSignatureAlgorithm(PrivateKey key) {
    return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
  }

  static X509Certificate readCertificate(Path file) {
    return readChain(file)[0];
  }

  /** Returns the first certificate of {@code file} and the issuers that follow it. */
  static X509Certificate[] readChain(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      X509Certificate[] chain =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (chain.length == 0) {
        throw new ConfigException(file + ": cannot read a PEM certificate: the file has none");
      }
      return chain;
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
            + " must be the unencrypted RSA or ECDSA key of "
            + certificate.getSubjectX500Principal();
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object parsed = parser.readObject();
      Object content = parsed instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : parsed;
      if (!(content instanceof PrivateKeyInfo keyInfo)) {
        throw new ConfigException(expectation);
      }
      PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(keyInfo);
      Signature signature = Signature.getInstance(selectSignatureAlgorithm(key));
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
