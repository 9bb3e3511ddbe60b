package dev.muro.subscription;

import static java.util.Objects.requireNonNull;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.SqlEngine;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.Timers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Receives the source's changes of the copied tables, and applies them in batches. */
final class ChangeFollower {
  /** A batch has what arrives while the previous one commits, up to these limits. */
  private static final long MAX_BATCH_BYTES = 2 << 20;

  private static final int MAX_BATCH_TRANSACTIONS = 20_000;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** How often an idle follower checks that the source is alive and has sent everything. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  private final SubscriptionContext context;
  private final JobContext job;
  private final Subscription subscription;
  private final BatchApplier applier;
  private final Map<Integer, Subscription.Table> tablesByOid = new HashMap<>();
  private final Set<Integer> copiedOids;
  private final Map<Integer, SourceChange.Relation> relationsByOid = new HashMap<>();
  private final PGReplicationStream stream;
  private final SourceConnection probes;

  /** That of the transaction which is being received, or 0 between two. */
  private long commitLsn;

  /** All commits before it are applied, or in the current batch. */
  private long receivedLsn;

  private long lastProbeNanos;

  /** The source's position at {@link #probedAtMicros}, or 0 once that is applied. */
  private long probedLsn;

  private long probedAtMicros;

  /** Starts the stream on {@code source}. {@code probes} is a second connection. */
  ChangeFollower(
      SubscriptionContext context,
      JobContext job,
      SourceConnection source,
      SourceConnection probes) {
    this.context = context;
    this.job = job;
    this.probes = probes;
    subscription = Subscription.of(job.getJob());
    applier = new BatchApplier(context, job, new TargetSession(context, job.getJob()));
    SubscriptionProgress progress = SubscriptionProgress.of(job.getJob());
    subscription.tables().forEach(table -> tablesByOid.put(table.sourceOid(), table));
    copiedOids =
        subscription.tables().stream()
            .filter(progress::isCopied)
            .map(Subscription.Table::sourceOid)
            .collect(Collectors.toSet());
    receivedLsn = progress.lsn();
    lastProbeNanos = getNowNanos() - PROBE_INTERVAL.toNanos();
    String slotName = requireNonNull(subscription.slotName());
    if (receivedLsn != 0) {
      source.checkSlotPosition(slotName, receivedLsn);
    }
    stream = source.openStream(slotName, subscription.publications(), receivedLsn);
  }

  /** Applies exactly the commits before {@code endLsn}. */
  void followUntil(long endLsn) {
    SqlEngine engine = new SqlEngine(context.services());
    while (receivedLsn < endLsn) {
      try (ChangeBatch batch = new ChangeBatch(engine.createRowStore())) {
        receiveBatch(batch, endLsn);
        applier.applyBatch(batch);
      }
      probeSource();
      // The source may discard only what a restart would not request again.
      LogSequenceNumber durableLsn =
          LogSequenceNumber.valueOf(SubscriptionProgress.of(job.getJob()).lsn());
      stream.setFlushedLSN(durableLsn);
      stream.setAppliedLSN(durableLsn);
      SourceConnection.callSource(
          () -> {
            stream.forceUpdateStatus();
            return true;
          });
    }
  }

  /** Adds whole transactions until the batch is full, or the source is idle after its interval. */
  private void receiveBatch(ChangeBatch batch, long endLsn) {
    long deadlineNanos = getNowNanos() + BATCH_INTERVAL.toNanos();
    while (receivedLsn < endLsn
        && (commitLsn != 0
            || (batch.getByteCount() < MAX_BATCH_BYTES
                && batch.getTransactions().size() < MAX_BATCH_TRANSACTIONS))) {
      CancellationScope.checkCancellation();
      ByteBuffer message = SourceConnection.callSource(stream::readPending);
      if (message != null) {
        addMessage(message.slice(), batch, endLsn);
      } else {
        if (commitLsn == 0) {
          // A keepalive message follows all commits before its position.
          receivedLsn = Math.clamp(stream.getLastReceiveLSN().asLong(), receivedLsn, endLsn);
        } else if (isProbeDue()) {
          var _ = probes.fetchCurrentLsn();
        }
        Timers.sleepFor(context.environment(), POLL_INTERVAL);
      }
      if (commitLsn == 0 && getNowNanos() - deadlineNanos > 0) {
        return;
      }
    }
  }

