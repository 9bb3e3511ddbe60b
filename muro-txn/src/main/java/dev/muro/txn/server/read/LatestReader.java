package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.ScanResult;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.lock.ValidatedRead;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.commit.CommitRows;
import dev.muro.txn.server.commit.InsertCheck;
import dev.muro.txn.server.commit.PrepareChains;
import dev.muro.txn.state.GroupLimits;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the newest versions at a leader, unapplied writes included. The caller holds the locks. */
public final class LatestReader {
  /** A {@code Waiting} that is sent once the appended entries are applied. Compared by identity. */
  public static final Response AWAITS_VERSIONS = new Response.Waiting(false);

  /** The bytes that the scans of one request may read, since they run on the node loop. */
  public static final int MAX_SCAN_BYTES = 256 << 10;

  /** The bytes that one step of a validation scans on the node loop. */
  public static final int MAX_VALIDATION_BYTES = 8 << 20;

  /** The gateway could not count these values toward the limit on a log entry. */
  private static final int MAX_TRANSFORMED_BYTES = 256 << 10;

  /** A load's further keys that must be absent are checked in key order, a run at a time. */
  private static final int MAX_ORDERED_CONDITION_COUNT = 128;

  private final GroupContext group;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final PrepareChains chains;
  private final long term;

  public LatestReader(
      GroupContext group, LeaderGate gate, LeaderLog log, PrepareChains chains, long term) {
    this.chains = chains;
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.term = term;
  }

  public Response readRows(List<ReadRequest> reads, LockHolder holder, boolean hasWaiters) {
    GroupLimits limits = group.getLimits();
    long newestTimestamp = limits.collectionThreshold();
    long dependencyIndex = 0;
    boolean speculative = false;
    VersionReader stored =
        new VersionReader(group.replica().getStore(), Mvcc.MAX_TIMESTAMP, MAX_SCAN_BYTES);
    List<ReadResult> results = new ArrayList<>(reads.size());
    for (ReadRequest read : reads) {
      if (read instanceof ReadRequest.Get(Bytes key, _) && chains.hasChain(key)) {
        speculative = true;
        results.add(ReadResult.ofValue(key, chains.readPreparedValue(key, holder)));
        continue;
      }
      LeaderLog.Overlay overlay = log.findOverlay(KeyRange.ofRead(read));
      newestTimestamp = Math.max(newestTimestamp, overlay.timestamp());
      dependencyIndex = Math.max(dependencyIndex, overlay.index());
      results.add(
          switch (read) {
            case ReadRequest.Get get ->
                overlay.writes().isEmpty()
                    ? stored.read(get)
                    : ReadResult.ofValue(get.key(), overlay.writes().getFirst().value());
            case ReadRequest.Scan scan ->
                SortedWrites.overlayScan(scan, stored.read(scan), overlay.writes());
          });
    }
    newestTimestamp = Math.max(newestTimestamp, stored.getNewestTimestamp());
    long timestamp = computeValidityEnd(newestTimestamp);
    holder.addReadBytes(stored.getReadBytes());
    if (stored.isOversized()) {
      return VersionReader.OVERSIZED;
    }
    return new Response.LockedRows(
        new ReadStamp(
            group.getGroupId(), term, holder.getGrantId(), timestamp, dependencyIndex, speculative),
        gate.getLockGeneration(),
        newestTimestamp,
        speculative || hasWaiters,
        results);
  }

  /**
   * Returns a timestamp from {@code versionTimestamp} on that is below every later commit and
   * prepare.
   */
  public long computeValidityEnd(long versionTimestamp) {
    // This leader writes above its clock, and any later leader above that clock or the ceiling.
    return Math.max(
        versionTimestamp,
        Math.min(group.node().getClock().getTimestamp(), group.getLimits().ceiling()));
  }

  /**
   * Checks the conditions of {@code part}, and puts the results of their operations in place of the
   * placeholders in {@code writes}, a copy of its writes unless those are packed.
   *
   * @return the first condition that does not hold, or null
   */
  public @Nullable Condition applyConditions(CommitPart part, List<Write> writes, CommitRows rows) {
    long transformedBytes = 0;
    int conditionIndex = 0;
    List<Bytes> absentKeys = new ArrayList<>(0);
    for (Condition condition : part.conditions()) {
      if (conditionIndex++ >= MAX_ORDERED_CONDITION_COUNT
          && !condition.present()
          && writes instanceof PackedWrites) {
        absentKeys.add(condition.key());
        continue;
      }
      Bytes value = rows.readRow(condition.key()).value();
      if ((value != null) != condition.present()) {
        return condition;
      }
      if (value == null && !(writes instanceof PackedWrites)) {
        int index = SortedWrites.findIndex(writes, condition.key());
        if (index >= 0) {
          writes.set(
              index, new Write(condition.key(), writes.get(index).value(), Write.Kind.INSERT));
        }
      } else if (value != null && condition.operation() != null) {
        transformedBytes += value.length();
        Bytes result =
            transformedBytes > MAX_TRANSFORMED_BYTES
                ? null
                : group.transformer().transformValue(value, condition.operation());
        if (result == null) {
          return condition;
        }
        SortedWrites.selectRange(writes, KeyRange.ofKey(condition.key()))
            .set(0, new Write(condition.key(), result));
      }
    }
    Bytes presentKey =
        absentKeys.isEmpty() ? null : InsertCheck.findPresentKey(group, log, absentKeys);
    return presentKey == null ? null : new Condition(presentKey, false, null);
  }

