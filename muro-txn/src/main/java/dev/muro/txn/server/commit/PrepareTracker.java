package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.delta.DeltaReservations;
import dev.muro.txn.server.read.LatestReader;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A leader's prepares from their append until their outcome is appended, and everything that ends a
 * transaction without its gateway: wounds, refusals, and the sweep of abandoned locks.
 */
public final class PrepareTracker {
  /**
   * A wounded prepare gets this long to finish by itself. Recovery can abort it, and most prepares
   * are resolved within two wide-area round trips.
   */
  private static final long WOUND_DELAY_NANOS = 250 * Timeouts.MILLISECOND;

  /** A holder that is silent for this long is checked with its gateway. */
  private static final long PROBE_AFTER_NANOS = 450 * Timeouts.MILLISECOND;

  /**
   * Frees a lost gateway's locks by the time its groups have new leaders. A gateway that is only
   * slow loses little, since its commit takes the locks again.
   */
  private static final long PROBE_TIMEOUT_NANOS = 400 * Timeouts.MILLISECOND;

  private static final class OpenPrepare {
    final Command.Prepare command;
    final long openedNanos;
    boolean wounded;
    boolean recovering;

    /** Whether it is committed, and its staged writes are being applied. */
    boolean applying;

    /** Whether anyone but its gateway may have learned this vote, and so decided the commit. */
    boolean queried;

    OpenPrepare(Command.Prepare command, long openedNanos) {
      this.command = command;
      this.openedNanos = openedNanos;
    }
  }

  private final GroupContext group;
  private final NodeServices node;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final Runnable wakeListener;
  private final DeltaReservations reservations;
  private final LockTable locks;
  private final ExplicitLockLog explicitLocks;
  private final StagedCommits stagedCommits;
  private final PrepareChains chains;
  private final Map<TransactionId, OpenPrepare> openPrepares = new LinkedHashMap<>();

  /** The refusals that are appended but whose question has not been answered yet. */
  private final Map<CommitId, Long> refusalIndexes = new LinkedHashMap<>();

  /** Creates a tracker that holds the locks of the prepares of earlier terms. */
  public PrepareTracker(GroupContext group, LeaderGate gate, LeaderLog log, Runnable wakeListener) {
    this.wakeListener = wakeListener;
    this.group = group;
    this.node = group.node();
    this.gate = gate;
    this.log = log;
    reservations = new DeltaReservations(group);
    locks = new LockTable(this::woundHolder, this::recordRelease);
    explicitLocks = new ExplicitLockLog(group, gate, log, locks);
    explicitLocks.restoreLocks();
    stagedCommits = new StagedCommits(group, gate, log, locks, reservations);
    chains = new PrepareChains(group, log);
    for (UnresolvedPrepare prepare : group.state().getPrepares()) {
      openPrepare(prepare.getCommand(), prepare.getAppliedNanos()).queried = true;
      // One that has outlasted an election has probably lost its gateway with the old leader.
      woundPrepare(prepare.getCommand().id().transaction());
    }
  }

  public LockTable getLocks() {
    return locks;
  }

  public ExplicitLockLog getExplicitLocks() {
    return explicitLocks;
  }

  private void recordRelease(LockHolder holder) {
    reservations.releaseDeltas(holder);
    explicitLocks.recordRelease(holder);
  }

  public StagedCommits getStagedCommits() {
    return stagedCommits;
  }

  public PrepareChains getChains() {
    return chains;
  }

  public DeltaReservations getReservations() {
    return reservations;
  }

  /** Takes the locks of {@code prepare}, which is in the log. */
  void openPrepare(Command.Prepare prepare) {
    openPrepare(prepare, node.getMonotonicNanos());
  }

