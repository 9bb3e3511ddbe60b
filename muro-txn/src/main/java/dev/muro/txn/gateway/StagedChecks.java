package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The deltas, conditions and reads of single keys that are too many for a prepare, and so travel
 * with the chunks of a staged commit. Thread-safe.
 */
final class StagedChecks {
  /** Has exactly one of {@code write}, {@code condition} and {@code read}. */
  record Item(
      Bytes key,
      @Nullable Write write,
      @Nullable Condition condition,
      @Nullable ObservedRead read) {
    static Item ofWrite(Write write) {
      return new Item(write.key(), write, null, null);
    }

    int getSizeBytes() {
      return write == null ? key.length() : write.getSizeBytes();
    }
  }

  static final Comparator<Item> KEY_ORDER = Comparator.comparing(Item::key);

  private final CommitPart remainder;
  private final List<Item> items = new ArrayList<>();

  /** By the start of each key space. Null until {@link #items} is sorted, off the node loop. */
  private @Nullable Map<Bytes, Span> coveringSpans;

  /** Takes the checks of {@code whole} if {@code mayStage} and they exceed {@code limits}. */
  StagedChecks(CommitPart whole, StagingLimits limits, boolean mayStage) {
    if (!mayStage
        || !limits.exceedsEntry(
            (int)
                SortedWrites.listDeltaCandidates(whole.writes()).stream()
                    .filter(Write::isDelta)
                    .count(),
            Math.max(whole.conditions().size(), whole.reads().size()))) {
      remainder = whole;
      return;
    }
    remainder = new CommitPart(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Write write : whole.writes()) {
      if (write.isDelta()) {
        items.add(Item.ofWrite(write));
      } else {
        remainder.writes().add(write);
      }
    }
    for (Condition condition : whole.conditions()) {
      if (condition.operation() == null) {
        items.add(new Item(condition.key(), null, condition, null));
      } else {
        remainder.conditions().add(condition);
      }
    }
    for (ObservedRead read : whole.reads()) {
      if (read.range().end() == null && !read.stamp().speculative()) {
        items.add(new Item(read.range().start(), null, null, read));
      } else {
        remainder.reads().add(read);
      }
    }
  }

  /** Returns what the prepares must carry. */
  CommitPart getRemainder() {
    return remainder;
  }

  /** Returns the items from {@code startKey} on, in key order, as a view. Not for the node loop. */
  synchronized List<Item> listItemsFrom(Bytes startKey) {
    var _ = getCoveringSpans();
    int position =
        Collections.binarySearch(
            items,
            new Item(startKey, null, null, null),
            (item, start) -> item.key().compareTo(start.key()) < 0 ? -1 : 1);
    return items.subList(-position - 1, items.size());
  }

  /** Returns the span of the items in the key space of {@code key}, or null if it has none. */
  synchronized @Nullable Span findCoveringSpan(Bytes key) {
    return getCoveringSpans().get(PackedWrites.getKeySpace(key).start());
  }

  private Map<Bytes, Span> getCoveringSpans() {
    if (coveringSpans == null) {
      coveringSpans = new HashMap<>();
      items.sort(KEY_ORDER);
      for (int start = 0, end = 0; start < items.size(); start = end) {
        Span keySpace = PackedWrites.getKeySpace(items.get(start).key());
        while (end < items.size() && keySpace.contains(items.get(end).key())) {
          end++;
        }
        coveringSpans.put(
            keySpace.start(),
            new Span(items.get(start).key(), items.get(end - 1).key().successor()));
      }
    }
    return coveringSpans;
  }
}
