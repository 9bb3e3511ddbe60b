package dev.muro.exec.operator;

import dev.muro.exec.plan.PlanNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** What each plan node did during one execution, by node identifier. Thread-safe. */
public final class PlanCounters {
  private static final int COUNTER_COUNT = Counter.values().length;

  private final AtomicLongArray values;

  /** Creates zero counters for each node of {@code plan}. */
  public PlanCounters(PlanNode plan) {
    values = new AtomicLongArray(COUNTER_COUNT * plan.countNodes());
  }

  /** Adds {@code amount} to a counter of {@code nodeId}. */
  public void add(int nodeId, Counter counter, long amount) {
    values.addAndGet(COUNTER_COUNT * nodeId + counter.ordinal(), amount);
  }

  /** Returns a counter of {@code nodeId}. */
  public long get(int nodeId, Counter counter) {
    return values.get(COUNTER_COUNT * nodeId + counter.ordinal());
  }

  /** Returns the sum of {@code counter} over all plan nodes. */
  public long sum(Counter counter) {
    return IntStream.range(0, values.length() / COUNTER_COUNT)
        .mapToLong(nodeId -> get(nodeId, counter))
        .sum();
  }

  /** Returns all values, for {@link #addAll} on another node. */
  public List<Long> toList() {
    return IntStream.range(0, values.length()).mapToObj(values::get).toList();
  }

  /** Adds the {@link #toList} of other counters of the same plan. */
  public void addAll(List<Long> otherValues) {
    for (int index = 0; index < otherValues.size(); index++) {
      values.addAndGet(index, otherValues.get(index));
    }
  }
}
