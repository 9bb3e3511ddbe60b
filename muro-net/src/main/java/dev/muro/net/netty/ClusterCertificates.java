package dev.muro.net.netty;

import static java.util.Objects.requireNonNull;

import dev.muro.common.NodeId;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Generates a cluster's certificate authority and one certificate per node. */
public final class ClusterCertificates {
  static final String AUTHORITY_SUBJECT = "CN=muro-cluster-authority";
  private static final String MEMBER_SUBJECT = "CN=muro-member";

  /** The validity is unlimited, because a wrong wall clock must not disconnect a node. */
  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

  private static final SecureRandom RANDOM = new SecureRandom();

  private ClusterCertificates() {}

  /**
   * Writes the files that {@link TlsFiles#resolve} names, with mode 0600. Existing files are
   * replaced. The authority's key is discarded: it could certify any process as a node.
   */
  public static void generate(Path directory, Collection<NodeId> nodes) throws IOException {
    Files.createDirectories(directory);
    try {
      KeyPairGenerator generator = createKeyGenerator();
      KeyPair authority = generator.generateKeyPair();
      writePem(
          directory.resolve("ca.crt"),
          "CERTIFICATE",
          issueCertificate(
              AUTHORITY_SUBJECT, authority.getPublic(), AUTHORITY_SUBJECT, authority.getPrivate()));
      for (NodeId node : nodes) {
        KeyPair keys = generator.generateKeyPair();
        TlsFiles files = TlsFiles.resolve(directory, node);
        writePem(
            files.certificate(),
            "CERTIFICATE",
            issueCertificate(
                TlsFiles.formatSubject(node),
                keys.getPublic(),
                AUTHORITY_SUBJECT,
                authority.getPrivate()));
        writePem(files.privateKey(), "PRIVATE KEY", keys.getPrivate().getEncoded());
      }
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot generate certificates in " + directory, e);
    }
  }

  /** Writes a new key and its self-signed certificate to {@code files}, for a node that joins. */
  public static void generateSelfSigned(TlsFiles files) throws IOException {
    try {
      KeyPair keys = createKeyGenerator().generateKeyPair();
      writePem(files.privateKey(), "PRIVATE KEY", keys.getPrivate().getEncoded());
      writePem(
          files.certificate(),
          "CERTIFICATE",
          issueCertificate(MEMBER_SUBJECT, keys.getPublic(), MEMBER_SUBJECT, keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot generate the certificate " + files.certificate(), e);
    }
  }

  private static KeyPairGenerator createKeyGenerator() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator;
  }

  private static byte[] issueCertificate(
      String subject, PublicKey key, String issuer, PrivateKey authorityKey)
      throws IOException, OperatorCreationException {
    return new JcaX509v3CertificateBuilder(
            new X500Principal(issuer),
            new BigInteger(127, RANDOM),
            Date.from(Instant.EPOCH),
            Date.from(NOT_AFTER),
            new X500Principal(subject),
            key)
        .addExtension(
            Extension.basicConstraints,
            true,
            new BasicConstraints(subject.equals(AUTHORITY_SUBJECT)))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKey))
        .getEncoded();
  }

  private static void writePem(Path path, String label, byte[] content) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    // A temporary file has mode 0600 from its creation.
    Path temporaryPath =
        Files.createTempFile(
            Files.createDirectories(requireNonNull(path.toAbsolutePath().getParent())),
            "pem",
            ".tmp");
    Files.writeString(
        temporaryPath, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label));
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
  }
}
