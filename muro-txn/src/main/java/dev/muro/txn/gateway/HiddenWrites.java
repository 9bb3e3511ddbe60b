package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.txn.protocol.Write;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The buffered writes that a statement's snapshot sees in place of later ones. */
final class HiddenWrites {
  private static final long ENTRY_HEAP_BYTES = 128;

  private final List<Span> spans;
  private final LedgerAccount memory;
  private final NavigableMap<Bytes, Optional<Write>> earlierWrites = new TreeMap<>();
  private long heapBytes;

  /** Most statements have read all their rows by then, so only a later read fails. */
  private boolean isOutOfMemory;

  HiddenWrites(List<Span> spans, LedgerAccount memory) {
    this.spans = spans;
    this.memory = memory;
  }

  /** Precedes a write of {@code key}, whose present write {@code finder} returns. */
  void recordWrite(Bytes key, Function<Bytes, @Nullable Write> finder) {
    if (isOutOfMemory
        || earlierWrites.containsKey(key)
        || spans.stream().noneMatch(span -> span.contains(key))) {
      return;
    }
    Write earlier = finder.apply(key);
    earlierWrites.put(key, Optional.ofNullable(earlier));
    heapBytes += ENTRY_HEAP_BYTES + (earlier == null ? key.length() : earlier.getSizeBytes());
    if (!memory.tryGrowTo(heapBytes)) {
      isOutOfMemory = true;
      close();
    }
  }

  /** Returns the write of {@code key} that the snapshot sees if the buffer has {@code latest}. */
  @Nullable Write selectWrite(Bytes key, @Nullable Write latest) {
    checkComplete();
    return earlierWrites.getOrDefault(key, Optional.ofNullable(latest)).orElse(null);
  }

  /** The same for all writes of a span. */
  ScanOverlay selectWrites(ScanOverlay latest) {
    checkComplete();
    Map<Bytes, Optional<Write>> merged =
        new TreeMap<>(earlierWrites.subMap(latest.span().start(), latest.span().end()));
    if (merged.isEmpty()) {
      return latest;
    }
    latest.writes().forEach(write -> merged.putIfAbsent(write.key(), Optional.of(write)));
    return new ScanOverlay(
        latest.span(), merged.values().stream().flatMap(Optional::stream).toList());
  }

  void close() {
    earlierWrites.clear();
    memory.close();
  }

  private void checkComplete() {
    if (isOutOfMemory) {
      throw new MuroException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the transaction has changed too many rows that the statement has yet to read");
    }
  }
}
