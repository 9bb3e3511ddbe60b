package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.EvaluatedPuts;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One replica's applied transaction state, mirrored in the group's records:
 *
 * <pre>
 * 1                  the {@link GroupLimits}
 * 2 commit id        an unresolved prepare
 * 3 commit id        the commit timestamp, until the resolved horizon passes
 * 4 commit id        a refusal, until the outcome horizon passes
 * 5 commit id        a {@link RetainedOutcome}, until the resolved horizon passes
 * 6 group id         a {@link MergedGroup}, until the resolved horizon passes
 * 7 sequence         a committed delta, until {@link DeltaQueues} has made it a version
 * 8 transaction, key a chunk that release 0.4.0 or earlier has staged
 * 9                  the {@link SchemaFences}
 * 10 transaction, key the bounds of a chunk of {@link StagedWrites}
 * 11 group id        one of the {@link CommitPartners}
 * 12 commit id       the raised vote of an unresolved prepare
 * 13 transaction, sequence one record of the {@link StoredLocks}
 * 14 transaction, key the bounds of a staged chunk that has deltas
 * 126 transaction, key a staged chunk; after the others, so that it lies outside their table file
 * 127                the replica layer's voter records
 * </pre>
 */
public final class GroupState {
  /** The encoding of log entries. */
  public static final Codec<Command> COMMAND_CODEC = Codec.ofStored(Command.class);

  /** The outcome of a multi-group commit that release 0.2.0 applied, without partner records. */
  public record RetainedOutcome(CommitId id, long timestamp, List<GroupId> participants) {}

  /** A merged group that still has records, of commits that started up to {@code ceiling}. */
  public record MergedGroup(GroupId groupId, long ceiling) {}

  private static final byte LIMITS = 1;
  private static final byte PREPARE = 2;
  private static final byte OUTCOME = 3;
  private static final byte REFUSAL = 4;
  private static final byte RETAINED_OUTCOME = 5;
  private static final byte MERGED_GROUP = 6;
  private static final byte QUEUED_DELTA = 7;
  private static final byte FORMAT_3_STAGED_CHUNK = 8;
  private static final byte FENCES = 9;
  private static final byte STAGED_BOUNDS = 10;
  private static final byte PARTNER = 11;
  private static final byte RAISED_VOTE = 12;
  private static final byte EXPLICIT_LOCKS = 13;
  private static final byte STAGED_DELTA_BOUNDS = 14;
  private static final byte STAGED_CHUNK = 126;
  private static final int COMMIT_KEY_LENGTH = 1 + 3 * Long.BYTES + Integer.BYTES;

  private static final Codec<GroupLimits> LIMITS_CODEC = Codec.ofStored(GroupLimits.class);
  private static final Codec<CommitId> ID_CODEC = Codec.ofStored(CommitId.class);
  private static final Codec<RetainedOutcome> RETAINED_CODEC =
      Codec.ofStored(RetainedOutcome.class);

  private static final Codec<MergedGroup> MERGED_CODEC = Codec.ofStored(MergedGroup.class);

  private final GroupId groupId;
  private final StoreReader store;
  private final ValueTransformer transformer;
  private final Bytes limitsKey;
  private final Map<CommitId, UnresolvedPrepare> prepares = new LinkedHashMap<>();
  private final Map<CommitId, RetainedOutcome> retainedOutcomes = new LinkedHashMap<>();
  private final Set<CommitId> refusals = new LinkedHashSet<>();
  private final List<MergedGroup> mergedGroups = new ArrayList<>();
  private final DeltaQueues deltaQueues;
  private final StagedWrites stagedWrites;
  private final CommitPartners partners;
  private final StoredLocks locks;
  private final ChangeStream changes = new ChangeStream();
  private GroupLimits limits;
  private volatile SchemaFences fences;
  private long mergeTimestamp;

  /** No outcome record has a lower start timestamp. Overlapping range deletions slow reads down. */
  private long lowestOutcomeTimestamp;

