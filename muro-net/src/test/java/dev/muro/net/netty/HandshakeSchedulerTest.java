package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class HandshakeSchedulerTest {
  private final Queue<Runnable> pool = new ArrayDeque<>();
  private final HandshakeScheduler scheduler = new HandshakeScheduler(pool::add);
  private final List<String> executed = new ArrayList<>();

  @Test
  void startedHandshakesRunFirstThenTheNewestOpenConnection() {
    Executor answered = scheduler.createAcceptorExecutor(() -> true);
    answered.execute(() -> executed.add("first step"));
    pool.remove().run();

    scheduler.createAcceptorExecutor(() -> true).execute(() -> executed.add("older"));
    scheduler.createAcceptorExecutor(() -> false).execute(() -> executed.add("closed"));
    scheduler.createAcceptorExecutor(() -> true).execute(() -> executed.add("newer"));
    answered.execute(() -> executed.add("second step"));
    scheduler.executeStartedTask(() -> executed.add("dialed"));
    pool.forEach(Runnable::run);

    assertThat(executed).containsExactly("first step", "second step", "dialed", "newer", "older");
  }
}
