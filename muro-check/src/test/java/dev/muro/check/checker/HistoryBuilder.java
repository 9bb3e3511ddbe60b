package dev.muro.check.checker;

import dev.muro.check.history.Call;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FinalState;
import dev.muro.check.history.History;
import dev.muro.check.history.LedgerState;
import dev.muro.check.history.ListStep;
import dev.muro.check.history.Operation;
import dev.muro.check.history.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds small histories at the site hq, with two accounts of 100. Times are in milliseconds. */
final class HistoryBuilder {
  final List<Operation> operations = new ArrayList<>();
  final List<FaultEvent> faults = new ArrayList<>();
  final FinalState state;
  private long lastCallId;

  HistoryBuilder() {
    this(null);
  }

  HistoryBuilder(LedgerState ledger) {
    state =
        new FinalState(
            new HashMap<>(),
            new HashMap<>(Map.of(1L, 100L, 2L, 100L)),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new HashMap<>(),
            new ArrayList<>(),
            ledger);
  }

  static ListStep appendTo(long key, long element) {
    return new ListStep.Append(key, element);
  }

  static ListStep readList(long key, Long... elements) {
    return new ListStep.Read(key, List.of(elements), null);
  }

  static ListStep readStaleList(long key, long asOfMillis, Long... elements) {
    return new ListStep.Read(key, List.of(elements), asOfMillis * 1000);
  }

  Call createSuccess(long startMillis, long endMillis) {
    return createCall(startMillis, endMillis, Outcome.ACKNOWLEDGED, null);
  }

  Call createFailure(long startMillis, long endMillis, String sqlState) {
    boolean isUnknown = sqlState.equals("40003") || sqlState.startsWith("08");
    return createCall(
        startMillis,
        endMillis,
        isUnknown ? Outcome.UNKNOWN : Outcome.REFUSED,
        new Call.Failure(sqlState, "", startMillis * 1000, isUnknown));
  }

  Call createCall(long startMillis, long endMillis, Outcome outcome, Call.Failure failure) {
    return new Call(
        ++lastCallId,
        "probe-hq-0",
        "hq",
        "hq-1",
        startMillis * 1000,
        endMillis * 1000,
        outcome,
        failure);
  }

  void addTransaction(Call call, ListStep... steps) {
    addStaleTransaction(call, 0, steps);
  }

  void addStaleTransaction(Call call, long maxStalenessMillis, ListStep... steps) {
    operations.add(new Operation.ListTransaction(call, maxStalenessMillis * 1000, List.of(steps)));
  }

  /** Adds a fault that justifies 57P03 and 40003. */
  void addRemoteFault() {
    faults.add(new FaultEvent("partition", List.of("r01"), List.of(), 0, 10_000, null));
  }

  void setFinalList(long key, Long... elements) {
    state.lists().put(key, List.of(elements));
  }

  Set<Anomaly> findAnomalies() {
    Findings findings = new Findings();
    HistoryChecker.check(
        new History("", false, 2, 100, operations, faults, state), Duration.ofMillis(5), findings);
    return findings.getAnomalies();
  }
}
