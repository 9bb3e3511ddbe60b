package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

final class TaskProgressTest {
  @Test
  void threadIsStalledUntilItsNextTask() throws Exception {
    assumeTrue(LinuxScheduler.isSupported());
    TaskProgress progress = new TaskProgress();
    try (ExecutorService executor =
        Executors.newSingleThreadExecutor(progress.wrapFactory(Thread.ofPlatform().factory()))) {
      executor
          .submit(
              () -> {
                long threadId = LinuxScheduler.getThreadId();
                assertThat(TaskProgress.findStalledThreads(1)).doesNotContain(threadId);
                assertThat(TaskProgress.findStalledThreads(1)).contains(threadId);
                assertThat(TaskProgress.findStalledThreads(Long.MAX_VALUE)).isEmpty();
                progress.recordTask();
                assertThat(TaskProgress.findStalledThreads(1)).doesNotContain(threadId);
              })
          .get();
    }
  }
}
