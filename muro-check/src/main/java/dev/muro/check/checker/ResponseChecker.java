package dev.muro.check.checker;

import dev.muro.bench.cluster.FailureKind;
import dev.muro.check.history.Call;
import dev.muro.check.history.Call.Failure;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FaultEvent.CutOff;
import dev.muro.check.history.History;
import dev.muro.check.history.LedgerOperation;
import dev.muro.check.history.Operation;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks the form of each answer: its SQLSTATE, its delay and its stale-read notice. */
final class ResponseChecker {
  private static final String UNAVAILABLE = "57P03";
  private static final String CANNOT_CONNECT = "08001";
  private static final String PAUSE = "pause";
  private static final long REFUSAL_DEADLINE_MICROS = 5_000_000;

  /** A site knows that it is cut off after this time, when its leases have expired. */
  private static final long DETECTION_MICROS = 2_000_000;

  /** The allocator or a rewrite has removed the group, is moving it, or has made the move fail. */
  private static final List<String> MOVE_CONFLICTS = List.of("42704", "55006", "55000");

  private ResponseChecker() {}

  static void check(History history, Findings findings) {
    Map<String, Call> lastCallByClient = new HashMap<>();
    for (Operation operation : history.operations()) {
      Call call = operation.call();
      Call previous = lastCallByClient.put(call.client(), call);
      Failure failure = call.failure();
      if (wasInterruptedByClient(operation)) {
        continue;
      }
      if (failure != null) {
        boolean wasSiteStopped =
            history.hasExternalFaults()
                || history.faults().stream()
                    .anyMatch(
                        fault ->
                            fault.hasStoppedSite(call.site(), call.startMicros(), call.endMicros())
                                || hasKilledIdleConnection(fault, previous, call));
        checkFailure(operation, failure, wasSiteStopped, findings);
      }
      checkStaleMarks(operation, findings);
      for (FaultEvent fault : history.faults()) {
        CutOff cutOff = fault.cutOff();
        if (cutOff != null && cutOff.site().equals(call.site())) {
          checkCutOff(operation, cutOff, findings);
        }
      }
    }
  }

  private static boolean wasInterruptedByClient(Operation operation) {
    Failure failure = operation.call().failure();
    return failure != null
        && operation instanceof LedgerOperation.Payment payment
        && payment.abandonment() != null
        && payment.abandonment().interruption().canCause(failure.sqlState());
  }

  private static boolean isLedgerTransfer(Operation operation) {
    return operation instanceof LedgerOperation.Payment payment && payment.form() != null;
  }

  /** A client notices only at its next call that its idle connection's process was killed. */
  private static boolean hasKilledIdleConnection(
      FaultEvent fault, @Nullable Call previous, Call call) {
    return previous != null
        && !hasLostConnection(previous)
        && hasLostConnection(call)
        && !call.hasFailedWith(CANNOT_CONNECT)
        && !fault.kind().equals(PAUSE)
        && fault.hasStoppedSite(call.site(), previous.endMicros(), call.startMicros());
  }

  private static boolean hasLostConnection(Call call) {
    Failure failure = call.failure();
    return failure != null && classify(failure) == FailureKind.CONNECTION_LOST;
  }

  private static void checkFailure(
      Operation operation, Failure failure, boolean wasSiteStopped, Findings findings) {
    Call call = operation.call();
    FailureKind kind = classify(failure);
    boolean isExpected =
        switch (kind) {
          case UNAVAILABLE, CONNECTION_LOST -> true;
          case CONFLICT -> !(operation instanceof LedgerOperation.Read);
          case OUTCOME_UNKNOWN -> failure.commitSent();
          case DUPLICATE_KEY -> operation instanceof Operation.Claim || isLedgerTransfer(operation);
          case CHECK_VIOLATION ->
              operation instanceof Operation.Transfer || isLedgerTransfer(operation);
          case UNEXPECTED ->
              operation instanceof Operation.GroupMove
                  && MOVE_CONFLICTS.contains(failure.sqlState());
        };
    if (call.hasFailedWith(Failure.WRONG_ROW_COUNT)) {
      findings.add(Anomaly.WRONG_ROW_COUNT, "%s", call);
    } else if (!isExpected) {
      findings.add(Anomaly.UNEXPECTED_SQLSTATE, "%s", call);
    } else if (!wasSiteStopped && kind == FailureKind.CONNECTION_LOST) {
      findings.add(Anomaly.CONNECTION_LOST, "%s", call);
    } else if (!wasSiteStopped
        && call.hasFailedWith(UNAVAILABLE)
        && call.endMicros() - failure.statementStartMicros() > REFUSAL_DEADLINE_MICROS) {
      findings.add(Anomaly.LATE_REFUSAL, "%s", call);
    }
  }

  private static void checkStaleMarks(Operation operation, Findings findings) {
    List<@Nullable Long> marks = operation.listStaleMarks();
    if (marks.stream().allMatch(Objects::isNull)) {
      return;
    }
    if (operation.maxStalenessMicros() == 0 || operation.hasWrites()) {
      findings.add(Anomaly.UNREQUESTED_STALE_READ, "%s", operation.call());
    } else if (marks.stream().distinct().count() > 1) {
      findings.add(Anomaly.WRONG_STALE_TIMESTAMP, "%s read as of %s", operation.call(), marks);
    }
  }

  private static void checkCutOff(Operation operation, CutOff cutOff, Findings findings) {
    Call call = operation.call();
    if (call.startMicros() < cutOff.startMicros() || call.startMicros() > cutOff.endMicros()) {
      return;
    }
    boolean isDetected = call.startMicros() > cutOff.startMicros() + DETECTION_MICROS;
    Failure failure = call.failure();
    if (call.endMicros() > cutOff.endMicros()) {
      // It may succeed after the partition ends, unless its refusal was due before that.
      if (isDetected && call.startMicros() + REFUSAL_DEADLINE_MICROS < cutOff.endMicros()) {
        findings.add(Anomaly.LATE_REFUSAL, "%s at a cut-off site", call);
      }
    } else if (failure == null) {
      if (operation.hasWrites() || (isDetected && operation.listStaleMarks().contains(null))) {
        findings.add(Anomaly.CUT_OFF_SITE_ANSWERED, "%s", call);
      }
    } else if (isDetected
        && !call.hasFailedWith(UNAVAILABLE)
        && classify(failure) != FailureKind.CONNECTION_LOST) {
      findings.add(Anomaly.UNEXPECTED_SQLSTATE, "%s at a cut-off site", call);
    }
  }

  private static FailureKind classify(Failure failure) {
    return FailureKind.classify(new SQLException(failure.message(), failure.sqlState()));
  }
}
