package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.net.operator.OperatorSession;
import dev.muro.replica.recovery.RecoveryProtocol;
import dev.muro.server.recovery.RecoveryService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RecoveryAuthorizationTest {
  @Test
  void recoveryRequestsRequireThePassword(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      Duration timeout = Duration.ofSeconds(30);
      OperatorSession session =
          new OperatorSession(cluster.createConfig(0).mapAddresses(), "wrong");
      for (RecoveryProtocol.Request request :
          List.of(new RecoveryProtocol.Describe(), new RecoveryProtocol.Suspend())) {
        assertThatThrownBy(() -> session.call("s0-1", RecoveryService.OPERATION, request, timeout))
            .hasMessageContaining("password");
      }

      assertThat(cluster.getNode(0).getIdentity().isFrozen()).isFalse();
      assertThat(
              cluster
                  .openSession()
                  .call("s0-1", RecoveryService.OPERATION, new RecoveryProtocol.Describe(), timeout)
                  .report()
                  .copies())
          .hasSize(2);
    }
  }
}