  /**
   * Returns null if {@code reads} would return the same now, whether or not their locks survived,
   * and {@code READ_CHANGED} if not. Their locks must be available. Large spans take several steps:
   * the holder then locks what this one has checked, and the result is {@code Waiting}.
   */
  public @Nullable Response validateReads(
      List<ObservedRead> reads, LockHolder holder, LockTable locks) {
    long remainingBytes = MAX_VALIDATION_BYTES;
    FilterValidator filters = new FilterValidator(group, log);
    Map<ValidatedRead, Bytes> validatedEnds = new LinkedHashMap<>();
    for (ObservedRead read : reads) {
      if (isLockedSinceRead(read.stamp(), holder)) {
        continue;
      }
      if (read.needsOriginalHolder() && !hasKeptLock(read, holder)) {
        return Response.Conflict.LOCK_LOST;
      }
      long timestamp = read.stamp().timestamp();
      if (!dependsOnlyOnStore(read, filters)) {
        return Response.Conflict.READ_CHANGED;
      }
      if (read.filter() != null && log.hasUnorderedDeltas(read.range())) {
        // The repeated request finds their versions, and the lock admits no further delta.
        locks.holdLocks(holder, List.of(new Lock(read.range(), LockMode.SHARED)));
        lockValidatedReads(validatedEnds, holder, locks);
        return AWAITS_VERSIONS;
      }
      if (group.getLimits().lastCommitTimestamp() <= timestamp) {
        continue;
      }
      Store store = group.replica().getStore();
      Bytes end = read.range().end();
      if (end == null) {
        if (Mvcc.get(store, read.range().start(), Mvcc.MAX_TIMESTAMP).newestTimestamp() > timestamp
            && !filters.rejectsStoredChanges(read, read.range().toSpan())) {
          return Response.Conflict.READ_CHANGED;
        }
        continue;
      }
      ValidatedRead validated =
          new ValidatedRead(
              read.range(),
              read.filter(),
              timestamp,
              holder.getGrantId(),
              group.state().getMergeTimestamp());
      Bytes start =
          Objects.requireNonNullElse(holder.findValidatedEnd(validated), read.range().start());
      if (start.equals(end)) {
        continue;
      }
      ScanResult scan =
          Mvcc.scan(
              store,
              new Span(start, end),
              Mvcc.MAX_TIMESTAMP,
              Direction.FORWARD,
              Long.MAX_VALUE,
              Math.max(1, remainingBytes));
      Span resumeSpan = scan.resumeSpan();
      Bytes scannedEnd = resumeSpan == null ? end : resumeSpan.start();
      if (scan.newestTimestamp() > timestamp
          && !filters.rejectsStoredChanges(read, new Span(start, scannedEnd))) {
        return Response.Conflict.READ_CHANGED;
      }
      validatedEnds.put(validated, scannedEnd);
      if (resumeSpan != null) {
        lockValidatedReads(validatedEnds, holder, locks);
        return new Response.Waiting(false);
      }
      remainingBytes -=
          scan.rows().stream().mapToLong(row -> row.key().length() + row.value().length()).sum();
    }
    return holder.hasAbortedRead() ? Response.Conflict.READ_CHANGED : null;
  }

  private static void lockValidatedReads(
      Map<ValidatedRead, Bytes> validatedEnds, LockHolder holder, LockTable locks) {
    validatedEnds.forEach(
        (read, end) -> {
          if (holder.findValidatedEnd(read) == null) {
            locks.holdLocks(holder, List.of(new Lock(read.range(), LockMode.SHARED)));
          }
          holder.recordValidatedEnd(read, end);
        });
  }

  private boolean isSameTerm(ReadStamp stamp) {
    return stamp.group().equals(group.getGroupId()) && stamp.term() == term;
  }

  /** Returns whether {@code holder} still has the lock of the read with {@code stamp}. */
  public boolean isLockedSinceRead(ReadStamp stamp, LockHolder holder) {
    return stamp.grantId() == holder.getGrantId() && isOriginalHolder(stamp, holder);
  }

  /** Returns whether no other transaction can have had the lock of {@code read} since then. */
  public boolean hasKeptLock(ObservedRead read, LockHolder holder) {
    return isOriginalHolder(read.stamp(), holder) || holder.hasRestoredLock(read);
  }

  /** Returns whether {@code holder} made the read. A savepoint may have released its lock. */
  private boolean isOriginalHolder(ReadStamp stamp, LockHolder holder) {
    // A lock does not protect a key that was split off, written and merged back since the read.
    return isSameTerm(stamp)
        && stamp.grantId() >= holder.getFirstGrantId()
        && stamp.timestamp() >= group.state().getMergeTimestamp();
  }

  /** Returns whether {@code read} is unchanged unless the store has a newer version. */
  private boolean dependsOnlyOnStore(ObservedRead read, FilterValidator filters) {
    ReadStamp stamp = read.stamp();
    if (stamp.speculative()
        || chains.hasChain(read.range().start())
        || (!isSameTerm(stamp) && stamp.dependencyIndex() != 0)) {
      return false;
    }
    return stamp.timestamp() >= group.getLimits().collectionThreshold()
        && (log.findOverlay(read.range()).timestamp() <= stamp.timestamp()
            || filters.rejectsUnappliedChanges(read));
  }
}
