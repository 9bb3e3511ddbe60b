package dev.muro.check.checker;

import dev.muro.check.history.Call;
import dev.muro.check.ledger.LedgerData;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The balances that one account can have had, given when its applied payments ran. */
final class BalanceTimeline {
  /** Beyond this many concurrent changes, only the lowest and highest balances are tested. */
  private static final int MAX_ENUMERATED_CHANGES = 14;

  /** A change that took effect during {@code call}, or later if its outcome was unknown. */
  record Change(Call call, long cents) {}

  /** A balance is {@code certainCents} plus any subset of {@code optionalCents}. */
  record Candidates(long certainCents, List<Long> optionalCents) {
    long computeMinimum() {
      return certainCents + optionalCents.stream().mapToLong(cents -> Math.min(0, cents)).sum();
    }

    boolean contains(long balanceCents) {
      if (balanceCents < 0) {
        return false;
      }
      if (optionalCents.size() <= MAX_ENUMERATED_CHANGES) {
        return hasSubset(0, balanceCents - certainCents);
      }
      long credits = optionalCents.stream().mapToLong(cents -> Math.max(0, cents)).sum();
      return balanceCents >= computeMinimum() && balanceCents <= certainCents + credits;
    }

    private boolean hasSubset(int firstIndex, long sum) {
      return sum == 0
          || (firstIndex < optionalCents.size()
              && (hasSubset(firstIndex + 1, sum - optionalCents.get(firstIndex))
                  || hasSubset(firstIndex + 1, sum)));
    }
  }

  private final NavigableMap<Long, List<Change>> changesByEnd = new TreeMap<>();
  private final NavigableMap<Long, Long> balancesByEnd = new TreeMap<>();
  private final List<Change> unknownChanges = new ArrayList<>();
  private long maxDurationMicros;

  BalanceTimeline(List<Change> changes) {
    for (Change change : changes) {
      Call call = change.call();
      if (call.wasAcknowledged()) {
        changesByEnd.computeIfAbsent(call.endMicros(), _ -> new ArrayList<>()).add(change);
        maxDurationMicros = Math.max(maxDurationMicros, call.endMicros() - call.startMicros());
      } else {
        unknownChanges.add(change);
      }
    }
    long balance = LedgerData.OPENING_CENTS;
    balancesByEnd.put(Long.MIN_VALUE, balance);
    for (Map.Entry<Long, List<Change>> entry : changesByEnd.entrySet()) {
      balance += entry.getValue().stream().mapToLong(Change::cents).sum();
      balancesByEnd.put(entry.getKey(), balance);
    }
  }

  /** Returns the balances of {@code range}, without the change of {@code observer} itself. */
  Candidates findCandidates(SnapshotRange range, Call observer) {
    List<Long> optionalCents =
        Stream.concat(
                changesByEnd
                    .subMap(
                        range.fromMicros(),
                        true,
                        Math.max(range.fromMicros(), range.toMicros() + maxDurationMicros),
                        true)
                    .values()
                    .stream()
                    .flatMap(List::stream),
                unknownChanges.stream())
            .filter(change -> range.allows(change.call()) && change.call().id() != observer.id())
            .map(Change::cents)
            .toList();
    return new Candidates(balancesByEnd.lowerEntry(range.fromMicros()).getValue(), optionalCents);
  }
}