  /** Loads the state of {@code groupId} from {@code store}. */
  public GroupState(
      GroupId groupId, StoreReader store, ValueTransformer transformer, long nowNanos) {
    deltaQueues =
        new DeltaQueues(
            transformer,
            sequence -> encodeNumberedKey(groupId, QUEUED_DELTA, sequence),
            () -> getLimits().collectionThreshold());
    this.groupId = groupId;
    this.store = store;
    this.transformer = transformer;
    limitsKey = encodeSectionKey(groupId, LIMITS);
    Bytes storedLimits = store.get(limitsKey);
    limits = storedLimits == null ? GroupLimits.INITIAL : LIMITS_CODEC.decode(storedLimits);
    Bytes storedFences = store.get(encodeSectionKey(groupId, FENCES));
    fences = storedFences == null ? SchemaFences.NONE : SchemaFences.CODEC.decode(storedFences);
    stagedWrites =
        new StagedWrites(
            store,
            encodeSectionKey(groupId, STAGED_BOUNDS),
            encodeSectionKey(groupId, STAGED_CHUNK),
            encodeSectionKey(groupId, FORMAT_3_STAGED_CHUNK),
            encodeSectionKey(groupId, STAGED_DELTA_BOUNDS));
    scanSection(
        STAGED_BOUNDS, value -> stagedWrites.addBounds(StagedWrites.BOUNDS_CODEC.decode(value)));
    scanSection(
        STAGED_DELTA_BOUNDS,
        value -> stagedWrites.addDeltaBounds(StagedWrites.BOUNDS_CODEC.decode(value)));
    stagedWrites
        .getTransactions()
        .forEach(id -> deltaQueues.addChunk(id, stagedWrites.listDeltas(id)));
    scanSection(
        PREPARE,
        value ->
            addPrepare(
                new UnresolvedPrepare((Command.Prepare) COMMAND_CODEC.decode(value), 0, nowNanos)));
    for (Bytes value : readSection(RAISED_VOTE)) {
      Command.RaiseVote vote = (Command.RaiseVote) COMMAND_CODEC.decode(value);
      Objects.requireNonNull(prepares.get(vote.id())).raiseVote(vote.timestamp());
    }
    readSection(MERGED_GROUP).forEach(value -> mergedGroups.add(MERGED_CODEC.decode(value)));
    readSection(QUEUED_DELTA)
        .forEach(value -> deltaQueues.loadDelta(DeltaQueues.CODEC.decode(value)));
    partners =
        new CommitPartners(
            number -> encodeNumberedKey(groupId, PARTNER, number), readSection(PARTNER));
    locks = new StoredLocks(encodeSectionKey(groupId, EXPLICIT_LOCKS), readSection(EXPLICIT_LOCKS));
    readSection(REFUSAL).forEach(value -> refusals.add(ID_CODEC.decode(value)));
    for (Bytes value : readSection(RETAINED_OUTCOME)) {
      RetainedOutcome outcome = RETAINED_CODEC.decode(value);
      retainedOutcomes.put(outcome.id(), outcome);
    }
  }

  public GroupLimits getLimits() {
    return limits;
  }

  public SchemaFences getFences() {
    return fences;
  }

  public DeltaQueues getDeltaQueues() {
    return deltaQueues;
  }

  public ChangeStream getChanges() {
    return changes;
  }

  public StoredLocks getLocks() {
    return locks;
  }

  public StagedWrites getStagedWrites() {
    return stagedWrites;
  }

  /** Returns the unresolved prepares, as a view. */
  public Collection<UnresolvedPrepare> getPrepares() {
    return prepares.values();
  }

  public @Nullable UnresolvedPrepare findPrepare(CommitId id) {
    return prepares.get(id);
  }

