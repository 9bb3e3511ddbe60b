package dev.muro.sim;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.FailureLog;
import org.junit.jupiter.api.Test;

class FailureLogTest {
  private static final MuroException UNAVAILABLE =
      new MuroException(SqlState.CANNOT_CONNECT_NOW, "no majority");

  private long nowNanos;

  @Test
  void missingMajorityIsLoggedOnlyIfItOutlastsTheStartup() {
    FailureLog log = FailureLog.createAtStartup("a task", () -> nowNanos);

    assertThat(log.logFailure(UNAVAILABLE)).isFalse();
    assertThat(log.logFailure(new MuroException(SqlState.DISK_FULL, "no space"))).isTrue();
    nowNanos = SECONDS.toNanos(30);
    assertThat(log.logFailure(UNAVAILABLE)).isTrue();
    nowNanos = SECONDS.toNanos(89);
    assertThat(log.logFailure(UNAVAILABLE)).isFalse();
    nowNanos = SECONDS.toNanos(90);
    assertThat(log.logFailure(UNAVAILABLE)).isTrue();
  }
}
