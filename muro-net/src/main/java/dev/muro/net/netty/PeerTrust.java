package dev.muro.net.netty;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Member;
import dev.muro.common.NodeId;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Decides which keys identify which members. The certificate authority certifies a founder's key
 * for its identifier, and the member record holds the key of a node that has joined or replaced its
 * key. Thread-safe.
 */
final class PeerTrust implements X509TrustManager {
  private final X509TrustManager authority;

  /** Those that the authority has signed. A handshake may have accepted a since replaced key. */
  private final Set<Certification> certifications = ConcurrentHashMap.newKeySet();

  private volatile @Nullable ClusterTopology topology;

  private record Certification(String subject, Bytes key) {
    Certification(X509Certificate certificate) {
      this(certificate.getSubjectX500Principal().getName(), TlsFiles.encodeKey(certificate));
    }
  }

  PeerTrust(X509TrustManager authority) {
    this.authority = authority;
  }

  void setTopology(ClusterTopology topology) {
    this.topology = topology;
  }

  /**
   * Fails unless the completed handshake of {@code engine} was with the member {@code
   * expectedPeer}.
   */
  void verifyIdentity(SSLEngine engine, NodeId expectedPeer) throws SSLException {
    X509Certificate certificate = (X509Certificate) engine.getSession().getPeerCertificates()[0];
    ClusterTopology members = topology;
    Member expected = members == null ? null : members.findMember(expectedPeer);
    if (expected == null) {
      throw new SSLException("node " + expectedPeer + " is not a known member");
    }
    if (expected.state().isRevoked()) {
      throw new SSLException("node " + expected.name() + " was removed from the cluster");
    }
    Member owner = findKeyOwner(certificate);
    String subject = certificate.getSubjectX500Principal().getName();
    boolean isExpected =
        owner == null
            ? expected.publicKey().isEmpty()
                && subject.equals(TlsFiles.formatSubject(expectedPeer))
                && certifications.contains(new Certification(certificate))
            : owner.id().equals(expectedPeer);
    if (!isExpected) {
      throw new SSLException(
          "the peer's certificate for %s does not have the key of node %s"
              .formatted(subject, expected.name()));
    }
  }

  private @Nullable Member findKeyOwner(X509Certificate certificate) {
    ClusterTopology members = topology;
    Bytes key = TlsFiles.encodeKey(certificate);
    return members == null
        ? null
        : members.getMembership().members().stream()
            .filter(member -> member.publicKey().equals(key))
            .findFirst()
            .orElse(null);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    if (findKeyOwner(chain[0]) == null) {
      authority.checkClientTrusted(chain, authType);
      certifications.add(new Certification(chain[0]));
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    if (findKeyOwner(chain[0]) == null) {
      authority.checkServerTrusted(chain, authType);
      certifications.add(new Certification(chain[0]));
    }
  }

  /** Returns no issuer, so that a dialer presents its certificate whoever has signed it. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