  /** Returns the lowest start timestamp of an unresolved prepare, or Long.MAX_VALUE. */
  public long findOldestPrepareStart() {
    return prepares.keySet().stream()
        .mapToLong(CommitId::startTimestamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the highest start timestamp below {@code horizon} of an unresolved prepare, or 0. */
  public long findNewestPrepareStart(long horizon) {
    return prepares.keySet().stream()
        .mapToLong(CommitId::startTimestamp)
        .filter(start -> start < horizon)
        .max()
        .orElse(0);
  }

  /**
   * Returns a timestamp above which no commit with {@code partner} and an outcome record started.
   */
  public long getPartnerStartBound(GroupId partner) {
    return partners.getStartBound(partner);
  }

  /** Returns the groups that may still ask for an outcome that this group has. */
  public Set<GroupId> listPartners() {
    Set<GroupId> groups = new LinkedHashSet<>(partners.getGroupIds());
    retainedOutcomes.values().forEach(outcome -> groups.addAll(outcome.participants()));
    return groups;
  }

  public List<CommitId> listRetainedIds() {
    return List.copyOf(retainedOutcomes.keySet());
  }

  /** Returns whether {@code id} must not be appended. */
  public boolean isRefused(CommitId id) {
    return id.startTimestamp() < limits.outcomeHorizon() || refusals.contains(id);
  }

  /** Returns the durable answer to a question about {@code id}, or null if there is none yet. */
  public @Nullable Response findOutcome(CommitId id) {
    return findOutcome(id, store::get);
  }

  private @Nullable Response findOutcome(CommitId id, Function<Bytes, @Nullable Bytes> reader) {
    UnresolvedPrepare prepare = prepares.get(id);
    if (prepare != null) {
      return new Response.Prepared(prepare.getVoteTimestamp());
    }
    RetainedOutcome retained = retainedOutcomes.get(id);
    if (retained != null) {
      return new Response.Committed(retained.timestamp());
    }
    Bytes timestamp = reader.apply(encodeCommitKey(OUTCOME, id));
    if (timestamp != null) {
      return new Response.Committed(ByteBuffer.wrap(timestamp.unwrap()).getLong());
    }
    if (id.startTimestamp() < limits.outcomeHorizon()) {
      return new Response.Expired();
    }
    return refusals.contains(id) ? new Response.Refused() : null;
  }

  /** Applies the log entry {@code encoded} by adding its effects to {@code batch}. */
  public void applyCommand(long index, Bytes encoded, WriteBatch batch, long nowNanos) {
    applyEffects(index, encoded, batch, nowNanos);
    batch.put(limitsKey, LIMITS_CODEC.encode(limits));
  }

  private void applyEffects(long index, Bytes encoded, WriteBatch batch, long nowNanos) {
    switch (decodeCommand(encoded)) {
      case Command.Batch(List<Bytes> commands) ->
          commands.forEach(command -> applyEffects(index, command, batch, nowNanos));
      case Command.Commit commit -> {
        applyWrites(commit.id(), commit.timestamp(), commit.writes(), batch);
        for (Write write : SortedWrites.listDeltaCandidates(commit.writes())) {
          if (write.isDelta()) {
            deltaQueues.commitDelta(write, commit.id(), commit.timestamp(), batch);
          }
        }
      }
      case Command.Prepare prepare -> {
        addPrepare(new UnresolvedPrepare(prepare, index, nowNanos));
        batch.insert(encodeCommitKey(PREPARE, prepare.id()), encoded);
        limits = limits.raiseTimestamps(0, prepare.timestamp());
      }
      case Command.Resolve resolve -> applyResolve(resolve, List.of(), batch);
      case Command.EvaluatedResolve(var resolve, var evaluated) ->
          applyResolve(resolve, evaluated, batch);
      case Command.RaiseVote(CommitId id, long timestamp) -> {
        Objects.requireNonNull(prepares.get(id)).raiseVote(timestamp);
        batch.put(encodeCommitKey(RAISED_VOTE, id), encoded);
      }
      case Command.Refuse(CommitId id) -> {
        if (findOutcome(id, batch::get) == null) {
          refusals.add(id);
          batch.put(encodeCommitKey(REFUSAL, id), ID_CODEC.encode(id));
        }
      }
      case Command.Advance advance -> applyAdvance(advance, batch);
      case Command.DeleteOutcomes(long start, long end) ->
          batch.deleteRange(getCommitRange(OUTCOME, start, end));
      case Command.Fence(SchemaFences.Fence fence) -> {
        addFences(List.of(fence), batch);
        // A snapshot that the fence spares must not count as fresh under a leader whose clock lags.
        limits = limits.raiseTimestamps(fence.snapshotBound(), fence.snapshotBound());
      }
      case Command.Clear clear -> clear.spans().forEach(span -> Mvcc.clearSpan(batch, span));
      case Command.Stage stage -> {
        stagedWrites.addChunk(stage, batch);
        deltaQueues.addChunk(stage.transaction(), stage.writes());
      }
      case Command.ApplyStaged(TransactionId transaction, long timestamp) -> {
        List<Write> writes = stagedWrites.removeFirstChunk(transaction, batch);
        writeVersions(timestamp, writes, batch);
        deltaQueues.commitChunk(transaction, writes, timestamp, batch);
      }
      case Command.DiscardStaged discard -> discardChunks(discard.transaction(), batch);
      case Command.HoldLocks held -> locks.addLocks(held, batch);
      case Command.ReleaseLocks release -> locks.removeLocks(release, batch);
    }
  }

  /**
   * Seeds a group that is split off. Outcomes stay here, because participants are named by group
   * and the moved spans have no unresolved prepare or read lease. It gets the explicit locks in
   * {@code lockedSpans}.
   */
  public void seedSplit(GroupId newGroupId, List<Span> lockedSpans, WriteBatch batch) {
    new StoredLocks(encodeSectionKey(newGroupId, EXPLICIT_LOCKS), List.of())
        .addLocksWithin(locks.listLocks(), lockedSpans, batch);
    GroupLimits inherited =
        limits.applyAdvance(new Command.Advance(0, 0, 0, false, 0, List.of(), 0));
    batch.put(encodeSectionKey(newGroupId, LIMITS), LIMITS_CODEC.encode(inherited));
    batch.put(encodeSectionKey(newGroupId, FENCES), SchemaFences.CODEC.encode(fences));
  }

  /**
   * Takes over from the frozen group {@code sourceId}, which has no unresolved prepare or read
   * lease. Its outcomes, of which there may be millions, stay under its own keys until they expire.
   *
   * @param lockedSpans the keys whose explicit locks are this group's, and not the source's
   * @return the source's last commit timestamp
   */
  public long applyMerge(
      GroupId sourceId, long handoffTimestamp, List<Span> lockedSpans, WriteBatch batch) {
    GroupState source = new GroupState(sourceId, store, transformer, 0);
    Invariants.check(source.prepares.isEmpty(), "merged group %s has a prepare", sourceId);
    List.copyOf(source.stagedWrites.getTransactions())
        .forEach(abandoned -> source.stagedWrites.discardChunks(abandoned, batch));
    source.retainedOutcomes.values().forEach(outcome -> retainOutcome(outcome, batch));
    source.mergedGroups.add(new MergedGroup(sourceId, source.limits.ceiling()));
    // A resolved horizon that was determined before this merge must expire nothing of the source.
    partners.inheritFrom(source.partners, limits.outcomeHorizon(), batch);
    for (MergedGroup inherited : source.mergedGroups) {
      MergedGroup merged =
          new MergedGroup(
              inherited.groupId(), Math.max(inherited.ceiling(), limits.outcomeHorizon()));
      mergedGroups.add(merged);
      batch.put(encodeMergedGroupKey(merged), MERGED_CODEC.encode(merged));
    }
    locks.mergeLocks(source.locks, lockedSpans, batch);
    mergeTimestamp = Math.max(mergeTimestamp, handoffTimestamp);
    addFences(source.fences.fences(), batch);
    limits = limits.inheritFrom(source.limits, handoffTimestamp);
    batch.put(limitsKey, LIMITS_CODEC.encode(limits));
    changes.skipTo(source.limits.lastCommitTimestamp());
    return source.limits.lastCommitTimestamp();
  }

  /** Returns a timestamp at or above all writes of the groups that this instance has merged. */
  public long getMergeTimestamp() {
    return mergeTimestamp;
  }

  /**
   * Answers a question about {@code id} for the group {@code mergedId}, which appends nothing any
   * more. A prepare of {@code id} in this group says nothing about that participant.
   */
  public Response findMergedOutcome(GroupId mergedId, CommitId id) {
    RetainedOutcome retained = retainedOutcomes.get(id);
    if (retained != null) {
      return new Response.Committed(retained.timestamp());
    }
    Bytes timestamp = store.get(encodeCommitKey(mergedId, OUTCOME, id));
    if (timestamp != null) {
      return new Response.Committed(ByteBuffer.wrap(timestamp.unwrap()).getLong());
    }
    return id.startTimestamp() < limits.outcomeHorizon()
        ? new Response.Expired()
        : new Response.Refused();
  }

  private void retainOutcome(RetainedOutcome outcome, WriteBatch batch) {
    // After a merge, both groups may have retained it, with the same content.
    if (retainedOutcomes.put(outcome.id(), outcome) == null) {
      batch.insert(encodeCommitKey(RETAINED_OUTCOME, outcome.id()), RETAINED_CODEC.encode(outcome));
    }
  }

  private void expireMergedGroups(long horizon, WriteBatch batch) {
    for (MergedGroup merged : List.copyOf(mergedGroups)) {
      if (merged.ceiling() < horizon) {
        mergedGroups.remove(merged);
        batch.delete(encodeMergedGroupKey(merged));
        batch.deleteRange(StoreKeys.getGroupRange(merged.groupId()));
      }
    }
  }

  private Bytes encodeMergedGroupKey(MergedGroup merged) {
    return encodeNumberedKey(groupId, MERGED_GROUP, merged.groupId().value());
  }

  private void addFences(List<SchemaFences.Fence> added, WriteBatch batch) {
    fences = fences.addFences(added, limits.collectionThreshold());
    batch.put(encodeSectionKey(groupId, FENCES), SchemaFences.CODEC.encode(fences));
  }

  private void addPrepare(UnresolvedPrepare prepare) {
    UnresolvedPrepare replaced = prepares.put(prepare.getCommand().id(), prepare);
    Invariants.check(replaced == null, "the log holds a prepare twice");
    deltaQueues.addPrepare(prepare.getCommand());
  }

  private void applyWrites(CommitId id, long timestamp, List<Write> writes, WriteBatch batch) {
    writeVersions(timestamp, writes, batch);

    batch.put(
        encodeCommitKey(OUTCOME, id),
        Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(timestamp).array()));
  }

  public static Command decodeCommand(Bytes encoded) {
    return COMMAND_CODEC.decode(encoded);
  }

  private void writeVersions(long timestamp, List<Write> writes, WriteBatch batch) {
    if (writes instanceof PackedWrites packed) {
      for (int index = 0; index < packed.size(); index++) {
        BytesReader inserted = packed.isInsert(index) ? packed.openValue(index) : null;
        if (inserted == null) {
          writeVersion(timestamp, packed.get(index), batch);
        } else {
          Mvcc.insert(batch, packed.getKey(index), timestamp, inserted);
        }
      }
    } else {
      for (Write write : writes) {
        writeVersion(timestamp, write, batch);
      }
    }
    changes.recordCommit(timestamp, writes);
    limits = limits.raiseTimestamps(timestamp, timestamp);
  }

  private void writeVersion(long timestamp, Write write, WriteBatch batch) {
    Bytes value = write.value();
    if (value == null) {
      Mvcc.delete(batch, write.key(), timestamp);
    } else if (write.kind() == Write.Kind.INSERT) {
      Mvcc.insert(batch, write.key(), timestamp, value);
    } else if (write.kind() == Write.Kind.EVALUATED) {
      EvaluatedPuts.storePut(batch, write.key(), value);
    } else if (!write.isDelta()) {
      Mvcc.put(batch, write.key(), timestamp, value, limits.collectionThreshold());
    }
  }

  private void discardChunks(TransactionId transaction, WriteBatch batch) {
    stagedWrites.discardChunks(transaction, batch);
    deltaQueues.discardChunks(transaction, batch);
  }

  private void applyResolve(Command.Resolve resolve, List<Write> evaluated, WriteBatch batch) {
    CommitId id = resolve.id();
    UnresolvedPrepare prepare = prepares.remove(id);
    if (prepare == null) {
      return;
    }
    if (resolve.timestamp() == Request.Resolve.ABORTED) {
      discardChunks(id.transaction(), batch);
    } else if (prepare.getCommand().hasStagedWrites()) {
      Invariants.check(
          stagedWrites.countChunks(id.transaction()) == 0, "a resolved commit has a staged chunk");
      discardChunks(id.transaction(), batch);
    }
    prepare.completeOutcome(resolve.timestamp());
    if (prepare.getVoteTimestamp() > prepare.getCommand().timestamp()) {
      batch.delete(encodeCommitKey(RAISED_VOTE, id));
    }
    batch.delete(encodeCommitKey(PREPARE, id));
    deltaQueues.resolvePrepare(prepare.getCommand(), resolve.timestamp(), evaluated, batch);
    if (resolve.timestamp() != Request.Resolve.ABORTED) {
      List<Write> writes = SortedWrites.replaceWrites(prepare.getCommand().writes(), evaluated);
      applyWrites(id, resolve.timestamp(), writes, batch);
      for (GroupId participant : prepare.getCommand().participants()) {
        if (!participant.equals(groupId)) {
          partners.recordCommit(participant, id.startTimestamp(), batch);
        }
      }
    }
  }

  private void applyAdvance(Command.Advance advance, WriteBatch batch) {
    long resolvedHorizon = advance.resolvedHorizon();
    if (resolvedHorizon > lowestOutcomeTimestamp) {
      batch.deleteRange(getCommitRange(OUTCOME, lowestOutcomeTimestamp, resolvedHorizon));
      lowestOutcomeTimestamp = resolvedHorizon;
      expireMergedGroups(resolvedHorizon, batch);
      partners.expireBelow(resolvedHorizon, batch);
    }
    long horizon = advance.outcomeHorizon();
    if (horizon > limits.outcomeHorizon()
        && refusals.removeIf(id -> id.startTimestamp() < horizon)) {
      batch.deleteRange(getCommitRange(REFUSAL, 0, horizon));
    }
    for (CommitId id : advance.forgotten()) {
      if (retainedOutcomes.remove(id) != null) {
        batch.delete(encodeCommitKey(RETAINED_OUTCOME, id));
      }
    }
    limits = limits.applyAdvance(advance);
  }

  private List<Bytes> readSection(byte section) {
    List<Bytes> values = new ArrayList<>();
    scanSection(section, values::add);
    return values;
  }

  private void scanSection(byte section, Consumer<Bytes> valueConsumer) {
    Span range =
        new Span(
            encodeSectionKey(groupId, section), encodeSectionKey(groupId, (byte) (section + 1)));
    try (StoreIterator iterator = store.openIterator(range, Direction.FORWARD)) {
      while (iterator.next()) {
        valueConsumer.accept(iterator.getValue());
      }
    }
  }

  /** Returns the records of the commits that started in [{@code lowest}, {@code horizon}). */
  private Span getCommitRange(byte section, long lowest, long horizon) {
    return new Span(
        encodeNumberedKey(groupId, section, lowest), encodeNumberedKey(groupId, section, horizon));
  }

  private Bytes encodeCommitKey(byte section, CommitId id) {
    return encodeCommitKey(groupId, section, id);
  }

  private static Bytes encodeCommitKey(GroupId groupId, byte section, CommitId id) {
    TransactionId transaction = id.transaction();
    ByteBuffer key =
        ByteBuffer.allocate(COMMIT_KEY_LENGTH)
            .put(section)
            .putLong(id.startTimestamp())
            .putInt(transaction.gateway().value())
            .putLong(transaction.incarnation())
            .putLong(transaction.sequence());
    return StoreKeys.encodeGroupKey(groupId, Bytes.wrap(key.array()));
  }

  private static Bytes encodeNumberedKey(GroupId groupId, byte section, long number) {
    byte[] key = ByteBuffer.allocate(1 + Long.BYTES).put(section).putLong(number).array();
    return StoreKeys.encodeGroupKey(groupId, Bytes.wrap(key));
  }

  private static Bytes encodeSectionKey(GroupId groupId, byte section) {
    return StoreKeys.encodeGroupKey(groupId, Bytes.wrap(new byte[] {section}));
  }
}
