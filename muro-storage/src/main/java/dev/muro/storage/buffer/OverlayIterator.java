package dev.muro.storage.buffer;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges buffered writes into an iteration over the store below them. */
final class OverlayIterator implements StoreIterator {
  /** The write at {@code index} of {@code segment}. A higher sequence overrides a lower. */
  record Entry(Bytes key, Segment segment, int index, int sequence) {}

  private final Comparator<Bytes> keyOrder;
  private final PriorityQueue<Entry> entries;

  /** One for each base range. All are opened at once, because each pins the state that it reads. */
  private final ArrayDeque<StoreIterator> baseIterators = new ArrayDeque<>();

  /** The key of the first base iterator's entry, unless that was returned or overridden. */
  private @Nullable Bytes baseKey;

  private @Nullable Bytes currentKey;

  /** Null if the current entry is that of the first base iterator. */
  private @Nullable Bytes bufferedValue;

  /** {@code baseRanges} are the disjoint ranges to read from {@code base}, in ascending order. */
  OverlayIterator(
      List<Entry> buffered, StoreReader base, List<Span> baseRanges, Direction direction) {
    boolean forward = direction == Direction.FORWARD;
    keyOrder = forward ? Comparator.naturalOrder() : Comparator.reverseOrder();
    entries = new PriorityQueue<>(Math.max(1, buffered.size()), this::compareEntries);
    entries.addAll(buffered);
    for (Span range : forward ? baseRanges : baseRanges.reversed()) {
      baseIterators.add(base.openIterator(range, direction));
    }
  }

  @Override
  public boolean next() {
    currentKey = null;
    bufferedValue = null;
    while (bufferedValue == null) {
      loadBaseKey();
      Entry entry = entries.peek();
      if (entry == null || (baseKey != null && keyOrder.compare(baseKey, entry.key()) < 0)) {
        currentKey = baseKey;
        baseKey = null;
        return currentKey != null;
      }
      while (!entries.isEmpty() && entries.element().key().equals(entry.key())) {
        entries.remove();
      }
      if (entry.key().equals(baseKey)) {
        baseKey = null;
      }
      currentKey = entry.key();
      bufferedValue = entry.segment().getValue(entry.index());
    }
    return true;
  }

  @Override
  public Bytes getKey() {
    if (currentKey == null) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
    return currentKey;
  }

  @Override
  public Bytes getValue() {
    if (currentKey == null) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
    return bufferedValue == null ? baseIterators.getFirst().getValue() : bufferedValue;
  }

  @Override
  public void close() {
    baseIterators.forEach(StoreIterator::close);
    baseIterators.clear();
    entries.clear();
    baseKey = null;
    currentKey = null;
  }

  private void loadBaseKey() {
    while (baseKey == null && !baseIterators.isEmpty()) {
      if (baseIterators.getFirst().next()) {
        baseKey = baseIterators.getFirst().getKey();
      } else {
        baseIterators.removeFirst().close();
      }
    }
  }

  private int compareEntries(Entry first, Entry second) {
    int order = keyOrder.compare(first.key(), second.key());
    return order != 0 ? order : Integer.compare(second.sequence(), first.sequence());
  }
}
