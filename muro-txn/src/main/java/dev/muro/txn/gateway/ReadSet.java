package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.FilteredSpan;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.PrivateScope;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.ReadFilter;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.KeyOwnership;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ranges that a transaction has read, and their confirmation. Confined to the node loop. */
final class ReadSet {
  /** The read set is logged with a prepare, and must fit into one entry beside the writes. */
  private static final long MAX_SIZE_BYTES = 7 << 20;

  /** With less room than this, each read locks its whole key space within its group. */
  private static final long RESERVE_BYTES = 512 << 10;

  private static final int READ_OVERHEAD_BYTES = 8;

  /** Half of what one step of a leader's validation scans. */
  private static final long LARGE_SCAN_BYTES = 4 << 20;

  /** What a read depends on: the values of {@code range} that pass {@code filter}, or all. */
  record ReadRange(KeyRange range, @Nullable Bytes filter) {
    ReadRange withFields(long fields) {
      return new ReadRange(range, new ReadFilter(fields, filter).encode());
    }

    long computeSizeBytes() {
      return ReadSet.computeSizeBytes(range) + (filter == null ? 0 : filter.length());
    }
  }

  private final GatewayContext gateway;
  private final List<ObservedRead> reads = new ArrayList<>();

  /** The stamps of the reads that saw unapplied writes and are not confirmed yet. */
  private final Set<ReadStamp> dependencies = new LinkedHashSet<>();

  private final ReadValidity validity = new ReadValidity();
  private final PrivateScope privateScope = new PrivateScope();
  private volatile boolean confirmed = true;

  /** The same without the reads of the snapshot. */
  private volatile boolean confirmedInPrivateScope = true;

  private @Nullable GroupId contendedGroup;
  private volatile int readCount;
  private long sizeBytes;
  private long scannedBytes;
  private @Nullable ObservedRead speculativeRead;
  private CompletableFuture<Void> lastValidation = CompletableFuture.completedFuture(null);

  /** The spans that were read from the snapshot. A long reader repeats them. */
  private final Set<ReadRange> snapshotRanges = new HashSet<>();

  /**
   * The indexes in {@link #reads} of the whole key spaces that were locked. While such a read is
   * valid, so is each later one of its span, which therefore needs no entry.
   */
  private final Map<Span, Integer> escalatedIndexes = new HashMap<>(0);

  /** The indexes in {@link #reads} of the exclusive requests that have returned a row. */
  private final BitSet rowLockIndexes = new BitSet(0);

  /** The indexes in {@link #reads} that need no validation any more. */
  private final BitSet revokedIndexes = new BitSet(0);

  /** The indexes in {@link #reads} that count toward {@link #stagedBytes}, and need staging. */
  private final BitSet stagedIndexes = new BitSet(0);

  private long stagedBytes;
  private volatile boolean hasStagedReads;
  private volatile boolean isMemoryShort;

  /** The row locks among this many reads must last until the commit. */
  private volatile int orderedReadCount;

  ReadSet(GatewayContext gateway) {
    this.gateway = gateway;
  }

  /** Thread-safe. */
  PrivateScope getPrivateScope() {
    return privateScope;
  }

  /** Returns the reads that must stay valid. */
  List<ObservedRead> listReads() {
    List<ObservedRead> retained =
        revokedIndexes.isEmpty()
            ? reads
            : IntStream.range(0, reads.size())
                .filter(index -> !revokedIndexes.get(index))
                .mapToObj(reads::get)
                .toList();
    return privateScope.isOpen()
        ? retained.stream()
            .filter(
                read ->
                    !read.stamp().isSnapshotRead()
                        || !privateScope.isSnapshotKey(read.range().start()))
            .toList()
        : retained;
  }

  boolean overlapsAny(List<Span> spans) {
    List<KeyRange> ranges = spans.stream().map(KeyRange::ofSpan).toList();
    return listReads().stream().anyMatch(read -> ranges.stream().anyMatch(read.range()::overlaps));
  }

  /** Exempts the reads from {@code firstIndex} to {@code endIndex} from validation. */
  void revokeReads(int firstIndex, int endIndex) {
    revokedIndexes.set(Math.min(firstIndex, reads.size()), Math.min(endIndex, reads.size()));
    escalatedIndexes.values().removeIf(revokedIndexes::get);
  }

  /** Exempts the reads that lie within one of {@code spans} from validation. */
  void revokeReadsWithin(List<Span> spans) {
    for (int index = 0; index < reads.size(); index++) {
      ObservedRead read = reads.get(index);
      if (SpanSets.subtract(List.of(read.range().toSpan()), spans).isEmpty()) {
        revokeReads(index, index + 1);
        snapshotRanges.remove(new ReadRange(read.range(), read.filter()));
      }
    }
  }

  /** Thread-safe. */
  int getReadCount() {
    return readCount;
  }

