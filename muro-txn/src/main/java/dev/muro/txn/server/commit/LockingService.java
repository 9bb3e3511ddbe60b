package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.storage.mvcc.GetResult;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.LimitAdvancer;
import dev.muro.txn.server.delta.DeltaAdmission;
import dev.muro.txn.server.delta.DeltaReservations;
import dev.muro.txn.server.read.LatestReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Serves the locked reads, validations and reservations of transactions at a leader. */
public final class LockingService {
  /** Bounds the work of one admission interval. A hotter key gets none. */
  private static final int MAX_UNSTORED_DELTA_COUNT = 256;

  private final GroupContext group;
  private final LeaderGate gate;
  private final ExplicitLockLog explicitLocks;
  private final LeaderLog log;
  private final LimitAdvancer advancer;
  private final LockTable locks;
  private final LatestReader reader;
  private final DeltaReservations reservations;
  private final LockWaiter waiter;
  private final DeltaAdmission admission;
  private final WriteFields writeFields;

  public LockingService(
      GroupContext group,
      LeaderGate gate,
      LeaderLog log,
      PrepareTracker prepares,
      DeltaAdmission admission,
      LimitAdvancer advancer) {
    this.group = group;
    this.gate = gate;
    explicitLocks = prepares.getExplicitLocks();
    this.log = log;
    this.advancer = advancer;
    locks = prepares.getLocks();
    waiter = new LockWaiter(group, gate, log, prepares);
    this.admission = admission;
    writeFields = new WriteFields(group.transformer(), log, locks);
    reservations = prepares.getReservations();
    reader = new LatestReader(group, gate, log, prepares.getChains(), group.replica().getTerm());
  }

  public void readLocked(Request.LockedRead request, FieldLock fields, Call call) {
    List<KeyRange> ranges = request.listRanges();
    List<Lock> requested = new ArrayList<>(ranges.size());
    LockMode mode =
        switch (request.mode()) {
          case SHARED, EXPLICIT_SHARED -> LockMode.SHARED;
          case EXCLUSIVE, EXPLICIT_EXCLUSIVE -> LockMode.WRITE;
          case CHAINED, FIRST_CHAINED -> LockMode.CHAINED;
        };
    for (KeyRange range : ranges) {
      requested.add(new Lock(range, mode, fields.awaitedFields()));
      if (fields.fields() != fields.awaitedFields()) {
        requested.add(new Lock(range, LockMode.FILTERED, fields.fields()));
      }
    }
    List<Lock> needed =
        fields.locksKey() ? requested.stream().map(Lock::excludePresence).toList() : requested;
    waiter.acquireLocks(
        request.contender(),
        request.schemaVersion(),
        needed,
        request.mode().isExclusive()
            && !group.node().isInSameSite(request.contender().id().gateway()),
        call,
        holder -> {
          dropDeltas(holder, ranges);
          if (request.mode() == Request.LockedRead.Mode.FIRST_CHAINED) {
            holder.forbidWounding();
          } else if (request.mode().isExplicit()) {
            holder.markExplicit();
          }
        },
        holder -> {
          locks.holdLocks(holder, needed);
          if (mode == LockMode.CHAINED) {
            ranges.forEach(range -> holder.addChainedKey(range.start()));
          }
          Response response =
              reader.readRows(
                  request.reads(),
                  holder,
                  (mode == LockMode.CHAINED || mode == LockMode.WRITE)
                      && requested.stream().anyMatch(locks::hasQueue));
          if (request.mode().isExplicit() && response instanceof Response.LockedRows rows) {
            explicitLocks.grantLocks(request, fields.locksKey(), rows, holder, call);
          } else {
            call.sendReply(response);
          }
        });
  }

  public void excludeExplicitLocks(Request.ExcludeExplicitLocks request, Call call) {
    List<Lock> requested =
        request.listRanges().stream().map(range -> new Lock(range, LockMode.DELETE)).toList();
    waiter.acquireLocks(
        request.contender(),
        request.schemaVersion(),
        requested,
        /* keepsPosition= */ false,
        call,
        locks::beginExclusion,
        _ -> call.sendReply(new Response.Done()));
  }

  public void checkLocks(Request.CheckLocks request, Call call) {
    Runnable retry = () -> checkLocks(request, call);
    if (!gate.admitRead(request.listRanges(), request.schemaVersion(), call, retry)) {
      return;
    }
    LockHolder holder = locks.findHolder(request.transaction());
    if (holder == null
        || !request.reads().stream().allMatch(read -> reader.hasKeptLock(read, holder))) {
      call.sendReply(Response.Conflict.LOCK_LOST);
      return;
    }
    explicitLocks.promiseLocks(
        holder,
        new Response.LocksHeld(
            group.replica().getTerm(), holder.getGrantId(), gate.getLockGeneration()),
        call);
  }

