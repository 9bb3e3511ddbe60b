package dev.muro.engine.transaction;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Futures;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.planner.StatementPlan;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.RoundReader;
import dev.muro.txn.api.SnapshotReads;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BlockSnapshot} of a read-write transaction, if it has one. Its read programs run on
 * the session's thread, and their keys enter the read set only if the transaction goes on to lock.
 */
final class BlockReads implements RoundReader {
  /** More reads are recorded at once, since they retain their rows. */
  private static final int MAX_UNRECORDED_COUNT = 64;

  private final EngineServices services;
  private final List<ReadRequest> unrecordedRequests = new ArrayList<>(0);
  private final List<ReadResult> unrecordedResults = new ArrayList<>(0);

  /** By key space, the fields that the programs so far may have read. */
  private final Map<Integer, Long> readFields = new HashMap<>(0);

  private @Nullable BlockSnapshot snapshot;
  private @Nullable KvTransaction transaction;

  BlockReads(EngineServices services) {
    this.services = services;
  }

  /** Returns the snapshot of {@code owner}, which is {@code guarded} unless that is null. */
  KvSnapshot openSnapshot(KvTransaction owner, @Nullable BlockSnapshot guarded) {
    if (guarded == null) {
      return Futures.await(owner.shareSnapshot(List.of()));
    }
    snapshot = guarded;
    transaction = owner;
    owner.adoptSnapshot(guarded);
    return guarded;
  }

  boolean isOpen() {
    return snapshot != null;
  }

  /** Returns null unless a read program answers the query {@code statement}. */
  @Nullable ResultCursor tryRunProgram(CompiledStatement statement, EvaluationContext evaluation) {
    if (snapshot == null || !statement.isQuery()) {
      return null;
    }
    StatementPlan plan = statement.getPlan(false, evaluation);
    if (plan.hasFilteredScan()) {
      return null;
    }
    plan.getReadFields()
        .forEach(
            (keySpaceId, fields) ->
                readFields.merge(keySpaceId, fields, (first, second) -> first | second));
    return services.queries().tryRunProgram(plan, this, evaluation);
  }

  @Override
  public List<ReadResult> readRound(List<ReadRequest> requests) {
    if (unrecordedRequests.size() > MAX_UNRECORDED_COUNT) {
      recordReads();
    }
    List<ReadResult> results = Futures.await(requireNonNull(snapshot).read(requests));
    unrecordedRequests.addAll(requests);
    unrecordedResults.addAll(results);
    return results;
  }

  @Override
  public boolean servesTails() {
    return requireNonNull(snapshot).servesTails();
  }

  /** Completes the read set. It must precede each statement or commit that locks. */
  void recordReads() {
    if (!unrecordedRequests.isEmpty()) {
      Map<Integer, Long> fields = Map.copyOf(readFields);
      Futures.await(
          requireNonNull(transaction)
              .recordSnapshotReads(
                  new SnapshotReads(
                      List.copyOf(unrecordedRequests),
                      List.copyOf(unrecordedResults),
                      key ->
                          fields.getOrDefault(
                              StorageKeys.getKeySpaceId(key), FieldLock.ALL_FIELDS))));
      unrecordedRequests.clear();
      unrecordedResults.clear();
    }
  }

  /** Delays no writer any more, once the transaction can no longer read its snapshot. */
  void releaseUnneededGuards() {
    if (snapshot != null && requireNonNull(transaction).getPrivateScope().isClosed()) {
      snapshot.releaseGuards();
    }
  }

  /** Precedes a commit, whose own writes would otherwise wait for the guards. */
  void releaseGuards() {
    if (snapshot != null) {
      snapshot.releaseGuards();
    }
  }

  /** Idempotent. */
  void close() {
    if (snapshot != null) {
      snapshot.close();
    }
    snapshot = null;
    unrecordedRequests.clear();
    unrecordedResults.clear();
  }
}
