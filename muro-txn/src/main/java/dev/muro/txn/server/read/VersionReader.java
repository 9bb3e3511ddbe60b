package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreReader;
import dev.muro.storage.cache.Tail;
import dev.muro.storage.cache.TailShape;
import dev.muro.storage.mvcc.DeletedRuns;
import dev.muro.storage.mvcc.GetResult;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.ScanResult;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the reads of one request at one timestamp, within a byte budget that its scans share. */
public final class VersionReader {
  /** A request whose point reads need more, and can't be skipped, is refused. */
  private static final int MAX_POINT_READ_BYTES = 32 << 20;

  /** The answer to a request that {@link #isOversized}. */
  static final Response OVERSIZED =
      new Response.TooLarge(
          "the rows of one batch of lookups exceed the limit of "
              + MAX_POINT_READ_BYTES
              + " bytes");

  private final StoreReader store;
  private final long timestamp;
  private final long scanBudgetBytes;
  private long remainingScanBytes;
  private long newestTimestamp;
  private long pointReadBytes;
  private boolean truncated;
  private DeletedRuns.@Nullable Snapshot deletedRuns;

  public VersionReader(StoreReader store, long timestamp, long scanBudgetBytes) {
    this.store = store;
    this.timestamp = timestamp;
    this.scanBudgetBytes = scanBudgetBytes;
    this.remainingScanBytes = scanBudgetBytes;
  }

  /** Makes the scans skip {@code runs}, which are of the time of this reader's store. */
  VersionReader skipDeletedRuns(DeletedRuns.Snapshot runs) {
    deletedRuns = runs;
    return this;
  }

  public List<ReadResult> readAll(List<ReadRequest> requests) {
    List<ReadResult> results = new ArrayList<>(requests.size());
    requests.forEach(request -> results.add(read(request)));
    return results;
  }

  /** Like {@link #readAll}, but returns null if the reads need the disk or a larger budget. */
  public @Nullable List<ReadResult> tryReadAll(List<ReadRequest> requests) {
    try {
      List<ReadResult> results = readAll(requests);
      return truncated ? null : results;
    } catch (ColdReadException _) {
      return null;
    }
  }

  ReadResult read(ReadRequest request) {
    return read(request, store);
  }

  /** Reads from {@code source} instead of this reader's store. */
  ReadResult read(ReadRequest request, StoreReader source) {
    if (isOversized()) {
      return ReadResult.EMPTY;
    }
    return switch (request) {
      case ReadRequest.Get(Bytes key, int maxEarlierBytes)
          when maxEarlierBytes > 0 && pointReadBytes >= maxEarlierBytes ->
          new ReadResult(List.of(), KeyRange.ofKey(key).toSpan());
      case ReadRequest.Get(Bytes key, _) -> {
        GetResult result = Mvcc.get(source, key, timestamp);
        newestTimestamp = Math.max(newestTimestamp, result.newestTimestamp());
        pointReadBytes += result.value() == null ? 0 : result.value().length();
        yield ReadResult.ofValue(key, result.value());
      }
      case ReadRequest.Scan scan -> readSpan(scan, source);
    };
  }

  /**
   * Returns the newest versions of the tail of {@code scan}, or null if the scan must be read
   * instead.
   */
  public @Nullable ReadResult tryReadTail(ReadRequest.Scan scan, StoreReader source) {
    TailShape shape = scan.tail();
    Tail tail =
        shape == null || remainingScanBytes <= 0
            ? null
            : source.readTail(shape, scan.span().start());
    if (shape == null || tail == null || tail.isOversized()) {
      return null;
    }
    newestTimestamp = Math.max(newestTimestamp, tail.getTimestamp());
    remainingScanBytes -= tail.encoded().length();
    List<KeyValue> rows = new ArrayList<>(shape.rowCount());
    tail.visitRows(shape, scan.span().start(), (key, value) -> rows.add(new KeyValue(key, value)));
    return new ReadResult(rows, scan.span(), /* isTail= */ true);
  }

  /** Returns the highest timestamp of any version that the reads met, visible or not. */
  public long getNewestTimestamp() {
    return newestTimestamp;
  }

  /** Returns the size of the values of point reads, and of the scanned rows. */
  public long getReadBytes() {
    return pointReadBytes + scanBudgetBytes - remainingScanBytes;
  }

  /** Returns whether reads were skipped for their size, so that the results must be discarded. */
  public boolean isOversized() {
    return pointReadBytes > MAX_POINT_READ_BYTES;
  }

  /** Returns whether the budget, not a scan's own limits, ended a scan. */
  boolean isTruncated() {
    return truncated;
  }

  private ReadResult readSpan(ReadRequest.Scan scan, StoreReader source) {
    if (remainingScanBytes <= 0) {
      truncated = true;
      return new ReadResult(List.of(), scan.span());
    }
    long maxBytes = Math.min(scan.maxBytes(), remainingScanBytes);
    Direction direction = scan.reverse() ? Direction.REVERSE : Direction.FORWARD;
    ScanResult result =
        deletedRuns == null
            ? Mvcc.scan(source, scan.span(), timestamp, direction, scan.maxRows(), maxBytes)
            : Mvcc.scan(
                source, deletedRuns, scan.span(), timestamp, direction, scan.maxRows(), maxBytes);
    newestTimestamp = Math.max(newestTimestamp, result.newestTimestamp());
    List<KeyValue> rows = new ArrayList<>(result.rows().size());
    for (var row : result.rows()) {
      rows.add(new KeyValue(row.key(), row.value()));
      remainingScanBytes -= row.key().length() + row.value().length();
    }
    truncated |=
        result.resumeSpan() != null && maxBytes < scan.maxBytes() && rows.size() < scan.maxRows();
    return new ReadResult(rows, result.resumeSpan());
  }
}
