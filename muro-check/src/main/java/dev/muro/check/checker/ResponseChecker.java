package dev.muro.check.checker;

import dev.muro.bench.cluster.FailureKind;
import dev.muro.check.history.Call;
import dev.muro.check.history.Call.Failure;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FaultEvent.CutOff;
import dev.muro.check.history.FaultEvent.NodeStop;
import dev.muro.check.history.History;
import dev.muro.check.history.Interruption;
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
  private static final String CANCELLED = "57014";
  private static final long REFUSAL_DEADLINE_MICROS = 5_000_000;
  private static final long INTERRUPTION_DEADLINE_MICROS = 1_000_000;

  /**
   * A statement that met no fault for this long has less than {@link #DETECTION_MICROS} left, so
   * its deadline counts from the fault.
   */
  private static final long LATE_FAULT_MICROS = 3_000_000;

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
      checkInterruption(history, operation, findings);
      if (wasInterruptedByClient(operation)) {
        continue;
      }
      if (failure != null) {
        checkFailure(history, operation, previous, failure, findings);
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

  private static void checkInterruption(History history, Operation operation, Findings findings) {
    Call call = operation.call();
    Failure failure = call.failure();
    if (failure == null
        || !(operation instanceof LedgerOperation.Payment payment)
        || payment.abandonment() == null
        || history.hasExternalFaults()) {
      return;
    }
    Long interruptedAtMicros = payment.abandonment().interruptedAtMicros();
    boolean isLockTimeout = payment.abandonment().interruption() == Interruption.LOCK_TIMEOUT;
    // A lock wait can begin after a stall, and a fault can hide the outcome of a sent commit.
    boolean mayStall =
        isLockTimeout
            || (failure.commitSent()
                && history.hasFaultBetween(call.startMicros(), call.endMicros()));
    long deadlineMicros = INTERRUPTION_DEADLINE_MICROS + (mayStall ? REFUSAL_DEADLINE_MICROS : 0);
    if (interruptedAtMicros != null
        && computeRunningMicros(history, call, interruptedAtMicros) > deadlineMicros) {
      findings.add(Anomaly.LATE_INTERRUPTION, "%s after %s", call, payment.abandonment());
    }
  }

  /**
   * Returns the time from {@code fromMicros} to the end of {@code call}, less its node's pauses.
   */
  private static long computeRunningMicros(History history, Call call, long fromMicros) {
    long pausedMicros =
        history.listStops(call.node()).stream()
            .mapToLong(stop -> stop.computePausedMicros(fromMicros, call.endMicros()))
            .sum();
    return call.endMicros() - fromMicros - pausedMicros;
  }

  private static boolean hasBrokenConnection(NodeStop stop, @Nullable Call previous, Call call) {
    if (call.hasFailedWith(CANNOT_CONNECT)) {
      return stop.wasDownBetween(call.startMicros(), call.endMicros());
    }
    if (previous == null || hasLostConnection(previous)) {
      return stop.wasKilledBetween(call.startMicros(), call.endMicros());
    }
    // A client notices only at its next call that its idle connection's process was killed, and
    // can read that process's last answer after its exit.
    return stop.wasKilledBetween(previous.startMicros(), call.endMicros())
        && previous.endMicros() <= stop.endMicros();
  }

  private static boolean hasLostConnection(Call call) {
    Failure failure = call.failure();
    return failure != null && classify(failure) == FailureKind.CONNECTION_LOST;
  }

  private static void checkFailure(
      History history,
      Operation operation,
      @Nullable Call previous,
      Failure failure,
      Findings findings) {
    Call call = operation.call();
    FailureKind kind = classify(failure);
    boolean isExpected =
        switch (kind) {
          case CONNECTION_LOST -> true;
          case UNAVAILABLE -> !call.hasFailedWith(CANCELLED);
          case CONFLICT -> operation.hasWrites() || operation instanceof Operation.GroupMove;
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
    } else if (!history.hasExternalFaults()) {
      checkFailureCause(history, call, previous, failure, findings);
    }
  }

  private static void checkFailureCause(
      History history, Call call, @Nullable Call previous, Failure failure, Findings findings) {
    FailureKind kind = classify(failure);
    if (kind == FailureKind.CONNECTION_LOST
        && history.listStops(call.node()).stream()
            .noneMatch(stop -> hasBrokenConnection(stop, previous, call))) {
      findings.add(Anomaly.CONNECTION_LOST, "%s", call);
    }
    if ((kind == FailureKind.UNAVAILABLE || kind == FailureKind.OUTCOME_UNKNOWN)
        && !history.hasFaultBetween(call.startMicros(), call.endMicros())) {
      findings.add(Anomaly.UNJUSTIFIED_REFUSAL, "%s", call);
    }
    if (call.hasFailedWith(UNAVAILABLE)) {
      long startMicros = failure.statementStartMicros();
      long faultMicros =
          history.findFirstFaultStart(startMicros, call.endMicros()).orElse(startMicros);
      long fromMicros = faultMicros - startMicros > LATE_FAULT_MICROS ? faultMicros : startMicros;
      if (computeRunningMicros(history, call, fromMicros) > REFUSAL_DEADLINE_MICROS) {
        findings.add(Anomaly.LATE_REFUSAL, "%s", call);
      }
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
    long dueMicros = Math.max(call.startMicros(), cutOff.startMicros()) + REFUSAL_DEADLINE_MICROS;
    boolean isDetected = call.startMicros() > cutOff.startMicros() + DETECTION_MICROS;
    // These never idle or compute for long, so the partition stalls them at once.
    boolean isShortWrite =
        operation.hasWrites()
            && (operation instanceof Operation.Transfer
                || operation instanceof Operation.ListTransaction);
    // A call may succeed after the partition ends, unless its refusal was due before that.
    if ((isDetected || isShortWrite)
        && dueMicros < cutOff.endMicros()
        && call.endMicros() > cutOff.endMicros()) {
      findings.add(Anomaly.LATE_REFUSAL, "%s at a cut-off site", call);
    }
    if (call.startMicros() < cutOff.startMicros() || call.endMicros() > cutOff.endMicros()) {
      return;
    }
    Failure failure = call.failure();
    if (failure == null) {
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
