package dev.muro.schema.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SingleFlightTest {
  @Test
  void concurrentCallerSharesTheFailureAndLaterCallerRunsAgain() {
    SingleFlight flight = new SingleFlight(running -> running);
    AtomicInteger runCount = new AtomicInteger();
    MuroException failure = new MuroException(SqlState.CANNOT_CONNECT_NOW, "no majority");
    FutureTask<Void> joiner =
        new FutureTask<>(() -> flight.runOrJoin(runCount::incrementAndGet), null);
    Runnable failingTask =
        () -> {
          Thread thread = Thread.ofVirtual().start(joiner);
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.yield();
          }
          throw failure;
        };

    assertThatThrownBy(() -> flight.runOrJoin(failingTask)).isSameAs(failure);
    assertThatThrownBy(joiner::get).hasRootCause(failure);
    assertThat(runCount).hasValue(0);

    flight.runOrJoin(runCount::incrementAndGet);
    assertThat(runCount).hasValue(1);
  }
}