  private void addMessage(ByteBuffer message, ChangeBatch batch, long endLsn) {

    switch (message.get(0)) {
      case 'B' -> {
        commitLsn = PgoutputDecoder.decodeCommitLsn(message);
        if (commitLsn >= endLsn) {
          receivedLsn = endLsn;
        }
      }
      case 'C' -> {
        PgoutputDecoder.Commit commit = PgoutputDecoder.decodeCommit(message);
        batch.addCommit(commit);
        receivedLsn = Math.max(receivedLsn, commit.endLsn());
        commitLsn = 0;
      }
      case 'R' -> {
        int oid = PgoutputDecoder.decodeRelationOid(message);
        SourceChange.Relation sent = PgoutputDecoder.decodeRelation(message);
        Subscription.Table table = tablesByOid.get(oid);
        relationsByOid.put(oid, table == null ? sent : sent.withName(table.name()));
      }
      case 'I', 'U', 'D' -> {
        int oid = PgoutputDecoder.decodeRelationOid(message);
        if (selectRelation(oid, batch)) {
          batch.addRowChange(message, getRelation(oid));
        }
      }
      case 'T' -> {
        List<Subscription.TableName> tables =
            PgoutputDecoder.decodeTruncatedOids(message).stream()
                .filter(oid -> selectRelation(oid, batch))
                .map(oid -> getRelation(oid).name())
                .toList();
        if (!tables.isEmpty()) {
          batch.addTruncation(
              new SourceChange.Truncation(tables, PgoutputDecoder.restartsIdentity(message)));
        }
      }
      // The name of a type, and the origin of a transaction
      case 'Y', 'O' -> {}
      default ->
          throw new MuroException(
              SqlState.PROTOCOL_VIOLATION,
              "the source has sent the unknown message type " + message.get(0));
    }
  }

  /**
   * Returns whether the current transaction's changes of a relation are applied. For one that was
   * published after the last refresh, it applies {@code batch} and fails with 42P01.
   */
  private boolean selectRelation(int oid, ChangeBatch batch) {
    if (commitLsn == subscription.skippedLsn()) {
      return false;
    }
    if (tablesByOid.containsKey(oid) || commitLsn < subscription.listedAtLsn()) {
      return copiedOids.contains(oid);
    }
    applier.applyBatch(batch);
    throw new MuroException(
        SqlState.UNDEFINED_TABLE,
        "the source's transaction with LSN %s changes the new table %s; create it, and run ALTER SUBSCRIPTION with REFRESH PUBLICATION and then ENABLE"
            .formatted(SourceConnection.formatLsn(commitLsn), getRelation(oid).name()));
  }

  private SourceChange.Relation getRelation(int oid) {
    SourceChange.Relation relation = relationsByOid.get(oid);
    if (relation == null) {
      throw new MuroException(
          SqlState.PROTOCOL_VIOLATION, "the source has not described relation " + oid);
    }
    return relation;
  }

  /** Advances the checkpoint while the followed tables do not change, which keeps the lag true. */
  private void probeSource() {
    if (!isProbeDue()) {
      return;
    }
    long nowMicros = context.environment().clock().getWallNanos() / 1000;
    long currentLsn = probes.fetchCurrentLsn();
    if (probedLsn == 0 || currentLsn <= receivedLsn) {
      probedLsn = currentLsn;
      probedAtMicros = nowMicros;
    }
    if (probedLsn <= receivedLsn) {
      job.saveCheckpoint(
          SubscriptionProgress.of(job.getJob()).advanceTo(receivedLsn, probedAtMicros).encode(), 1);
      probedLsn = 0;
    }
  }

  /** Returns true at most once per {@link #PROBE_INTERVAL}. */
  private boolean isProbeDue() {
    boolean isDue = getNowNanos() - lastProbeNanos >= PROBE_INTERVAL.toNanos();
    if (isDue) {
      lastProbeNanos = getNowNanos();
    }
    return isDue;
  }

  private long getNowNanos() {
    return context.environment().clock().getMonotonicNanos();
  }
}