  private OpenPrepare openPrepare(Command.Prepare prepare, long openedNanos) {
    long nowNanos = node.getMonotonicNanos();
    TransactionId id = prepare.id().transaction();
    LockHolder holder = locks.openHolder(new Contender(id, prepare.priority()), nowNanos);
    PartLocks partLocks = PartLocks.ofPrepare(prepare);
    if (prepare.hasStagedWrites() && holder.getStagedSpans().isEmpty()) {
      // An earlier leader has staged the chunks, and has had their locks.
      holder.getStagedSpans().addAll(prepare.stagedSpans());
      reservations.reserveDeltas(holder, group.state().getStagedWrites().listDeltas(id));
    } else if (prepare.hasStagedWrites()) {
      partLocks = partLocks.withoutStagedSpans();
    }
    partLocks.holdLocks(locks, holder);
    reservations.reserveDeltas(holder, prepare.writes());
    locks.markPrepared(holder);
    OpenPrepare opened = new OpenPrepare(prepare, openedNanos);
    openPrepares.put(id, opened);
    return opened;
  }

  /** Returns the prepares whose outcome is not yet appended. */
  public List<Command.Prepare> listOpenPrepares() {
    return openPrepares.values().stream().map(prepare -> prepare.command).toList();
  }

  /** Returns whether the prepare of {@code transaction} has been open for a long time. */
  public boolean isStuck(TransactionId transaction) {
    OpenPrepare prepare = openPrepares.get(transaction);
    return prepare != null
        && !prepare.applying
        && node.getMonotonicNanos() - prepare.openedNanos > Timeouts.STUCK_PREPARE_NANOS;
  }

  /** Returns whether only the gateway of {@code transaction} can have decided its open prepare. */
  public boolean isOpenAndUnqueried(TransactionId transaction) {
    OpenPrepare prepare = openPrepares.get(transaction);
    return prepare != null && !prepare.queried && !prepare.applying;
  }

  boolean isRefused(CommitId id) {
    return refusalIndexes.containsKey(id) || group.state().isRefused(id);
  }

  public void queryOutcome(CommitId id, Call query) {
    Call call = chains.withholdVote(id, query, false);
    OpenPrepare prepare = openPrepares.get(id.transaction());
    if (prepare != null) {
      prepare.queried = true;
    }
    Response outcome = group.state().findOutcome(id);
    // An expired identifier may still have an unapplied commit, so only the log can say Expired.
    if (outcome != null && !(outcome instanceof Response.Expired)) {
      call.sendReply(outcome);
      return;
    }
    if (!refusalIndexes.containsKey(id)) {
      if (!log.appendCommand(new Command.Refuse(id))) {
        call.sendReply(group.createNotLeader());
        return;
      }
      refusalIndexes.put(id, log.getLastIndex());
      releaseUnprepared(id.transaction());
    }
    long index = requireNonNull(refusalIndexes.get(id));
    group
        .waitList()
        .waitUntil(
            call,
            () -> log.isApplied(index),
            () -> {
              // No record is left if the commit was prepared and then aborted.
              Response recorded = group.state().findOutcome(id);
              call.sendReply(recorded == null ? new Response.Refused() : recorded);
            });
  }

  /**
   * Commits the prepare of {@code votes}, also before it is applied. The outcome then depends only
   * on this log, in which it follows the prepare, so the locks pass on as after a one-group commit.
   */
  public void commitAfterVotes(Request.ReportVotes votes, Call call) {
    OpenPrepare prepare = openPrepares.get(votes.id().transaction());
    // The vote of a chained prepare can still rise.
    if (prepare == null || !prepare.command.id().equals(votes.id()) || chains.hasLink(votes.id())) {
      call.sendReply(new Response.Done());
      return;
    }
    prepare.queried = true;
    long timestamp = Math.max(prepare.command.timestamp(), votes.timestamp());
    resolvePrepare(new Request.Resolve(group.getGroupId(), votes.id(), timestamp, 0), call);
  }

  public void resolvePrepare(Request.Resolve request, Call call) {
    TransactionId transaction = request.id().transaction();
    OpenPrepare prepare = openPrepares.get(transaction);
    if (prepare != null
        && request.timestamp() != Request.Resolve.ABORTED
        && group.state().getStagedWrites().countChunks(transaction) > 0) {
      applyStagedWrites(prepare, request);
      replyWhenResolved(request.id(), call);
      return;
    }
    if (prepare == null) {
      releaseLocks(transaction);
      replyWhenResolved(request.id(), call);
    } else if (request.timestamp() == Request.Resolve.ABORTED) {
      abortWithSuccessors(request, call);
    } else if (chains.hasPredecessors(request.id())) {
      // They have committed, but the entries with their outcomes were lost with an earlier leader.
      chains.awaitPredecessors(request.id(), call, () -> resolvePrepare(request, call));
    } else {
      commitPrepare(request, call);
    }
  }

