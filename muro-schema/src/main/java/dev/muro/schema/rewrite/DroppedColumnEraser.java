package dev.muro.schema.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import dev.muro.types.RowCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sets the dropped columns to NULL in the rows that this node leads. It uses ordinary transactions,
 * so no schema change waits for it. Confined to one thread.
 */
public final class DroppedColumnEraser {
  /** A batch can fail a concurrent writer with 40001, which migration tools do not retry. */
  private static final Duration START_DELAY = Duration.ofSeconds(60);

  /** After this time, the progress is saved and the layout is read again. */
  private static final Duration ROUND_DURATION = Duration.ofSeconds(20);

  private static final Duration BATCH_INTERVAL = Duration.ofMillis(200);
  private static final int BATCH_ROWS = 512;
  private static final int BATCH_BYTES = 1 << 20;

  /** The keys of a table that have no value of {@code columns}, while it has {@code keySpaces}. */
  private record Progress(List<Integer> columns, List<Span> keySpaces, List<Span> erasedSpans) {
    static final Codec<Progress> CODEC = Codec.ofStored(Progress.class);

    static Progress createInitial(TableDescriptor table) {
      return new Progress(
          table.listDroppedColumns(),
          table.listKeySpaces().stream()
              .filter(id -> !table.listStoredColumns(id).isEmpty())
              .map(StorageKeys::createSpan)
              .toList(),
          List.of());
    }

    Progress addSpans(List<Span> spans) {
      return new Progress(columns, keySpaces, SpanSets.union(erasedSpans, spans));
    }

    Progress addStored(@Nullable Bytes encoded) {
      Progress stored = encoded == null ? this : CODEC.decode(encoded);
      return hasTargetOf(stored) ? addSpans(stored.erasedSpans) : this;
    }

    boolean hasTargetOf(Progress other) {
      return columns.equals(other.columns) && keySpaces.equals(other.keySpaces);
    }

    List<Span> listRemainingSpans() {
      return SpanSets.subtract(SpanSets.normalize(keySpaces), erasedSpans);
    }
  }

  /** A table whose definition has not changed since {@code sinceNanos}. */
  private record Candidate(TableDescriptor table, long sinceNanos, boolean isErased) {}

  private final RewriteContext context;

  /** By table identifier. */
  private final Map<Integer, Candidate> candidates = new HashMap<>();

  DroppedColumnEraser(RewriteContext context) {
    this.context = context;
  }

  /** Continues the erasure in each table. Blocks. */
  public void eraseColumns() {
    Catalog catalog = context.store().getCache().getCatalog();
    candidates
        .values()
        .removeIf(known -> !known.table().equals(catalog.tables().get(known.table().id())));
    for (TableDescriptor table : catalog.tables().values()) {
      if (table.listDroppedColumns().isEmpty()) {
        continue;
      }
      Candidate candidate =
          candidates.computeIfAbsent(
              table.id(), _ -> new Candidate(table, context.getNowNanos(), false));
      if (!candidate.isErased()
          && context.getNowNanos() - candidate.sinceNanos() >= START_DELAY.toNanos()) {
        candidates.put(
            table.id(),
            new Candidate(table, candidate.sinceNanos(), runRound(table, catalog.version())));
      }
    }
  }

  /**
   * Works on the first remaining span that this node leads. Returns whether no node has any left.
   */
  private boolean runRound(TableDescriptor table, long version) {
    Bytes key = SystemKeys.createErasureKey(table.id());
    Progress progress =
        Progress.createInitial(table)
            .addStored(context.store().readFresh(key).value().orElse(null));
    List<Span> remainingSpans = progress.listRemainingSpans();
    remainingSpans.stream()
        .flatMap(span -> context.directory().getLayout().partitionSpan(span).stream())
        .filter(segment -> segment.route().leader().equals(context.environment().nodeId()))
        .findFirst()
        .ifPresent(
            segment ->
                saveProgress(
                    key,
                    progress.addSpans(
                        List.of(erasePrefix(segment.span(), progress.columns(), version)))));
    return remainingSpans.isEmpty();
  }

  private void saveProgress(Bytes key, Progress progress) {
    context
        .store()
        .writeSystemKeys(
            transaction -> {
              Bytes stored =
                  Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(key))))
                      .getFirst()
                      .getValue();
              transaction.put(key, Progress.CODEC.encode(progress.addStored(stored)));
            });
  }

  /** Returns the part of {@code span} that it has processed within {@link #ROUND_DURATION}. */
  private Span erasePrefix(Span span, List<Integer> columns, long version) {
    long deadlineNanos = context.getNowNanos() + ROUND_DURATION.toNanos();
    Span remainder = span;
    do {
      remainder = eraseBatch(remainder, columns, version);
      context.sleepFor(BATCH_INTERVAL);
    } while (remainder != null && context.getNowNanos() < deadlineNanos);
    return remainder == null ? span : new Span(span.start(), remainder.start());
  }

  /** Locks only the rows that have a value to erase. Returns the rest of {@code span}, or null. */
  private @Nullable Span eraseBatch(Span span, List<Integer> columns, long version) {
    ReadResult page;
    try (KvSnapshot snapshot =
        Futures.await(context.client().beginFixedSnapshot(version, List.of(span)))) {
      page =
          Futures.await(
                  snapshot.read(
                      List.of(new ReadRequest.Scan(span, false, BATCH_ROWS, BATCH_BYTES))))
              .getFirst();
    }
    List<ReadRequest> reads =
        page.rows().stream()
            .filter(row -> eraseValues(row.value(), columns) != null)
            .<ReadRequest>map(row -> new ReadRequest.Get(row.key()))
            .toList();
    if (!reads.isEmpty()) {
      Transactions.runWithRetries(
          context.client(),
          version,
          transaction -> {
            for (ReadResult result : Futures.await(transaction.readForUpdate(reads))) {
              for (KeyValue row : result.rows()) {
                Bytes erased = eraseValues(row.value(), columns);
                if (erased != null) {
                  transaction.put(row.key(), erased);
                }
              }
            }
            return true;
          });
    }
    return page.resumeSpan();
  }

  /** Returns {@code row} with NULL in {@code columns}, or null if it has no value there. */
  private static @Nullable Bytes eraseValues(Bytes row, List<Integer> columns) {
    @Nullable Object[] values = row.isEmpty() ? new Object[0] : RowCodec.decode(row);
    List<Integer> storedColumns =
        columns.stream()
            .filter(column -> column < values.length && values[column] != null)
            .toList();
    storedColumns.forEach(column -> values[column] = null);
    return storedColumns.isEmpty() ? null : RowCodec.encode(values);
  }
}