  /** Makes the commit fail if a row lock that is held now is lost. Thread-safe. */
  void requireRowLocks() {
    orderedReadCount = readCount;
  }

  /** Returns the reads as the commit must validate them. */
  List<ObservedRead> listCommitReads() {
    for (int index = rowLockIndexes.previousSetBit(orderedReadCount - 1);
        index >= 0;
        index = rowLockIndexes.previousSetBit(index - 1)) {
      requireOriginalHolder(index);
    }
    return listReads();
  }

  /** Makes the commit fail if the lock of the read at {@code index} was lost. */
  void requireOriginalHolder(int index) {
    ObservedRead read = reads.get(index);
    reads.set(index, new ObservedRead(read.range(), read.stamp(), true, read.filter()));
  }

  void discardReads(int retainedCount) {
    while (reads.size() > retainedCount) {
      ObservedRead read = reads.removeLast();
      ReadRange range = new ReadRange(read.range(), read.filter());
      rowLockIndexes.clear(reads.size());
      revokedIndexes.clear(reads.size());
      snapshotRanges.remove(range);
      if (stagedIndexes.get(reads.size())) {
        stagedIndexes.clear(reads.size());
        stagedBytes -= range.computeSizeBytes();
      } else {
        sizeBytes -= range.computeSizeBytes();
      }
    }
    readCount = reads.size();
    escalatedIndexes.values().removeIf(index -> index >= retainedCount);
  }

  /** Returns whether further reads should lock at their leaders, which can cover them by spans. */
  boolean hasManyReads() {
    return isNearlyFull() || reads.size() >= gateway.spillArea().getLimits().keyLockCount();
  }

  /** Returns whether one entry must stand for all further reads of a key space. */
  boolean isNearlyFull() {
    return sizeBytes > MAX_SIZE_BYTES - RESERVE_BYTES;
  }

  /** Returns whether some reads are too many for a prepare. Thread-safe. */
  boolean hasStagedReads() {
    return hasStagedReads;
  }

  /** Makes the reads that no prepare can carry lock spans from now on. Thread-safe. */
  void recordMemoryShortage() {
    isMemoryShort = true;
  }

  /** Returns whether {@code requests} lock their keys although a prepare could not carry them. */
  boolean mayStageReads(List<ReadRequest> requests, boolean areExplicit) {
    StagingLimits limits = gateway.spillArea().getLimits();
    return reads.size() >= limits.keyLockCount()
        && !areExplicit
        && !isMemoryShort
        && !isNearlyFull()
        && reads.size() + requests.size() <= limits.getMaxStagedKeyCount()
        && stagedBytes < limits.getMaxStagedKeyBytes()
        && requests.stream().allMatch(ReadRequest.Get.class::isInstance)
        && gateway.node().isActive(ClusterFeature.STAGED_PARTS);
  }

  /** Returns the spans to lock in place of {@code requests} in the group {@code owner}, or none. */
  List<Span> chooseCoveringSpans(GroupDescriptor owner, List<ReadRequest> requests) {
    if (!hasManyReads() && !needsCoveringSpans(owner, requests)) {
      return List.of();
    }
    List<Span> spans = KeyOwnership.coverRanges(owner, KeyRange.ofReads(requests));
    return isNearlyFull()
        ? SpanSets.intersect(
            SpanSets.normalize(
                spans.stream().map(span -> coverKeySpace(KeyRange.ofSpan(span)).toSpan()).toList()),
            owner.spans())
        : spans;
  }

  /** Returns whether {@code requests} would fill half of the limit, and spans are smaller. */
  private boolean needsCoveringSpans(GroupDescriptor owner, List<ReadRequest> requests) {
    if (requests.size() <= 2) {
      return false;
    }
    List<KeyRange> ranges = KeyRange.ofReads(requests);
    return sizeBytes + ranges.stream().mapToLong(ReadSet::computeSizeBytes).sum()
            > MAX_SIZE_BYTES / 2
        && 2 * KeyOwnership.coverRanges(owner, ranges).size() < ranges.size();
  }

  private static long computeSizeBytes(KeyRange range) {
    return (long) READ_OVERHEAD_BYTES
        + range.start().length()
        + (range.end() == null ? 0 : range.end().length());
  }

  /** Returns whether the reads are known to be one snapshot of replicated writes. Thread-safe. */
  boolean isConfirmed() {
    return privateScope.isOpen() ? confirmedInPrivateScope : confirmed;
  }

  /** Returns a read of an undecided prepare, or null. Only a commit with writes can confirm one. */
  @Nullable ObservedRead findSpeculativeRead() {
    return speculativeRead;
  }

  /** Returns the last group in which others waited for a lock that lasts until the outcome. */
  @Nullable GroupId findContendedGroup() {
    return contendedGroup;
  }

