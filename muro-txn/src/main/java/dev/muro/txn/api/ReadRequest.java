package dev.muro.txn.api;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.cache.TailDependencies;
import dev.muro.storage.cache.TailShape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One point or range read. */
public sealed interface ReadRequest {
  /** Returns this request with the {@code maxEarlierBytes} of a {@link Get}, if it is one. */
  default ReadRequest limitPointRead(int maxEarlierBytes) {
    return this instanceof Get get ? new Get(get.key(), maxEarlierBytes) : this;
  }

  /** Returns the key of a point read, or what a scan has read before its resume span. */
  default Span getReadSpan(ReadResult result) {
    Span resumeSpan = result.resumeSpan();
    return switch (this) {
      case Get get -> Span.ofKey(get.key());
      case Scan scan when resumeSpan != null ->
          scan.reverse()
              ? new Span(resumeSpan.end(), scan.span().end())
              : new Span(scan.span().start(), resumeSpan.start());
      case Scan scan -> scan.span();
    };
  }

  /**
   * Reads one key. The result has zero rows or one.
   *
   * @param maxEarlierBytes if positive, the read may be skipped once the round's earlier point
   *     reads have returned this much. Its result then has a {@link ReadResult#resumeSpan()}. The
   *     first point read of a round is never skipped
   */
  record Get(Bytes key, int maxEarlierBytes) implements ReadRequest {
    /** Creates a read that is never skipped. */
    public Get(Bytes key) {
      this(key, 0);
    }
  }

  /**
   * Reads a span in key order, descending if {@code reverse}. The result has at most {@code
   * maxRows} rows and ends with the row that reaches {@code maxBytes}. It may end earlier, even
   * with no rows: only a null {@link ReadResult#resumeSpan()} means that the span is exhausted.
   *
   * @param rowKeySpaceId the key space in which the caller will next read each value as a suffix,
   *     or {@link #NO_ROWS}. A snapshot may fetch those rows in the same round
   * @param filter if not null, the caller ignores the values that {@link ValueTransformer#mayMatch}
   *     rejects, so a change among those does not invalidate the read. They are still returned
   * @param tail if not null, {@code span} has the keys of one parent, and a snapshot that
   *     {@linkplain RoundReader#servesTails serves tails} may return that parent's {@linkplain
   *     ReadResult#isTail tail} instead of the span
   */
  record Scan(
      Span span,
      boolean reverse,
      int maxRows,
      int maxBytes,
      int rowKeySpaceId,
      @Nullable Bytes filter,
      @AddedField @Nullable TailShape tail)
      implements ReadRequest {
    public static final int NO_ROWS = 0;

    /** Like {@link #NO_ROWS}, for a scan that is known to be too long for a node loop. */
    public static final int BULK = -1;

    /** Creates a scan that names no further rows. */
    public Scan(Span span, boolean reverse, int maxRows, int maxBytes) {
      this(span, reverse, maxRows, maxBytes, NO_ROWS);
    }

    /** Creates a scan without a filter. */
    public Scan(Span span, boolean reverse, int maxRows, int maxBytes, int rowKeySpaceId) {
      this(span, reverse, maxRows, maxBytes, rowKeySpaceId, null);
    }

    /** Creates a scan without a tail. */
    public Scan(
        Span span,
        boolean reverse,
        int maxRows,
        int maxBytes,
        int rowKeySpaceId,
        @Nullable Bytes filter) {
      this(span, reverse, maxRows, maxBytes, rowKeySpaceId, filter, null);
    }

    /** Rejects limits that would allow no progress. */
    public Scan {
      if (maxRows < 1 || maxBytes < 1) {
        throw new IllegalArgumentException(
            "scan limits must be positive: maxRows=" + maxRows + ", maxBytes=" + maxBytes);
      }
    }

    /** Returns this scan with its span replaced, typically by a resume span. */
    public Scan withSpan(Span newSpan) {
      return new Scan(newSpan, reverse, maxRows, maxBytes, rowKeySpaceId, filter);
    }

    public Scan withTail(@Nullable TailShape shape) {
      return new Scan(span, reverse, maxRows, maxBytes, rowKeySpaceId, filter, shape);
    }

    /** Returns the span, or all keys on which the {@link #tail} depends. */
    public List<Span> listSpans() {
      return tail == null ? List.of(span) : tail.listParentSpans(span.start());
    }

    /** Returns the keys that decide which rows the tail {@code result} has. */
    public List<Span> listTailSpans(ReadResult result) {
      List<KeyValue> rows = result.rows();
      return tail == null || rows.size() < tail.rowCount()
          ? listSpans()
          : TailDependencies.listSpansUpTo(
              tail, span.start(), rows.getLast().key(), rows.getLast().value());
    }
  }
}
