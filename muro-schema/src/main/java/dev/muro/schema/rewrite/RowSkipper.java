package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.table.rewrite.UnchangedRows;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.Transactions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Skips the {@link UnchangedRows} during one step of a pass, whose suffixes only shrink. */
final class RowSkipper {
  private final RewriteContext context;
  private boolean hasAwaitedWriters;
  private boolean isAtWork;
  private int skippedPageCount;

  RowSkipper(RewriteContext context) {
    this.context = context;
  }

  boolean maySkipRows(TableBackfill backfill) {
    return !isAtWork && backfill.findUnchangedRows() != null;
  }

  /** Returns whether the rows with work are rare enough to skip again after one batch. */
  boolean isWorkSparse() {
    return isAtWork && skippedPageCount > 0;
  }

  void resumeSkipping() {
    isAtWork = false;
    skippedPageCount = 0;
  }

  /** Skips up to a page of each slice. Returns the rest of {@code suffixes}, or null. Blocks. */
  @Nullable Span skipRows(TableBackfill backfill, Span suffixes) {
    UnchangedRows rows = requireNonNull(backfill.findUnchangedRows());
    List<Span> spans = rows.listSpans(suffixes);
    long version = backfill.catalog().version();
    if (!hasAwaitedWriters) {
      awaitWriters(spans, version);
      hasAwaitedWriters = true;
    }
    UnchangedRows.Prefix prefix;
    try (KvSnapshot snapshot = Futures.await(context.client().beginFixedSnapshot(version, spans))) {
      snapshot.requireConfirmed(spans);
      prefix = rows.findPrefix(snapshot, suffixes);
    }
    isAtWork = prefix.isFollowedByWork();
    skippedPageCount += isAtWork ? 0 : 1;
    Span remainder = new Span(prefix.end(), suffixes.end());
    return remainder.isEmpty() ? null : remainder;
  }

  /**
   * A transaction that prepared before the fence can commit after a snapshot. A locked scan waits
   * for it, and locks all of its span within a group, however few rows it returns.
   */
  private void awaitWriters(List<Span> spans, long version) {
    List<ReadRequest> scans =
        spans.stream()
            .flatMap(span -> context.directory().getLayout().partitionSpan(span).stream())
            .<ReadRequest>map(segment -> new ReadRequest.Scan(segment.span(), false, 1, 1))
            .toList();
    var _ =
        Transactions.runWithRetries(
            context.client(), version, transaction -> Futures.await(transaction.read(scans)));
  }
}