  private void commitPrepare(Request.Resolve request, Call call) {
    CommitId expired = chains.findExpiredSuccessor(request.id(), request.timestamp());
    if (expired != null) {
      abortWithSuccessors(createAbort(expired), new Call(_ -> {}, node.getMonotonicNanos()));
    }
    if (expired != null && !openPrepares.containsKey(expired.transaction())) {
      commitPrepare(request, call);
    } else if (appendOutcome(request, call)) {
      releaseLocks(request.id().transaction());
    } else {
      call.sendReply(group.createNotLeader());
    }
  }

  private Request.Resolve createAbort(CommitId id) {
    return new Request.Resolve(group.getGroupId(), id, Request.Resolve.ABORTED, 0);
  }

  private void abortWithSuccessors(Request.Resolve request, Call call) {
    List<CommitId> successors = chains.listSuccessors(request.id());
    Call ignored = new Call(_ -> {}, node.getMonotonicNanos());
    if (!successors.stream().allMatch(id -> appendOutcome(createAbort(id), ignored))
        || !appendOutcome(request, call)) {
      call.sendReply(group.createNotLeader());
    }
    // Only now, since a released lock lets the chain grow.
    Stream.concat(successors.stream(), Stream.of(request.id()))
        .map(CommitId::transaction)
        .filter(transaction -> !openPrepares.containsKey(transaction))
        .forEach(this::releaseLocks);
  }

  /**
   * Ends the open prepare of {@code request}, but not its locks. Returns false if the log rejected
   * that.
   */
  private boolean appendOutcome(Request.Resolve request, Call call) {
    OpenPrepare prepare = requireNonNull(openPrepares.get(request.id().transaction()));
    boolean aborted = request.timestamp() == Request.Resolve.ABORTED;
    node.getClock().observeTimestamp(request.timestamp());
    List<Write> writes =
        aborted
            ? stagedCommits.listAbortedWrites(prepare.command)
            : reservations.commitDeltas(
                prepare.command.writes(), request.id(), request.timestamp());
    if (!chains.raiseSuccessorVotes(request.id(), request.timestamp())
        || !log.appendResolve(
            new Command.Resolve(request.id(), request.timestamp()), writes, call)) {
      return false;
    }
    openPrepares.remove(request.id().transaction());
    chains.removeLink(request.id(), aborted);
    recordOutcome(prepare, request);
    return true;
  }

  private void releaseLocks(TransactionId transaction) {
    LockHolder holder = locks.findHolder(transaction);
    if (holder != null) {
      locks.releaseHolder(holder);
    }
  }

  private void replyWhenResolved(CommitId id, Call call) {
    group
        .waitList()
        .waitUntil(
            call,
            () -> group.state().findPrepare(id) == null,
            () -> call.sendReply(new Response.Done()));
  }

  private void recordOutcome(OpenPrepare prepare, Request.Resolve request) {
    UnresolvedPrepare applied = group.state().findPrepare(request.id());
    if (applied != null) {
      // The vote left after the prepare was applied.
      applied.recordOutcome(
          request.timestamp(),
          prepare.queried ? 0 : Timeouts.subtractDriftMargin(request.undecidedNanos()));
      log.getVoteHistory().recordTimestamp(applied.getEarliestDecisionNanos(), request.timestamp());
      wakeListener.run();
    }
  }

  /**
   * Keeps {@code prepare} and its locks until its last chunk is applied. Snapshots see its writes
   * at once.
   */
  private void applyStagedWrites(OpenPrepare prepare, Request.Resolve request) {
    if (!prepare.applying) {
      prepare.applying = true;
      node.getClock().observeTimestamp(request.timestamp());
      recordOutcome(prepare, request);
      stagedCommits.applyChunks(
          request.id(),
          request.timestamp(),
          () -> resolvePrepare(request, new Call(_ -> {}, node.getMonotonicNanos())));
    }
  }

