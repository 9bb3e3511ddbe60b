package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.testing.ExpectedFailure;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in credentials. */
class OpenSecurityBugsTest {
  @Test
  @ExpectedFailure(bug = "node-keys-cannot-be-revoked", message = "end of validity.*9999-12-31")
  void nodeCertificateExpires(@TempDir Path directory) throws Exception {
    NodeId node = new NodeId(0);
    ClusterCertificates.generate(directory, List.of(node));
    try (InputStream file = Files.newInputStream(TlsFiles.resolve(directory, node).certificate())) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(file);

      assertThat(certificate.getNotAfter().toInstant())
          .as("end of validity")
          .isBefore(Instant.now().plus(Duration.ofDays(3650)));
    }
  }
}
