package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.resource.Event;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.StoreReader;
import dev.muro.storage.cache.TailShape;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ParentKeys;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.server.mirror.Mirror;
import dev.muro.types.IndexValues;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of a fresh snapshot that runs beside the node loop, without a lock. The loop may do
 * anything between its three steps:
 *
 * <ol>
 *   <li>Admission takes a timestamp that the node's clock has reached, and then finds no pending
 *       write to the keys, other than unapplied ones above it. So the store has each write that is
 *       acknowledged, or at or below it.
 *   <li>The read takes the newest versions. One above the timestamp makes it give up.
 *   <li>Validation finds that each permit is unbroken and its lease valid. So no other node has
 *       written the keys, and this node has neither fenced nor dropped them.
 * </ol>
 */
public final class DirectRead {
  /** A larger answer would delay other foreground messages. */
  private static final int MAX_PREFETCHED_BYTES = 64 << 10;

  private final DirectReads permits;
  private final List<ReadRequest> reads;
  private final long schemaVersion;

  /** Arrays, since each call of a list of unknown class takes a dynamic dispatch. */
  private final ReadRequest[] readArray;

  private final DirectReads.PermittedSpan[] admitted;

  /** A bit for each scan whose tail is admitted too. */
  private long tailMask;

  /** 0 until it is picked. */
  private long timestamp;

  private boolean needsDisk;
  private @Nullable List<ReadResult> results;
  private List<KeyValue> prefetchedRows = List.of();

  /** {@code timestamp} is 0 to pick one. */
  DirectRead(DirectReads permits, List<ReadRequest> reads, long schemaVersion, long timestamp) {
    this.permits = permits;
    this.reads = reads;
    this.readArray = reads.toArray(new ReadRequest[reads.size()]);
    this.admitted = new DirectReads.PermittedSpan[readArray.length];
    this.schemaVersion = schemaVersion;
    this.timestamp = timestamp;
  }

  boolean admitReads(boolean usesMirrors) {
    if (readArray.length == 0
        || SnapshotExecutor.isBulkScan(readArray[0])
        || readArray.length > SnapshotExecutor.MAX_INLINE_READ_COUNT) {
      return false;
    }
    long pickedTimestamp = 0;
    long maxTimestamp = Long.MAX_VALUE;
    DirectReads.PermittedSpan span = null;
    KeyRange[] ranges = new KeyRange[readArray.length];
    for (int index = 0; index < ranges.length; index++) {
      KeyRange range = KeyRange.ofRead(readArray[index]);
      span =
          span != null && span.containsRange(range) ? span : permits.findSpan(range, usesMirrors);
      DirectReadPermit.Terms terms = span == null ? null : span.findTerms();
      if (span == null
          || terms == null
          || terms.fences().findRejection(List.of(range), schemaVersion) != null) {
        return false;
      }
      admitted[index] = span;
      ranges[index] = range;
      pickedTimestamp = Math.max(pickedTimestamp, terms.readTimestamp());
      maxTimestamp = Math.min(maxTimestamp, terms.maxTimestamp());
    }
    timestamp = timestamp == 0 ? pickedTimestamp : timestamp;
    // A mirror knows the pending writes only up to its present maxTimestamp.
    if (timestamp > maxTimestamp || !permits.hasReached(timestamp)) {
      return false;
    }
    // Only now: a write that an earlier check missed could lie below a later permit's timestamp.
    for (int index = 0; index < ranges.length; index++) {
      if (admitted[index].permit().getPendingKeys().blocksRead(ranges[index], timestamp)) {
        return false;
      }
      if (readArray[index] instanceof ReadRequest.Scan scan && admitsTail(scan, admitted[index])) {
        tailMask |= 1L << index;
      }
    }
    return true;
  }

  /** The permit of the scan must cover all keys of the tail, since one cache holds it. */
  private boolean admitsTail(ReadRequest.Scan scan, DirectReads.PermittedSpan scanned) {
    TailShape shape = scan.tail();
    DirectReadPermit.Terms terms = shape == null ? null : scanned.findTerms();
    if (shape == null || terms == null) {
      return false;
    }
    ParentKeys parent = new ParentKeys(shape, scan.span().start());
    return !scanned.permit().getPendingKeys().blocksRead(parent, timestamp)
        && scanned.permit().coversTail(terms, parent)
        && (schemaVersion >= terms.fences().getHighestVersion()
            || terms.fences().findRejection(parent.listRanges(), schemaVersion) == null);
  }