  /** Makes the commits of unprepared holders ask for the admission of their deltas again. */
  public void dropUnpreparedDeltas() {
    for (LockHolder holder : locks.listHolders()) {
      if (!holder.isPrepared() && holder.getStagedSpans().isEmpty()) {
        reservations.releaseDeltas(holder);
      } else if (!holder.isPrepared() && !reservations.listReserved(holder).isEmpty()) {
        // Its commit would not ask again for the chunks that it has staged.
        locks.releaseHolder(holder);
      }
    }
  }

  void releaseUnprepared(TransactionId transaction) {
    LockHolder holder = locks.findHolder(transaction);
    if (holder != null && !holder.isPrepared()) {
      locks.releaseHolder(holder);
    }
  }

  /** Recovers the prepare of {@code transaction} unless it is resolved within the wound delay. */
  public void woundPrepare(TransactionId transaction) {
    OpenPrepare prepare = openPrepares.get(transaction);
    if (prepare != null && !prepare.wounded) {
      prepare.wounded = true;
      long ageNanos = node.getMonotonicNanos() - prepare.openedNanos;
      node.schedule(Math.max(0, WOUND_DELAY_NANOS - ageNanos), () -> recoverPrepare(transaction));
    }
  }

  /** Ends what gateways have abandoned. */
  public void runTick() {
    refusalIndexes.values().removeIf(log::isApplied);
    stagedCommits.discardAbandonedChunks();
    chains.runTick();
    explicitLocks.runTick();
    long nowNanos = node.getMonotonicNanos();
    Map<NodeId, List<TransactionId>> silentByGateway = new LinkedHashMap<>();
    for (LockHolder holder : locks.listHolders()) {
      if (nowNanos - holder.getLastActiveNanos() >= PROBE_AFTER_NANOS) {
        holder.setLastActiveNanos(nowNanos);
        TransactionId id = holder.getContender().id();
        silentByGateway.computeIfAbsent(id.gateway(), gateway -> new ArrayList<>()).add(id);
      }
    }
    silentByGateway.forEach(this::probeGateway);
  }

  private void woundHolder(LockHolder holder) {
    woundPrepare(holder.getContender().id());
  }

  private void probeGateway(NodeId gateway, List<TransactionId> transactions) {
    if (!node.isReachable(gateway)) {
      transactions.forEach(transaction -> endSilent(transaction, false));
      return;
    }
    node.sendRequest(
        gateway,
        new Request.ProbeTransactions(transactions),
        TrafficClass.FOREGROUND,
        PROBE_TIMEOUT_NANOS,
        response -> {
          if (!(response instanceof Response.Running running)) {
            transactions.forEach(transaction -> endSilent(transaction, node.isReachable(gateway)));
            return;
          }
          Set<TransactionId> abandoned = new LinkedHashSet<>(transactions);
          for (TransactionId transaction : running.transactions()) {
            abandoned.remove(transaction);
            Optional.ofNullable(locks.findHolder(transaction))
                .ifPresent(explicitLocks::recordContact);
          }
          abandoned.forEach(this::endAbandoned);
        });
  }

  private void endSilent(TransactionId transaction, boolean isReachable) {
    LockHolder holder = locks.findHolder(transaction);
    if (!(isReachable && isLargeAndUnprepared(transaction))
        && (holder == null || !explicitLocks.expireHolder(holder, isReachable))) {
      endAbandoned(transaction);
    }
  }

  /**
   * Such a transaction would have to start over, so it keeps its locks while its gateway is only
   * slow.
   */
  private boolean isLargeAndUnprepared(TransactionId transaction) {
    LockHolder holder = locks.findHolder(transaction);
    return holder != null
        && !holder.isPrepared()
        && (!holder.getStagedSpans().isEmpty()
            || holder.getReadBytes() > LatestReader.MAX_VALIDATION_BYTES / 8);
  }

  private void endAbandoned(TransactionId transaction) {
    releaseUnprepared(transaction);
    recoverPrepare(transaction);
  }

  private void recoverPrepare(TransactionId transaction) {
    OpenPrepare prepare = openPrepares.get(transaction);
    if (prepare != null && !prepare.recovering && !gate.isClosed()) {
      prepare.recovering = true;
      group
          .resolver()
          .recoverCommit(
              prepare.command.id(),
              prepare.command.participants(),
              () -> prepare.recovering = false);
    }
  }
}