  /** The gateway replaces a delta with an ordinary write when its transaction reads the key. */
  private void dropDeltas(LockHolder holder, List<KeyRange> ranges) {
    // A request that arrives after the staging has begun is a late duplicate.
    if (reservations.listReserved(holder).isEmpty() || !holder.getStagedSpans().isEmpty()) {
      return;
    }
    Set<KeyRange> readRanges = new HashSet<>(ranges);
    Set<Bytes> droppedKeys = new HashSet<>();
    for (Write delta : List.copyOf(reservations.listReserved(holder))) {
      if (readRanges.contains(KeyRange.ofKey(delta.key()))) {
        reservations.releaseDelta(holder, delta);
        droppedKeys.add(delta.key());
      }
    }
    if (!droppedKeys.isEmpty()) {
      locks.dropDeltaLocks(holder, droppedKeys);
    }
  }

  public void releaseSavepoint(Request.ReleaseSavepoint request) {
    LockHolder holder = locks.findHolder(request.transaction());
    if (holder != null) {
      explicitLocks.recordSavepointRelease(holder, request);
      locks.releaseSavepointLocks(
          holder,
          request::containsNumber,
          deltaKeys ->
              List.copyOf(reservations.listReserved(holder)).stream()
                  .filter(delta -> !deltaKeys.contains(delta.key()))
                  .forEach(delta -> reservations.releaseDelta(holder, delta)));
    }
  }

  public void lockPart(Request.LockPart request, Call call) {
    lockPart(request, List.of(), call);
  }

  private void lockPart(Request.LockPart request, List<Lock> escalated, Call call) {
    CommitPart part = request.part();
    // The commit tests the fields again, so those of a lock that is held until then may be wrong.
    List<Lock> needed =
        writeFields.narrowLocks(PartLocks.ofPart(part).listLocks(), part, request.contender());
    waiter.acquireLocks(
        request.contender(),
        request.schemaVersion(),
        PartLocks.concatenate(needed, escalated),
        /* keepsPosition= */ false,
        call,
        _ -> {},
        holder -> {
          Response rejection = reader.validateReads(part.reads(), holder, locks);
          if (rejection != null) {
            waiter.replyToValidation(rejection, holder, /* multiGroupCommit= */ false, call);
            return;
          }
          Bytes excessKey = admission.findExcessDelta(part, Set.of());
          if (excessKey != null) {
            call.sendReply(new Response.ConditionFailed(excessKey));
            return;
          }
          CommitRows rows = new CommitRows(log);
          Bytes failedKey = rows.findFailedKey(part.conditions());
          failedKey =
              failedKey == null ? admission.admitDeltas(part, holder, rows, null) : failedKey;
          if (failedKey != null) {
            if (!admission.retryIfUncertain(
                part,
                failedKey,
                escalated,
                holder,
                /* multiGroupCommit= */ false,
                call,
                stronger -> lockPart(request, stronger, call))) {
              holder.endAdmissionWait();
              replyFailedKey(failedKey, call);
            }
          } else {
            holder.endAdmissionWait();
            // Before the prepare, these would only block the holders that they have passed.
            locks.holdLocks(
                holder,
                part.reads().isEmpty()
                    ? needed
                    : needed.stream().filter(lock -> lock.mode() != LockMode.FILTERED).toList());
            Response answer = describeAdmission(part);
            reservations.reserveDeltas(holder, part.writes());
            advancer.requestCeiling(request.readTimestamp());
            group
                .waitList()
                .waitUntil(
                    call,
                    () -> group.getLimits().ceiling() >= request.readTimestamp(),
                    () -> call.sendReply(answer));
          }
        });
  }

  /**
   * Returns {@code Admitted} if {@code part} is one delta that applies to its key's stored version,
   * whichever of the later deltas a timestamp includes.
   */
  private Response describeAdmission(CommitPart part) {
    if (!part.isSingleDelta()) {
      return new Response.Done();
    }
    Write delta = part.writes().getFirst();
    List<Bytes> unstoredDeltas = log.findUnstoredDeltas(delta.key(), MAX_UNSTORED_DELTA_COUNT);
    if (unstoredDeltas == null) {
      return new Response.Done();
    }
    GetResult stored = Mvcc.get(group.replica().getStore(), delta.key(), Mvcc.MAX_TIMESTAMP);
    Bytes value = stored.value();
    // Without such deltas, the admission itself has made this test.
    if (value == null
        || !(unstoredDeltas.isEmpty()
            || reservations.holdsAfterAnySubset(value, unstoredDeltas, delta))) {
      return new Response.Done();
    }
    long versionTimestamp =
        Math.max(group.getLimits().collectionThreshold(), stored.newestTimestamp());
    return new Response.Admitted(versionTimestamp, reader.computeValidityEnd(versionTimestamp));
  }

  private void replyFailedKey(Bytes key, Call call) {
    Bytes value = log.readLatestValue(key);
    if (value == null) {
      call.sendReply(new Response.ConditionFailed(key));
      return;
    }
    long index = log.findOverlay(KeyRange.ofKey(key)).index();
    group
        .waitList()
        .waitUntil(
            call,
            () -> log.isApplied(index),
            () -> call.sendReply(new Response.Declined(key, value)));
  }
}