  /** Reads {@code blockingStore}, or if that is null, what each permit allows without blocking. */
  void readStore(@Nullable StoreReader blockingStore) {
    VersionReader reader =
        new VersionReader(
            admitted[0].permit().getStore(),
            Mvcc.MAX_TIMESTAMP,
            SnapshotExecutor.MAX_INLINE_SCAN_BYTES);
    List<ReadResult> newest = new ArrayList<>(readArray.length);
    try {
      for (ReadRequest read : readArray) {
        StoreReader store =
            blockingStore == null ? admitted[newest.size()].permit().getStore() : blockingStore;
        ReadResult tail =
            (tailMask >>> newest.size() & 1) == 0
                ? null
                : reader.tryReadTail((ReadRequest.Scan) read, store);
        newest.add(tail == null ? reader.read(read, store) : tail);
        if (tail != null) {
          permits.countEvent(Event.TAIL_READS);
        }
      }
    } catch (ColdReadException _) {
      needsDisk = true;
      return;
    }
    if (reader.getNewestTimestamp() <= timestamp
        && !reader.isOversized()
        && !reader.isTruncated()) {
      results = newest;
    }
  }

  /** Tells the mirrors that {@link #readStore} used whether they had the rows. */
  void reportToMirrors() {
    Mirror previous = null;
    for (DirectReads.PermittedSpan span : admitted) {
      Mirror mirror = span.permit().getMirror();
      if (mirror != null && !mirror.equals(previous)) {
        mirror.recordRound(reads, needsDisk);
        previous = mirror;
      }
    }
  }

  /** Returns whether {@link #readStore} has missed a cache. */
  boolean needsDisk() {
    return needsDisk;
  }

  /** Returns whether {@link #readStore} can be repeated with this node's store, which may block. */
  boolean needsLocalDisk() {
    return needsDisk && Stream.of(admitted).allMatch(span -> span.permit().getMirror() == null);
  }

  /** Returns the reads of the rows that the index entries in {@code results} name. */
  public static List<ReadRequest> listRowReads(
      List<ReadRequest> reads, @Nullable List<ReadResult> results) {
    List<ReadRequest> rowReads = new ArrayList<>(0);
    for (int index = 0; results != null && index < reads.size(); index++) {
      if (reads.get(index) instanceof ReadRequest.Scan scan
          && scan.rowKeySpaceId() > ReadRequest.Scan.NO_ROWS
          && !results.get(index).isTail()) {
        for (KeyValue entry : results.get(index).rows()) {
          Bytes suffix = IndexValues.getSuffix(entry.value());
          BytesWriter key = new BytesWriter(Integer.BYTES + suffix.length());
          rowReads.add(
              new ReadRequest.Get(key.writeInt(scan.rowKeySpaceId()).writeRaw(suffix).toBytes()));
        }
      }
    }
    return rowReads;
  }

  /** Also reads the rows that the scanned index entries name, if a direct read can serve them. */
  void prefetchRows(@Nullable StoreReader blockingStore) {
    DirectRead next =
        new DirectRead(
            permits,
            listRowReads(reads, results).stream()
                .map(read -> read.limitPointRead(MAX_PREFETCHED_BYTES + 1))
                .toList(),
            schemaVersion,
            timestamp);
    if (!next.admitReads(/* usesMirrors= */ false)) {
      return;
    }
    next.readStore(blockingStore);
    Response.SnapshotRows answer = next.validateResults();
    List<KeyValue> rows = new ArrayList<>(next.reads.size());
    long byteCount = 0;
    for (ReadResult result : answer == null ? List.<ReadResult>of() : answer.results()) {
      for (KeyValue row : result.rows()) {
        rows.add(row);
        byteCount += row.value().length();
      }
    }
    prefetchedRows = byteCount <= MAX_PREFETCHED_BYTES ? rows : List.of();
  }

  /** Returns the answer, or null if the round needs the general path. */
  Response.@Nullable SnapshotRows validateResults() {
    if (results == null) {
      return null;
    }
    DirectReadPermit leased = null;
    for (DirectReads.PermittedSpan span : admitted) {
      DirectReadPermit.Terms terms = span.findTerms();
      if (terms == null
          || timestamp < terms.minTimestamp()
          || timestamp > terms.maxTimestamp()
          || !(span.permit().equals(leased) || terms.lease().getAsBoolean())) {
        return null;
      }
      leased = span.permit();
    }
    return new Response.SnapshotRows(timestamp, results, prefetchedRows);
  }
}
