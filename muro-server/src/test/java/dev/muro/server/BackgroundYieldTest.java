package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.batch.BackgroundSession;
import dev.muro.net.netty.SystemClock;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackgroundYieldTest {
  @Test
  void moreStatementsCanComputeThanThereAreCarrierThreads() throws Exception {
    SystemClock clock = new SystemClock();
    Settings settings = Settings.createDefaults(Map.of());
    List<Cancellation> cancellations =
        Stream.generate(() -> new BackgroundSession(settings, clock, new Object[0]))
            .limit(Runtime.getRuntime().availableProcessors() * 4L)
            .map(BackgroundSession::getCancellation)
            .toList();
    CountDownLatch started = new CountDownLatch(cancellations.size());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Cancellation cancellation : cancellations) {
        var _ =
            executor.submit(
                () -> {
                  started.countDown();
                  while (true) {
                    cancellation.throwIfCancelled();
                  }
                });
      }

      boolean haveAllStarted = started.await(1, TimeUnit.MINUTES);
      // Each probe arrives while every carrier has computing threads in its queue.
      boolean haveProbesRun = true;
      for (int count = 0; count < 10 && haveProbesRun; count++) {
        CountDownLatch probe = new CountDownLatch(1);
        executor.execute(probe::countDown);
        haveProbesRun = probe.await(1, TimeUnit.MINUTES);
      }

      MuroException end = new MuroException(SqlState.QUERY_CANCELED, "the test has ended");
      cancellations.forEach(cancellation -> cancellation.cancelPermanently(end));
      assertThat(haveAllStarted).isTrue();
      assertThat(haveProbesRun).isTrue();
    }
  }
}