  /** Returns the lowest timestamp at which the reads can be one snapshot. */
  long getNewestTimestamp() {
    return validity.getNewestTimestamp();
  }

  /** Returns whether a leader may need several steps to validate the reads. */
  boolean hasLargeScans() {
    return scannedBytes >= LARGE_SCAN_BYTES;
  }

  /** Adds the scans among {@code requests} to the estimate behind {@link #hasLargeScans}. */
  void recordScanSizes(List<ReadRequest> requests, List<ReadResult> results) {
    for (int index = 0; index < requests.size(); index++) {
      if (requests.get(index) instanceof ReadRequest.Scan scan) {
        ReadResult result = results.get(index);
        for (KeyValue row : result.rows()) {
          scannedBytes += row.key().length() + row.value().length();
        }
        if (result.rows().isEmpty() && result.resumeSpan() != null) {
          // Tombstones may have used up its limit.
          scannedBytes += scan.maxBytes();
        }
      }
    }
  }

  /** Like {@link #recordSnapshotRead}, for spans whose size is unknown. */
  void recordSnapshotSpans(List<Span> spans, List<FilteredSpan> filteredSpans, long timestamp) {
    List<ReadRange> ranges = new ArrayList<>(spans.size());
    filteredSpans.forEach(
        filtered -> ranges.add(new ReadRange(KeyRange.ofSpan(filtered.span()), filtered.filter())));
    scannedBytes += filteredSpans.size() * LARGE_SCAN_BYTES;
    for (Span span : spans) {
      boolean isKey = span.equals(Span.ofKey(span.start()));
      ranges.add(new ReadRange(isKey ? KeyRange.ofKey(span.start()) : KeyRange.ofSpan(span), null));
      scannedBytes += isKey ? 0 : LARGE_SCAN_BYTES;
    }
    recordSnapshotRead(ranges, timestamp);
  }

  /** {@code isStaged} is the result of {@link #mayStageReads} when the request was sent. */
  void recordLockedRead(
      Request.LockedRead request, FieldLock lock, Response.LockedRows rows, boolean isStaged) {
    gateway.registry().addReadSet(request.contender().id(), this);
    if (rows.contended() && !request.mode().isChained()) {
      contendedGroup = request.group();
    }
    int firstIndex = reads.size();
    boolean isEscalated = isNearlyFull();
    // A read of an unreplicated write needs its own entry, since that write can be lost.
    List<Span> newSpans =
        request.coveringSpans().stream()
            .filter(
                span -> rows.stamp().dependencyIndex() != 0 || !escalatedIndexes.containsKey(span))
            .toList();
    List<ReadRange> ranges =
        request.coveringSpans().isEmpty()
            ? listReadRanges(request.reads(), rows.results())
            : newSpans.stream().map(span -> new ReadRange(KeyRange.ofSpan(span), null)).toList();
    boolean isWhole = request.mode().isExclusive() || lock.fields() == FieldLock.ALL_FIELDS;
    recordRows(
        isWhole ? ranges : ranges.stream().map(range -> range.withFields(lock.fields())).toList(),
        rows,
        isStaged);
    for (int index = 0;
        isEscalated && lock.equals(FieldLock.WHOLE) && index < newSpans.size();
        index++) {
      escalatedIndexes.putIfAbsent(newSpans.get(index), firstIndex + index);
    }
    if (request.mode().isExclusive()) {
      for (ReadResult result : rows.results()) {
        if (!result.rows().isEmpty()) {
          rowLockIndexes.set(firstIndex, reads.size());
          request.coveringSpans().stream()
              .map(escalatedIndexes::get)
              .filter(Objects::nonNull)
              .forEach(rowLockIndexes::set);
          return;
        }
      }
    }
  }

  /** Records that {@code rows} is the content of {@code ranges}. */
  void recordRows(List<ReadRange> ranges, Response.LockedRows rows, boolean isStaged) {
    if (rows.stamp().dependencyIndex() != 0) {
      dependencies.add(rows.stamp());
    }
    validity.recordRead(rows.stamp(), rows.generation(), rows.newestTimestamp());
    addRanges(ranges, rows.stamp(), isStaged);
  }

  /** Records reads at the transaction's snapshot. Too many are replaced by their key spaces. */
  void recordSnapshotRead(List<ReadRange> ranges, long timestamp) {
    ReadStamp stamp = ReadStamp.ofSnapshotRead(timestamp);
    validity.recordRead(stamp, 0, timestamp);
    boolean isLarge = sizeBytes > MAX_SIZE_BYTES / 4;
    addRanges(
        ranges.stream()
            .map(range -> isLarge ? new ReadRange(coverKeySpace(range.range()), null) : range)
            .filter(snapshotRanges::add)
            .toList(),
        stamp,
        /* isStaged= */ false);
  }

