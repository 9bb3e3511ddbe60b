package dev.muro.net.netty;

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
  private static final String AUTHORITY_SUBJECT = "CN=muro-cluster-authority";

  /** The validity is unlimited, because a wrong wall clock must not disconnect a node. */
  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

  private static final SecureRandom RANDOM = new SecureRandom();

  private ClusterCertificates() {}

  /**
   * Writes the files that {@link TlsFiles#resolve} names, with mode 0600. Existing files are
   * replaced. The authority's key is discarded: the set of nodes is fixed, and it could certify any
   * process as a node.
   */
  public static void generate(Path directory, Collection<NodeId> nodes) throws IOException {
    Files.createDirectories(directory);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair authority = generator.generateKeyPair();
      writePem(
          directory.resolve("ca.crt"),
          "CERTIFICATE",
          issueCertificate(AUTHORITY_SUBJECT, authority.getPublic(), authority.getPrivate()));
      for (NodeId node : nodes) {
        KeyPair keys = generator.generateKeyPair();
        TlsFiles files = TlsFiles.resolve(directory, node);
        writePem(
            files.certificate(),
            "CERTIFICATE",
            issueCertificate(
                TlsFiles.formatSubject(node), keys.getPublic(), authority.getPrivate()));
        writePem(files.privateKey(), "PRIVATE KEY", keys.getPrivate().getEncoded());
      }
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot generate certificates in " + directory, e);
    }
  }

  private static byte[] issueCertificate(String subject, PublicKey key, PrivateKey authorityKey)
      throws IOException, OperatorCreationException {
    return new JcaX509v3CertificateBuilder(
            new X500Principal(AUTHORITY_SUBJECT),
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
    Path temporaryPath = Files.createTempFile(path.toAbsolutePath().getParent(), "pem", ".tmp");
    Files.writeString(
        temporaryPath, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label));
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
  }
}
