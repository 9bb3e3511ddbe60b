package dev.muro.server;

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

/** Open bugs in credentials, placement constraints and the isolation of roles. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OpenSecurityBugsTest extends ClusterTestBase {
  @Test
  @ExpectedFailure(bug = "node-keys-cannot-be-revoked", message = "end of validity.*9999-12-31")
  void nodeCertificateExpires() throws Exception {
    try (InputStream file =
        Files.newInputStream(Path.of(cluster.createConfig(0).tls().certificate()))) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(file);

      assertThat(certificate.getNotAfter().toInstant())
          .as("end of validity")
          .isBefore(Instant.now().plus(Duration.ofDays(3650)));
    }
  }

  /** Runs last, since it removes the node that the other tests connect to. */
  @Test
  @Order(Integer.MAX_VALUE)
  @ExpectedFailure(
      bug = "removed-node-keeps-password",
      message = "error of the login.*not to be null")
  void removedNodeHasNoValidPassword() throws Exception {
    NodeConfig removed = cluster.createConfig(3);
    cluster.stopNode(3);
    removeStoppedSite("s3");

    String url = "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(0) + "/muro";
    Throwable error =
        catchThrowable(
            () -> DriverManager.getConnection(url, removed.user(), removed.password()).close());

    assertThat(error).as("error of the login").hasFieldOrPropertyWithValue("SQLState", "28P01");
  }

  private static void removeStoppedSite(String site) throws Exception {
    while (true) {
      try {
        new MemberDeparture(cluster.openSession(), site, _ -> {}).removeMembers(Duration.ZERO);
        return;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("still reaches it");
        Thread.sleep(100);
      }
    }
  }

}