  private static KeyRange coverKeySpace(KeyRange range) {
    Span keySpace = PackedWrites.getKeySpace(range.start());
    return new KeyRange(keySpace.start(), Bytes.max(keySpace.end(), range.toSpan().end()));
  }

  /** Returns the parts of {@code requests} that lie outside the resume spans of {@code results}. */
  static List<ReadRange> listReadRanges(List<ReadRequest> requests, List<ReadResult> results) {
    List<ReadRange> ranges = new ArrayList<>(requests.size());
    for (int index = 0; index < requests.size(); index++) {
      ReadResult result = results.get(index);
      ReadRequest request = requests.get(index);
      if (result.isTail() && request instanceof ReadRequest.Scan scan) {
        scan.listTailSpans(result)
            .forEach(span -> ranges.add(new ReadRange(KeyRange.ofSpan(span), null)));
        result.rows().forEach(row -> ranges.add(new ReadRange(KeyRange.ofKey(row.key()), null)));
      } else if (result.resumeSpan() != null && request instanceof ReadRequest.Scan scan) {
        Span span = scan.getReadSpan(result);
        if (!span.isEmpty()) {
          ranges.add(new ReadRange(KeyRange.ofSpan(span), scan.filter()));
        }
      } else {
        ranges.add(
            new ReadRange(
                KeyRange.ofRead(request),
                request instanceof ReadRequest.Scan scan ? scan.filter() : null));
      }
    }
    return ranges;
  }

  private void addRanges(List<ReadRange> ranges, ReadStamp stamp, boolean isStaged) {
    long addedBytes = 0;
    for (ReadRange range : ranges) {
      addedBytes += range.computeSizeBytes();
    }
    if (isStaged) {
      stagedIndexes.set(reads.size(), reads.size() + ranges.size());
      stagedBytes += addedBytes;
      hasStagedReads = true;
    } else if (sizeBytes + addedBytes <= MAX_SIZE_BYTES) {
      sizeBytes += addedBytes;
    } else {
      // The caller gets no row, and can continue from a savepoint.
      ranges.forEach(snapshotRanges::remove);
      updateConfirmed();
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the transaction's read locks exceed the limit of " + MAX_SIZE_BYTES + " bytes");
    }
    for (ReadRange range : ranges) {
      reads.add(new ObservedRead(range.range(), stamp, false, range.filter()));
      speculativeRead = stamp.speculative() ? reads.getLast() : speculativeRead;
    }
    readCount = reads.size();
    updateConfirmed();
  }

  /** Validates the reads that are not known to be valid at {@code timestamp}. */
  CompletableFuture<Void> validateReads(
      LockOwner owner, long timestamp, BooleanSupplier cancelled) {
    boolean ignoresSnapshot = privateScope.isOpen();
    List<ObservedRead> older =
        listReads().stream().filter(read -> !validity.isValid(read.stamp(), timestamp)).toList();
    lastValidation =
        owner
            .lockPart(new CommitPart(List.of(), List.of(), older), timestamp, cancelled, _ -> {})
            .thenRun(
                () -> {
                  validity.recordValidation(timestamp, ignoresSnapshot);
                  updateConfirmed();
                });
    return lastValidation;
  }

  /** Returns the latest validation. No read may be recorded before it is complete. */
  CompletableFuture<Void> getLastValidation() {
    return lastValidation;
  }

  /** Completes once every unapplied write that was read is replicated. */
  CompletableFuture<Void> awaitDependencies() {
    List<CompletableFuture<Void>> confirmations = new ArrayList<>();
    for (ReadStamp stamp : List.copyOf(dependencies)) {
      Request.AwaitApplied request =
          new Request.AwaitApplied(stamp.group(), stamp.term(), stamp.dependencyIndex());
      confirmations.add(
          gateway
              .callGroup(request, CallOptions.DEFAULT)
              .thenAccept(
                  response -> {
                    if (!(response instanceof Response.Done)) {
                      throw gateway.toException(stamp.group(), response);
                    }
                    markReplicated(stamp);
                  }));
    }
    return CompletableFuture.allOf(confirmations.toArray(CompletableFuture<?>[]::new));
  }

  /** Makes the reads with {@code stamp} valid under any later leader. */
  private void markReplicated(ReadStamp stamp) {
    dependencies.remove(stamp);
    updateConfirmed();
    ReadStamp replicated = stamp.withoutDependency();
    reads.replaceAll(
        read ->
            read.stamp().equals(stamp)
                ? new ObservedRead(read.range(), replicated, false, read.filter())
                : read);
  }

  private void updateConfirmed() {
    boolean isDurable = speculativeRead == null && dependencies.isEmpty();
    confirmed = isDurable && validity.isOneSnapshot(false);
    confirmedInPrivateScope = confirmed || (isDurable && validity.isOneSnapshot(true));
  }
}
