package dev.muro.cli.recovery;

import dev.muro.net.operator.OperatorSession;
import dev.muro.replica.recovery.RecoveryChannel;
import dev.muro.replica.recovery.RecoveryProtocol;
import dev.muro.server.recovery.RecoveryService;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reaches the nodes through their peer ports. */
public record OperatorRecoveryChannel(OperatorSession session) implements RecoveryChannel {
  /** Each run waits this long for the lost nodes whose hosts drop packets. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  /** A replay can take minutes, and an installation copies the data that it quarantines. */
  private static final Duration DISK_WORK_TIMEOUT = Duration.ofHours(1);

  @Override
  public List<String> listNodeNames() {
    return session.listNodeNames();
  }

  @Override
  public Replies callNodes(Collection<String> nodeNames, RecoveryProtocol.Request request) {
    boolean hasDiskWork =
        request instanceof RecoveryProtocol.Replay || request instanceof RecoveryProtocol.Install;
    var replies =
        session.callAll(
            nodeNames,
            RecoveryService.OPERATION,
            request,
            hasDiskWork ? DISK_WORK_TIMEOUT : CALL_TIMEOUT);
    Map<String, String> failures = new TreeMap<>();
    replies
        .failures()
        .forEach((name, failure) -> failures.put(name, String.valueOf(failure.getMessage())));
    return new Replies(replies.responses(), failures);
  }

  @Override
  public void waitBeforeRetry() throws IOException {
    try {
      Thread.sleep(Duration.ofSeconds(1));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the recovery was interrupted; repeat the command");
    }
  }
}
