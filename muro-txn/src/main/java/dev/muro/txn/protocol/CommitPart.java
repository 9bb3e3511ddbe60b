package dev.muro.txn.protocol;

import dev.muro.common.EncodedWith;
import java.util.ArrayList;
import java.util.List;

/**
 * The share of a transaction that falls into one group.
 *
 * @param writes sorted by key, without duplicates
 */
public record CommitPart(
    @EncodedWith(PackedWrites.ListCodec.class) List<Write> writes,
    List<Condition> conditions,
    List<ObservedRead> reads) {
  /** Returns the ranges that were read or have a condition. */
  public List<KeyRange> listReadRanges() {
    List<KeyRange> ranges = new ArrayList<>(conditions.size() + reads.size());
    conditions.forEach(condition -> ranges.add(KeyRange.ofKey(condition.key())));
    reads.forEach(read -> ranges.add(read.range()));
    return ranges;
  }

  /** Returns every range that this part reads or writes. */
  public List<KeyRange> listRanges() {
    List<KeyRange> ranges = listReadRanges();
    for (int index = 0; index < writes.size(); index++) {
      ranges.add(
          KeyRange.ofKey(
              writes instanceof PackedWrites packed
                  ? packed.getKey(index)
                  : writes.get(index).key()));
    }
    return ranges;
  }

  /** Returns whether the part consists of one delta and nothing else. */
  public boolean isSingleDelta() {
    return writes.size() == 1
        && writes.getFirst().isDelta()
        && conditions.isEmpty()
        && reads.isEmpty();
  }
}
