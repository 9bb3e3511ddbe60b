package dev.muro.common;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the JVM's optimizing compiler at idle priority while a node starts. It would take a third
 * of a single core, for code that runs only once. See journal/load-cost.md. Thread-safe.
 */
public final class CompilerDeferral implements AutoCloseable {
  /** A longer start replays a large log or waits for its peers, and needs compiled code. */
  private static final long TIMEOUT_SECONDS = 8;

  private List<Long> threadIds;

  private CompilerDeferral(List<Long> threadIds) {
    this.threadIds = threadIds;
  }

  /** Defers nothing unless {@code isEnabled}, or if the threads could not leave idle priority. */
  public static CompilerDeferral begin(boolean isEnabled) {
    if (!isEnabled || !LinuxScheduler.isSupported() || !PriorityGovernor.mayUseIdlePolicy()) {
      return new CompilerDeferral(List.of());
    }
    CompilerDeferral deferral = new CompilerDeferral(PriorityGovernor.listOptimizingCompilerIds());
    deferral.applyPolicy(LinuxScheduler.IDLE_POLICY);
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS, Runnable::run)
        .execute(deferral::close);
    return deferral;
  }

  /** Restores the compiler's priority. Idempotent. */
  @Override
  public synchronized void close() {
    applyPolicy(LinuxScheduler.NORMAL_POLICY);
    threadIds = List.of();
  }

  private synchronized void applyPolicy(int policy) {
    threadIds.forEach(threadId -> ThreadClass.ORDINARY.applyPolicy(threadId, policy));
  }
}
