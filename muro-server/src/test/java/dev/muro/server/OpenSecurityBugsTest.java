package dev.muro.server;

import dev.muro.net.netty.TlsFiles;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.common.NodeId;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.muro.server.membership.MemberDeparture;
import dev.muro.testing.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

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
