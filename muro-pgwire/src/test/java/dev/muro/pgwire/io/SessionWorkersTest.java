package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.ResourceControls;
import dev.muro.common.resource.SessionPriority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionWorkersTest {
  @Test
  void sessionsThatComputeForLongStartByPriority() {
    List<Runnable> poolTasks = new ArrayList<>();
    List<SessionPriority> started = new ArrayList<>();
    TimeSliceAccount debt = new TimeSliceAccount();
    debt.raiseAboveLimit();
    try (SessionWorkers workers =
        new SessionWorkers(
            new LongTaskPool.Queues(poolTasks::add, poolTasks::add, poolTasks::add),
            ResourceControls.createUnlimited())) {
      for (SessionPriority priority : List.of(SessionPriority.values()).reversed()) {
        workers.submitArrival(debt, priority, (_, _) -> started.add(priority));
      }
      poolTasks.forEach(Runnable::run);
    }
    assertThat(started).containsExactly(SessionPriority.values());
  }
}
