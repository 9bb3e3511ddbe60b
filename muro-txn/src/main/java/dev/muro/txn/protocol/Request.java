package dev.muro.txn.protocol;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.EncodedWith;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message to the transaction service of a node. Append new types at the end of each list. */
public sealed interface Request {
  /** A request to one replica group. Unless stated otherwise, only its leaseholder serves it. */
  sealed interface ToGroup extends Request {
    GroupId group();

    /** Returns the keys that the group must own. */
    default List<KeyRange> listRanges() {
      return List.of();
    }
  }

  /** Reads without locks. A follower serves it under a read lease or a closed timestamp. */
  record SnapshotRead(
      GroupId group,
      long schemaVersion,
      SnapshotMode mode,
      long timestamp,
      long maxStalenessNanos,
      List<ReadRequest> reads)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofReads(reads);
    }
  }

  /** Asks for a timestamp at or above every acknowledged write to {@code spans}. */
  record GetFreshTimestamp(GroupId group, List<Span> spans) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /**
   * Asks for a {@link Response.VoteBound}, which waits for no prepare.
   *
   * @param lateSpans the keys of the groups whose bounds the caller may not get
   * @param ageNanos the bound need not cover what happened within this time before the request
   */
  record GetVoteBound(GroupId group, List<Span> spans, List<Span> lateSpans, long ageNanos)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /** Asks any copy which timestamps it can serve by itself within {@code maxStalenessNanos}. */
  record GetStaleBounds(GroupId group, long maxStalenessNanos) implements ToGroup {}

  /**
   * Asks any copy for a wall time before which every acknowledged commit is within {@code
   * timestamp}.
   */
  record GetSnapshotTime(GroupId group, List<Span> spans, long timestamp) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /** A follower asks for the log index at which it has every write up to {@code timestamp}. */
  record CloseTimestamp(GroupId group, long timestamp) implements ToGroup {}

  /**
   * Locks and reads the newest versions, appended ones included.
   *
   * @param coveringSpans if not empty, they contain all reads and are locked instead of them
   */
  record LockedRead(
      GroupId group,
      long schemaVersion,
      Contender contender,
      Mode mode,
      List<ReadRequest> reads,
      List<Span> coveringSpans)
      implements ToGroup {
    /** The kind of the locks. */
    public enum Mode {
      SHARED,
      EXCLUSIVE,
      /** Exclusive, for single keys. The values may come from undecided prepares. */
      CHAINED,
      /** The same for a transaction without locks. It wounds only if it blocks another request. */
      FIRST_CHAINED,
      /** Like {@code SHARED}, for a lock that a client relies on. */
      EXPLICIT_SHARED,
      /** The same for {@code EXCLUSIVE}. */
      EXPLICIT_EXCLUSIVE;

      public boolean isExclusive() {
        return this != SHARED && this != EXPLICIT_SHARED;
      }

      public boolean isChained() {
        return this == CHAINED || this == FIRST_CHAINED;
      }

      /** Returns whether the locks are logged, and end only as {@link CheckLocks} describes. */
      public boolean isExplicit() {
        return this == EXPLICIT_SHARED || this == EXPLICIT_EXCLUSIVE;
      }
    }

    @Override
    public List<KeyRange> listRanges() {
      return coveringSpans.isEmpty() ? KeyRange.ofReads(reads) : KeyRange.ofSpans(coveringSpans);
    }
  }

  /**
   * Locks and validates {@code part}, then prepares it if there are {@code participants}, or else
   * commits it. A part without writes or participants is only validated.
   *
   * @param participants all groups of a multi-group commit, this one included; otherwise empty
   * @param readTimestamp at or above every version that the transaction has read in any group
   * @param maxTimestamp the end of its leased reads. A group that would exceed it refuses
   * @param staged the answer to all of the transaction's {@code Stage} requests to this group, if
   *     any
   */
  record Commit(
      GroupId group,
      long schemaVersion,
      CommitId id,
      long priority,
      long lockTimeoutNanos,
      long readTimestamp,
      long maxTimestamp,
      List<GroupId> participants,
      CommitPart part,
      Response.@Nullable Staged staged)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return part.listRanges();
    }

    public Contender getContender() {
      return new Contender(id.transaction(), priority, lockTimeoutNanos);
    }

    /** Returns whether serving this request appends a log entry. */
    public boolean appendsEntry() {
      return !participants.isEmpty() || !part.writes().isEmpty();
    }
  }

  /** Asks for the state of a commit. A group that has no record of it refuses it durably. */
  record QueryOutcome(GroupId group, CommitId id) implements ToGroup {}

  /**
   * Commits a prepare at {@code timestamp}, or aborts it if that is {@link #ABORTED}.
   *
   * @param undecidedNanos how long the gateway had this group's vote before it decided, or 0
   */
  record Resolve(GroupId group, CommitId id, long timestamp, long undecidedNanos)
      implements ToGroup {
    public static final long ABORTED = 0;
  }

  /**
   * Asks for the oldest commit whose prepare the group has applied, and its outcome not, and for
   * the newest such commit below {@code horizon}.
   */
  record GetOldestPrepare(GroupId group, long horizon) implements ToGroup {
    /** Creates a request for only the oldest commit. */
    public GetOldestPrepare(GroupId group) {
      this(group, 0);
    }
  }

  /** A {@code Resolve} without an answer. A receiver that does not lead its group passes it on. */
  record AnnounceCommit(Resolve resolve) implements Request {}

  /** Releases the locks of a transaction that has not prepared. */
  record Release(GroupId group, TransactionId transaction) implements ToGroup {}

  /** Waits until the entry that was appended at {@code index} in {@code term} is applied. */
  record AwaitApplied(GroupId group, long term, long index) implements ToGroup {}

  /** Waits until the group has committed a new entry and resolved its present prepares. */
  record CheckWritable(GroupId group, List<Span> spans) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /** Raises the group's minimum schema version. */
  record Fence(GroupId group, List<Span> spans, long schemaVersion, boolean sparesSnapshots)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /** Reserves its tag, since protocol 9 has replaced it with {@link FencedClear}. */
  record Clear(GroupId group, List<Span> spans) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /**
   * A replica's node asks the leader of {@code groups} for closed timestamps and read leases.
   *
   * @param isCold see {@link dev.muro.common.resource.WarmUpState}
   */
  record Poll(long incarnation, List<GroupId> groups, @AddedField boolean isCold)
      implements Request {}

  /** A leader takes back a read lease for {@code keys}, or for all keys if there are none. */
  record RevokeReadLease(GroupId group, List<Bytes> keys) implements Request {}

  /** A leader asks a gateway which of {@code transactions} it is still running. */
  record ProbeTransactions(List<TransactionId> transactions) implements Request {}

  /**
   * Asks any node for the highest answer to {@link GetFreshTimestamp} over all of {@code spans}.
   */
  record CollectFreshTimestamps(List<Span> spans) implements Request {}

  /** Asks any node for the combined answers to {@link GetVoteBound} that it gets promptly. */
  record CollectVoteBounds(List<Span> spans, List<Span> lateSpans) implements Request {}

  /** Asks for the node's wall clock. */
  record GetWallTime() implements Request {}

  /** A gateway has a long-running snapshot at {@code timestamp}, whose versions must stay. */
  record PinVersions(long timestamp) implements Request {}

  /** The leader of {@code term} serves no more reads; this message's clock covers all of them. */
  record HandOverClock(GroupId group, long term) implements Request {}

  /**
   * Locks {@code part}, validates its reads, checks the presence or absence of keys and reserves
   * its deltas, without committing. The locks stay with {@code contender}, and later writes to the
   * ranges that were read are above {@code readTimestamp}. {@code ConditionFailed} takes no locks,
   * and may depend on an unreplicated write.
   */
  record LockPart(
      GroupId group, long schemaVersion, Contender contender, long readTimestamp, CommitPart part)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return part.listRanges();
    }
  }

  /** Asks for the uptime of the node's machine. */
  record GetUptime() implements Request {}

  /**
   * Locks {@code span}, checks the inserts among {@code writes} and replicates them, invisibly.
   * They are discarded unless a {@code Commit} of the same lock holder follows.
   *
   * @param writes one packed chunk within {@code span}, disjoint from the transaction's other
   *     chunks
   */
  record Stage(
      GroupId group,
      long schemaVersion,
      Contender contender,
      StagedSpan span,
      @EncodedWith(PackedWrites.ListCodec.class) List<Write> writes)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return List.of(span.toRange());
    }

    public StagePart toStagePart() {
      CommitPart part = new CommitPart(writes, List.of(), List.of());
      return new StagePart(group, schemaVersion, contender, span, false, part);
    }
  }

  /** Reads the newest value of {@code key} without a lock, for {@code SnapshotRows}. */
  record Peek(GroupId group, long schemaVersion, Bytes key) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return List.of(KeyRange.ofKey(key));
    }
  }

  /**
   * Acknowledges {@code receivedCount} batches, and asks the leader for the next one.
   *
   * @param misses the reads whose results the mirror lacks
   * @param load the store keys whose first chunk it asks for, or null
   * @param isStandby whether a follower may feed the mirror
   */
  record PollMirror(
      GroupId group,
      long mirrorId,
      long receivedCount,
      List<ReadRequest> misses,
      @Nullable Span load,
      @AddedField @Nullable TailShape loadedTailShape,
      @AddedField boolean isStandby)
      implements Request {}

  /** A busy leader tells the follower that would succeed it what to cache. */
  record LoadStandbyCache(CacheLoadRequest load) implements Request {}

  /** The mirror serves no more reads. */
  record CloseMirror(GroupId group, long mirrorId) implements Request {}

  /**
   * Reads the newest versions at the holder of a read lease, for {@code LockedRows}. It takes no
   * lock, but its stamp lies in the future, and every later write is above that.
   */
  record LeasedRead(GroupId group, long schemaVersion, List<ReadRequest> reads) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofReads(reads);
    }
  }

  /**
   * Releases the locks whose {@link Contender#savepointNumber} is in [{@code firstNumber}, {@code
   * lastNumber}].
   */
  record ReleaseSavepoint(
      GroupId group, TransactionId transaction, long firstNumber, long lastNumber)
      implements ToGroup {
    public boolean containsNumber(long savepointNumber) {
      return savepointNumber >= firstNumber && savepointNumber <= lastNumber;
    }
  }

  /**
   * Like {@code request}, but a majority confirms the leader before an answer that depends on its
   * rows.
   */
  record Confirmed(ToGroup request) implements Request {
    /** Returns whether only a lease makes the answer to {@code request} fresh. */
    public static boolean reliesOnLease(ToGroup request) {
      return switch (request) {
        // No later leader writes at a timestamp that an earlier one could serve.
        case SnapshotRead read -> read.mode() != SnapshotMode.EXACT;
        case GetFreshTimestamp _,
            LockedRead _,
            FieldRead _,
            LockPart _,
            Peek _,
            Commit _,
            Stage _,
            CheckLocks _ ->
            true;
        default -> false;
      };
    }
  }

  /** Removes all versions in {@code spans}, unless a fence above {@code schemaVersion} has them. */
  record FencedClear(GroupId group, List<Span> spans, long schemaVersion) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /**
   * Asks whether {@code transaction} has held the explicit locks of {@code reads} without
   * interruption, for {@code LocksHeld} or {@code Conflict}. Like a grant, the former holds for
   * {@link Timeouts#EXPLICIT_LOCK_NANOS} from the send time.
   */
  record CheckLocks(
      GroupId group, long schemaVersion, TransactionId transaction, List<ObservedRead> reads)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return reads.stream().map(ObservedRead::range).toList();
    }
  }

  /**
   * A leader tells the gateway of {@code waiter} or {@code holder} of a lock wait. It repeats that
   * for each hold time.
   */
  record ReportLockWait(GroupId group, Contender waiter, Contender holder) implements Request {}

  /** Like {@code read}, with locks on the fields of {@code lock}. */
  record FieldRead(LockedRead read, FieldLock lock) implements ToGroup {
    @Override
    public GroupId group() {
      return read.group();
    }

    @Override
    public List<KeyRange> listRanges() {
      return read.listRanges();
    }
  }

  /**
   * Tells the last participant of a commit that all others have voted, and were queried. It then
   * commits at once, which spares the waiters for its locks a round trip.
   *
   * @param timestamp the highest of those votes
   */
  record ReportVotes(GroupId group, CommitId id, long timestamp) implements ToGroup {}

  /** Waits for the present holders of explicit locks in {@code spans}. */
  record ExcludeExplicitLocks(
      GroupId group, long schemaVersion, Contender contender, List<Span> spans) implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return KeyRange.ofSpans(spans);
    }
  }

  /**
   * Follows the waits from {@code victim}, whose explicit locks in {@code group} block an older
   * transaction. It goes to the gateway of {@code target}, and ends a deadlock if it returns.
   */
  record ProbeDeadlock(GroupId group, TransactionId victim, TransactionId target)
      implements Request {}

  /** A leader lacks memory, and asks the gateway of {@code holder} to end it if it is idle. */
  record ReclaimLocks(TransactionId holder) implements Request {}

  /** A busy group's leader or standby tells another node of its site what a mirror should cache. */
  record LoadStandbyMirror(CacheLoadRequest load, boolean isSourceCold) implements Request {}

  /**
   * Asks a lease holder to guard the keys of {@code reads}, after it has served {@code released}.
   * The answer is {@code Done}, {@code Waiting} if a key is being written, or {@code Unavailable}.
   */
  record AddGuards(TransactionId block, List<ReadRequest> reads, ReleaseGuards released)
      implements Request {}

  /** Ends the guards of {@code blocks}. Later writes must be above {@code timestamp}. */
  record ReleaseGuards(List<TransactionId> blocks, long timestamp) implements Request {}

  /**
   * Makes the gateway of {@code block} fix its timestamp. The answer is {@code Done} once its
   * guards may end, or {@code Waiting} if the request must be sent again.
   */
  record AwaitGuardRelease(TransactionId block) implements Request {}

  /** Like {@link GetVoteBound}, for all groups that the node leads and that can answer at once. */
  record GetNodeVoteBound(List<Span> lateSpans) implements Request {}

  /**
   * Asks any node for the combined answers to {@link GetNodeVoteBound} of its site.
   *
   * @param expectedDigest that of the {@link GroupGeneration}s whose leader the sender locates
   *     there
   */
  record GetSiteVoteBound(List<Span> lateSpans, long expectedDigest) implements Request {}

  /**
   * Asks a node of the sender's site for the {@link Response.VoteBound} of its next round to all
   * leaders.
   */
  record JoinRound() implements Request {}

  /**
   * Like {@link Stage}, which it replaces. It also reserves the deltas of {@code part}, and checks
   * and locks its conditions and reads, all of which are on single keys.
   *
   * @param span stands for these locks at a later leader
   * @param locksKeys whether the writes lock only their keys, and not {@code span}
   */
  record StagePart(
      GroupId group,
      long schemaVersion,
      Contender contender,
      StagedSpan span,
      boolean locksKeys,
      CommitPart part)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return List.of(span.toRange());
    }
  }

  /**
   * Waits until the leader has room for a large commit of {@code transaction}, which a wait at the
   * leader would send again and again. The answer is only advice.
   *
   * @param key one of the commit's keys in the group
   * @param startTimestamp when the commit began to wait
   */
  record ReserveLoad(
      GroupId group,
      Bytes key,
      TransactionId transaction,
      long startTimestamp,
      int writeCount,
      long sizeBytes)
      implements ToGroup {
    @Override
    public List<KeyRange> listRanges() {
      return List.of(KeyRange.ofKey(key));
    }
  }
}
