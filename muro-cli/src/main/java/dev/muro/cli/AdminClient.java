package dev.muro.cli;

import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.status.StatusOperations;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Reads the admin service of the first node of {@code session} that answers. */
record AdminClient(OperatorSession session) {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  <R> R callAnyNode(Operation<StatusOperations.Request, R> operation) throws IOException {
    String lastFailure = "";
    for (String nodeName : session.listNodeNames()) {
      try {
        return session.call(nodeName, operation, new StatusOperations.Request(), TIMEOUT);
      } catch (IOException e) {
        lastFailure = nodeName + ": " + e.getMessage();
      }
    }
    throw new IOException("no node answers; " + lastFailure);
  }

  /**
   * Prints each change in the progress of the jobs of {@code kind} to standard error, until the
   * result is closed.
   */
  Closeable startProgressReport(String kind) {
    AtomicBoolean isClosed = new AtomicBoolean();
    Thread.ofPlatform()
        .daemon()
        .name("job-progress")
        .start(
            () -> {
              Set<String> printedLines = new HashSet<>();
              LockSupport.parkNanos(PROGRESS_INTERVAL.toNanos());
              while (!isClosed.get()) {
                listProgressLines(kind).stream()
                    .filter(printedLines::add)
                    .forEach(System.err::println);
                LockSupport.parkNanos(PROGRESS_INTERVAL.toNanos());
              }
            });
    return () -> isClosed.set(true);
  }

  private List<String> listProgressLines(String kind) {
    try {
      return callAnyNode(StatusOperations.LIST_JOBS).jobs().stream()
          .filter(job -> job.kind().equals(kind))
          .map(StatusOperations.JobProgress::formatLine)
          .toList();
    } catch (IOException _) {
      // The command itself reports an outage.
      return List.of();
    }
  }
}
