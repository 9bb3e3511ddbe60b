package dev.muro.bench.bank;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes {@code count(*), sum(money)} per group. */
final class GroupTotals {
  private record Total(long rowCount, long sumCents) {
    Total add(Total other) {
      return new Total(rowCount + other.rowCount, sumCents + other.sumCents);
    }
  }

  private final Map<String, Total> totals = new TreeMap<>();

  void add(String groupKey, long cents) {
    totals.merge(groupKey, new Total(1, cents), Total::add);
  }

  void addAll(GroupTotals other) {
    other.totals.forEach((groupKey, total) -> totals.merge(groupKey, total, Total::add));
  }

  List<String> formatRows() {
    return totals.entrySet().stream()
        .map(
            entry ->
                Audit.formatRow(
                    entry.getKey(),
                    entry.getValue().rowCount(),
                    Bank.toMoney(entry.getValue().sumCents())))
        .sorted()
        .toList();
  }
}
