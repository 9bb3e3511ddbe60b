package dev.muro.cli.warmup;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs short transactions on a {@link ScratchCluster} until the JVM has compiled their paths: those
 * of gateways, leaders, followers and mirrors. See journal/code-warm-up.md.
 */
public final class CodeWarmUp {
  /** The system property with the longest time of a warm-up. Without it, there is none. */
  public static final String SECONDS_PROPERTY = "muro.warmUpSeconds";

  private static final Logger LOG = LoggerFactory.getLogger(CodeWarmUp.class);
  private static final int CLIENT_COUNT = 12;

  /** Leaves most of the processors to the compiler, which needs only a few thousand calls. */
  private static final Duration CLIENT_PAUSE = Duration.ofMillis(10);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** The code is compiled once this many checks in a row have seen little compilation. */
  private static final int MIN_QUIET_CHECK_COUNT = 12;

  private static final long MIN_TRANSACTION_COUNT = 10_000;

  /** With cold code on one core, the scratch cluster can lose its leases during the setup. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final BooleanSupplier isCancelled;
  private final long deadlineNanos;
  private final LongAdder transactionCount = new LongAdder();
  private volatile boolean hasEnded;

  /**
   * Creates a warm-up that ends after {@code maxDuration} from now, or once {@code isCancelled}.
   */
  public CodeWarmUp(Duration maxDuration, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.deadlineNanos = System.nanoTime() + maxDuration.toNanos();
  }

  /**
   * Runs in {@code directory}, and returns the number of transactions. A failure is only logged,
   * since cold code is merely slow.
   */
  public long runWorkload(Path directory) throws InterruptedException {
    LOG.info("warming up the code on a scratch cluster, whose nodes are named warmup-N");
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      if (tryRunCluster(directory.resolve("attempt-" + attempt)) || mustEnd()) {
        break;
      }
    }
    LOG.info("the warm-up has ended after {} transactions", transactionCount);
    return transactionCount.sum();
  }

  private boolean tryRunCluster(Path directory) throws InterruptedException {
    try (ScratchCluster cluster = new ScratchCluster()) {
      cluster.startNodes(directory);
      try (Connection connection = cluster.openConnection(0)) {
        WarmUpClient.createTables(connection, this::mustEnd);
      }
      runClients(cluster);
      return true;
    } catch (IOException | SQLException | RuntimeException e) {
      LOG.warn("the warm-up of the code failed", e);
      return false;
    }
  }

  private boolean mustEnd() {
    return hasEnded || System.nanoTime() - deadlineNanos > 0 || isCancelled.getAsBoolean();
  }

  private void runClients(ScratchCluster cluster) throws IOException, InterruptedException {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        IntStream.range(0, mustEnd() ? 0 : CLIENT_COUNT)
            .forEach(index -> clients.execute(() -> runClient(cluster, index % 3)));
        for (int quietCount = 0; quietCount < MIN_QUIET_CHECK_COUNT && !mustEnd(); ) {
          long initialMillis = compiler.getTotalCompilationTime();
          Thread.sleep(CHECK_INTERVAL);
          cluster.checkHealth();
          boolean isQuiet =
              compiler.getTotalCompilationTime() - initialMillis < CHECK_INTERVAL.toMillis() / 2;
          quietCount =
              isQuiet && transactionCount.sum() >= MIN_TRANSACTION_COUNT ? quietCount + 1 : 0;
        }
      } finally {
        hasEnded = true;
      }
    }
  }

  private void runClient(ScratchCluster cluster, int nodeIndex) {
    try (Connection connection = cluster.openConnection(nodeIndex)) {
      WarmUpClient client =
          new WarmUpClient(connection, ScratchCluster.SITES.get(nodeIndex).equals("a") ? 0 : 1);
      while (!hasEnded && !connection.isClosed()) {
        try {
          client.runTransaction();
          transactionCount.increment();
        } catch (SQLException e) {
          LOG.debug("a transaction of the warm-up failed", e);
        }
        LockSupport.parkNanos(CLIENT_PAUSE.toNanos());
      }
    } catch (SQLException e) {
      LOG.warn("a client of the warm-up failed", e);
    }
  }
}
