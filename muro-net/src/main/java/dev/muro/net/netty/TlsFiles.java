package dev.muro.net.netty;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * A node's credentials as PEM files.
 *
 * @param certificate a founder's must have the subject {@code CN=node-<identifier>}
 * @param privateKey unencrypted PKCS #8
 */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
  private static final String FOUNDER_SUBJECT = "CN=node-[0-9]+";

  /** Returns the paths that {@link ClusterCertificates#generate} writes for {@code node}. */
  public static TlsFiles resolve(Path directory, NodeId node) {
    return new TlsFiles(
        directory.resolve("ca.crt"),
        directory.resolve("node-" + node.value() + ".crt"),
        directory.resolve("node-" + node.value() + ".key"));
  }

  private IOException createInvalidCredentialsException(Exception cause) {
    return new IOException("invalid TLS credentials in " + this + ": " + cause.getMessage(), cause);
  }

  static String formatSubject(NodeId node) {
    return "CN=node-" + node.value();
  }

  public PublicKey readPublicKey() throws IOException {
    return readOwnCertificate().getPublicKey();
  }

  /** Returns whether the certificate has the subject of a founder. */
  public boolean isFounderCertificate() throws IOException {
    return readOwnCertificate().getSubjectX500Principal().getName().matches(FOUNDER_SUBJECT);
  }

  /**
   * Returns the key in {@code certificate}, which must not be that of another founder than {@code
   * member}.
   */
  public static Bytes readMemberKey(Path certificate, NodeId member) throws IOException {
    try {
      X509Certificate parsed = readCertificates(certificate)[0];
      String subject = parsed.getSubjectX500Principal().getName();
      if (subject.matches(FOUNDER_SUBJECT) && !subject.equals(formatSubject(member))) {
        throw new IOException(certificate + " is the certificate of another node, " + subject);
      }
      // That authority's key is discarded, so it has signed no new certificate.
      if (parsed.getIssuerX500Principal().getName().equals(ClusterCertificates.AUTHORITY_SUBJECT)) {
        throw new IOException(
            certificate + " is the node's original certificate; name that of a new key");
      }
      return encodeKey(parsed);
    } catch (GeneralSecurityException e) {
      throw new IOException(certificate + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  static Bytes encodeKey(X509Certificate certificate) {
    return Bytes.wrap(certificate.getPublicKey().getEncoded());
  }

  private X509Certificate readOwnCertificate() throws IOException {
    try {
      return readCertificates(certificate)[0];
    } catch (GeneralSecurityException e) {
      throw createInvalidCredentialsException(e);
    }
  }

  /** Reads the certificate chain and the key, and checks that they belong together. */
  public CertifiedKey readCertifiedKey() throws IOException {
    try {
      X509Certificate[] chain = readCertificates(certificate);
      CertifiedKey key =
          new CertifiedKey(readPrivateKey(chain[0].getPublicKey().getAlgorithm()), List.of(chain));
      key.checkKeyPair();
      return key;
    } catch (IllegalArgumentException e) {
      throw new IOException(privateKey + " is not an unencrypted PKCS #8 key in PEM format", e);
    } catch (GeneralSecurityException e) {
      throw createInvalidCredentialsException(e);
    }
  }

  /** Returns a trust manager that accepts the certificates which the authority has signed. */
  X509TrustManager createAuthorityTrust() throws IOException {
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (X509Certificate authority : readCertificates(caCertificate)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(authorities);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw createInvalidCredentialsException(e);
    }
  }

  SslContext createContext(boolean forServer, SslProvider provider, X509TrustManager trust)
      throws IOException {
    CertifiedKey key = readCertifiedKey();
    // A peer's dial address can be a proxy's, so PeerTrust checks the member, not the host name.
    SslContextBuilder builder =
        forServer
            ? SslContextBuilder.forServer(key.privateKey(), key.chain())
                .clientAuth(ClientAuth.OPTIONAL)
            : SslContextBuilder.forClient()
                .keyManager(key.privateKey(), key.chain())
                .endpointIdentificationAlgorithm(null);
    return builder
        .sslProvider(provider)
        .trustManager(trust)
        .protocols("TLSv1.3")
        .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
        .build();
  }

  private static X509Certificate[] readCertificates(Path path)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(path)) {
      X509Certificate[] certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (certificates.length == 0) {
        throw new IOException(path + " holds no certificate");
      }
      return certificates;
    }
  }

  private PrivateKey readPrivateKey(String algorithm) throws IOException, GeneralSecurityException {
    byte[] encoded =
        Base64.getMimeDecoder()
            .decode(Files.readString(privateKey).replaceAll("-----[A-Z ]+-----", ""));
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }
}
