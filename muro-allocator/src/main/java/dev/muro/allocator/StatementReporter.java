package dev.muro.allocator;

import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.WorkClass;
import dev.muro.planner.workload.StatementCount;
import dev.muro.planner.workload.StatementRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Yields this node's statement counts since its previous report. Confined to the node loop. */
final class StatementReporter {
  /** The design search needs rates over minutes, and the texts are larger than the samples. */
  private static final int INTERVAL_REPORTS = 5;

  private static final int MAX_STATEMENT_COUNT = 48;

  private final Environment environment;
  private Map<Long, StatementCount> previousTotals = Map.of();
  private List<StatementCount> pendingCounts = List.of();
  private long reportIndex;

  StatementReporter(Environment environment) {
    this.environment = environment;
  }

  /** Returns the counts that were collected, off the loop, after an earlier call. */
  List<StatementCount> drainCounts(StatementRegistry registry) {
    List<StatementCount> counts = pendingCounts;
    pendingCounts = List.of();
    if (reportIndex++ % INTERVAL_REPORTS == 0) {
      Futures.logFailure(
          environment
              .loop()
              .offload(WorkClass.BACKGROUND, () -> registry.listCounts(MAX_STATEMENT_COUNT))
              .thenAccept(this::subtractPrevious));
    }
    return counts;
  }

  private void subtractPrevious(List<StatementCount> totals) {
    List<StatementCount> counts = new ArrayList<>();
    Map<Long, StatementCount> nextTotals = new HashMap<>();
    for (StatementCount total : totals) {
      nextTotals.put(total.fingerprint(), total);
      StatementCount previous = previousTotals.get(total.fingerprint());
      // The total of a newly listed statement may cover any length of time.
      long executionCount =
          previous == null
              ? Math.min(1, total.executionCount())
              : total.executionCount() - previous.executionCount();
      if (executionCount > 0) {
        counts.add(
            total.withCounts(
                executionCount,
                previous == null ? 0 : Math.max(0, total.rowCount() - previous.rowCount())));
      }
    }
    previousTotals = nextTotals;
    pendingCounts = counts;
  }
}
