package dev.muro.table.read;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.table.IndexKeys;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Scans a suffix span in all selected parts at once, and merges them by suffix. Each part keeps
 * what it has read ahead of the others, so a narrow part is not read again for each page of a wide
 * one.
 */
final class PartMerger implements PartReader {
  private static final int MIN_PART_BYTES = 4096;

  /** Narrow parts end at the row limit, so equal shares would leave most of a round unused. */
  private static final int MAX_FULL_BUDGET_PARTS = 4;

  private static final class Part {
    /** Entries by suffix, in scan order. */
    final Deque<KeyValue> buffer = new ArrayDeque<>();

    @Nullable Span unreadKeys;
    int lastPageRowCount;

    Part(Span keys) {
      unreadKeys = keys;
    }
  }

  private record SliceParts(int slice, List<Part> parts) {}

  private final PartSelection selection;
  private final boolean reverse;
  private final Comparator<Bytes> order;
  private final List<SliceParts> slices = new ArrayList<>();
  private final List<Part> allParts = new ArrayList<>();
  private final List<Part> requestedParts = new ArrayList<>();

  PartMerger(PartSelection selection, Span keys) {
    this.selection = selection;
    TableScan scan = selection.getScan();
    reverse = scan.reverse();
    order = reverse ? Comparator.reverseOrder() : Comparator.naturalOrder();
    Span suffixes = StorageKeys.getSuffixes(keys);
    for (int slice = 0; slice < scan.table().layout().slices().size(); slice++) {
      if (scan.slices().containsSlice(slice)) {
        List<Part> parts = new ArrayList<>();
        for (int position = 0; position < selection.getGroupCount(); position++) {
          parts.add(
              new Part(StorageKeys.createSpan(selection.getKeySpaceId(slice, position), suffixes)));
        }
        slices.add(new SliceParts(slice, parts));
        allParts.addAll(parts);
      }
    }
  }

  @Override
  public void appendRequests(List<ReadRequest> requests, int maxRows, int maxBytes) {
    requestedParts.clear();
    for (Part part : allParts) {
      // Refilling only empty buffers would cost a round for each of several equally dense parts.
      if (part.unreadKeys != null && part.buffer.size() <= part.lastPageRowCount / 2) {
        requestedParts.add(part);
      }
    }
    for (Part part : requestedParts) {
      int partBytes =
          Math.max(
              MIN_PART_BYTES,
              maxBytes / Math.ceilDiv(requestedParts.size(), MAX_FULL_BUDGET_PARTS));
      requests.add(
          new ReadRequest.Scan(requireNonNull(part.unreadKeys), reverse, maxRows, partBytes));
    }
  }

  @Override
  public void consumeResults(Iterator<ReadResult> results, Consumer<@Nullable Object[]> sink) {
    for (Part part : requestedParts) {
      ReadResult result = results.next();
      for (KeyValue entry : result.rows()) {
        part.buffer.add(new KeyValue(StorageKeys.getSuffix(entry.key()), entry.value()));
      }
      part.lastPageRowCount = result.rows().size();
      part.unreadKeys = result.resumeSpan();
    }
    Predicate<Bytes> isComplete = findCompleteSuffixes();
    List<@Nullable Object[]> rows = new ArrayList<>();
    slices.forEach(slice -> joinGroups(slice, isComplete, rows));
    if (slices.size() > 1) {
      rows.sort(Comparator.comparing(IndexKeys::getStorageKey, order));
    }
    rows.forEach(sink);
  }

  @Override
  public boolean isDone() {
    return allParts.stream().allMatch(part -> part.unreadKeys == null);
  }

  /** Returns the test for the suffixes that every part has read past. */
  private Predicate<Bytes> findCompleteSuffixes() {
    Bytes frontier =
        allParts.stream()
            .map(part -> part.unreadKeys)
            .filter(Objects::nonNull)
            .map(keys -> StorageKeys.getSuffix(reverse ? keys.end() : keys.start()))
            .min(order)
            .orElse(null);
    return suffix -> frontier == null || (suffix.compareTo(frontier) < 0) != reverse;
  }

  private void joinGroups(
      SliceParts slice, Predicate<Bytes> isComplete, List<@Nullable Object[]> rows) {
    List<Part> parts = slice.parts();
    Deque<KeyValue> leading = parts.getFirst().buffer;
    while (!leading.isEmpty() && isComplete.test(leading.getFirst().key())) {
      KeyValue entry = leading.removeFirst();
      @Nullable Object[] row = selection.decodeRow(slice.slice(), entry.key(), entry.value());
      if (row == null) {
        continue;
      }
      for (int position = 1; position < parts.size(); position++) {
        Deque<KeyValue> buffer = parts.get(position).buffer;
        while (!buffer.isEmpty() && order.compare(buffer.getFirst().key(), entry.key()) <= 0) {
          KeyValue other = buffer.removeFirst();
          if (other.key().equals(entry.key())) {
            selection.decodeGroup(position, other.value(), row);
          }
        }
      }
      rows.add(row);
    }
    // Entries without a row would keep their part from being refilled.
    for (Part part : parts) {
      while (!part.buffer.isEmpty() && isComplete.test(part.buffer.getFirst().key())) {
        part.buffer.removeFirst();
      }
    }
  }
}
