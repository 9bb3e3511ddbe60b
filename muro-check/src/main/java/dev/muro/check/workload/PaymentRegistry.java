package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.LedgerOperation.Window;
import dev.muro.check.history.Outcome;
import dev.muro.check.history.RunClock;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Assigns payment ids, and knows which payments a snapshot may have or lack. Thread-safe. */
final class PaymentRegistry {
  private final NavigableSet<Long> runningIds = new TreeSet<>();
  private final NavigableSet<Long> unknownIds = new TreeSet<>();

  /** For each time at which it rose, the lowest id of a payment that had not ended. */
  private final NavigableMap<Long, Long> firstOpenIds = new TreeMap<>(Map.of(Long.MIN_VALUE, 1L));

  private final RunClock clock;
  private long nextId = 1;

  PaymentRegistry(RunClock clock) {
    this.clock = clock;
  }

  synchronized long startPayment() {
    runningIds.add(nextId);
    return nextId++;
  }

  synchronized void endPayment(long paymentId, Call call) {
    if (call.outcome() == Outcome.UNKNOWN) {
      unknownIds.add(paymentId);
    }
    runningIds.remove(paymentId);
    long firstOpenId = runningIds.isEmpty() ? nextId : runningIds.first();
    if (firstOpenId > paymentId) {
      firstOpenIds.put(clock.getMicros(), firstOpenId);
    }
  }

  /** Returns the window of a read that starts after this call. */
  synchronized Window getWindow(long maxStalenessMicros) {
    long firstId = firstOpenIds.lowerEntry(clock.getMicros() - maxStalenessMicros).getValue();
    return new Window(firstId, List.copyOf(unknownIds.headSet(firstId)));
  }
}
