package dev.muro.txn.server;

import dev.muro.common.Bytes;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.ScanResult;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.GroupLimits;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the newest versions at a leader, unapplied writes included. The caller holds the locks. */
final class LatestReader {
  static final Response CHANGED =
      new Response.Conflict("a row that it read was changed concurrently");

  /** The bytes that the scans of one request may read, since they run on the node loop. */
  static final int MAX_SCAN_BYTES = 256 << 10;

  /**
   * Spans with more rows than this, in all, are not validated again; their transaction retries
   * instead.
   */
  static final int MAX_VALIDATION_BYTES = 8 << 20;

  /** The gateway could not count these values toward the limit on a log entry. */
  private static final int MAX_TRANSFORMED_BYTES = 256 << 10;

  private final GroupContext group;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final PrepareChains chains;
  private final long term;

  LatestReader(
      GroupContext group, LeaderGate gate, LeaderLog log, PrepareChains chains, long term) {
    this.chains = chains;
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.term = term;
  }

  Response readRows(List<ReadRequest> reads, LockHolder holder, boolean hasWaiters) {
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
    // This leader writes above its clock, and any later leader above that clock or the ceiling.
    long timestamp =
        Math.max(
            newestTimestamp, Math.min(group.node().getClock().getTimestamp(), limits.ceiling()));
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
   * Checks the conditions of {@code part}, and puts the results of their operations in place of the
   * placeholders in {@code writes}, a copy of its writes unless those are packed.
   *
   * @return the first condition that does not hold, or null
   */
  @Nullable Condition applyConditions(CommitPart part, List<Write> writes) {
    long transformedBytes = 0;
    for (Condition condition : part.conditions()) {
      Bytes value = log.readLatestValue(condition.key());
      if ((value != null) != condition.present()) {
        return condition;
      }
      if (value == null && !(writes instanceof PackedWrites)) {
        SortedWrites.selectRange(writes, KeyRange.ofKey(condition.key()))
            .replaceAll(LatestReader::markInsert);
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
    return null;
  }

  private static Write markInsert(Write write) {
    return new Write(write.key(), write.value(), Write.Kind.INSERT);
  }

  /**
   * Returns whether {@code reads} would return the same now, whether or not their locks survived.
   */
  boolean areUnchanged(List<ObservedRead> reads, LockHolder holder) {
    long[] remainingBytes = {MAX_VALIDATION_BYTES};
    for (ObservedRead read : reads) {
      if (!isLockedSinceRead(read.stamp(), holder) && !hasNoNewerVersion(read, remainingBytes)) {
        return false;
      }
    }
    return !holder.hasAbortedRead();
  }

  private boolean isSameTerm(ReadStamp stamp) {
    return stamp.group().equals(group.getGroupId()) && stamp.term() == term;
  }

  private boolean isLockedSinceRead(ReadStamp stamp, LockHolder holder) {
    // A lock does not protect a key that was split off, written and merged back since the read.
    return isSameTerm(stamp)
        && stamp.grantId() == holder.getGrantId()
        && stamp.timestamp() >= group.state().getMergeTimestamp();
  }

  private boolean hasNoNewerVersion(ObservedRead read, long[] remainingBytes) {
    ReadStamp stamp = read.stamp();
    if (stamp.speculative()
        || chains.hasChain(read.range().start())
        || (!isSameTerm(stamp) && stamp.dependencyIndex() != 0)) {
      return false;
    }
    KeyRange range = read.range();
    if (stamp.timestamp() < group.getLimits().collectionThreshold()
        || log.findOverlay(range).timestamp() > stamp.timestamp()) {
      return false;
    }
    if (group.getLimits().lastCommitTimestamp() <= stamp.timestamp()) {
      return true;
    }
    Store store = group.replica().getStore();
    if (range.end() == null) {
      return Mvcc.get(store, range.start(), Mvcc.MAX_TIMESTAMP).newestTimestamp()
          <= stamp.timestamp();
    }
    ScanResult scan =
        Mvcc.scan(
            store,
            range.toSpan(),
            Mvcc.MAX_TIMESTAMP,
            Direction.FORWARD,
            Long.MAX_VALUE,
            Math.max(1, remainingBytes[0]));
    scan.rows().forEach(row -> remainingBytes[0] -= row.key().length() + row.value().length());
    return scan.resumeSpan() == null && scan.newestTimestamp() <= stamp.timestamp();
  }
}
