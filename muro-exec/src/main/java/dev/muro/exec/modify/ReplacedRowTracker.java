package dev.muro.exec.modify;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.types.AttemptAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.ReplacedRowAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the open locking queries of a transaction which rows it replaces. Not thread-safe. */
public final class ReplacedRowTracker {

  /** The attachment that stands for a read-write transaction. */
  public interface Owner {
    ReplacedRowTracker getReplacedRowTracker();
  }

  /** Bounds the memory of {@link #recentWrites}. Further rows are not checked again. */
  private static final int MAX_RECENT_WRITE_COUNT = 100_000;

  /** The rows written during the outermost statement whose routines run while keys are missing. */
  private @Nullable Subscription recentWrites;

  private final List<Subscription> subscriptions = new ArrayList<>(0);

  /** Bounds {@link #possibleOrphans}. Further rows are not checked again. */
  private static final long MAX_ORPHAN_HEAP_BYTES = 4 << 20;

  /** The updated rows of the tables that have {@link TableDescriptor#listKeysWithOrphans}. */
  private @Nullable PackedKeySet possibleOrphans;

  public static @Nullable ReplacedRowTracker findTracker(EvaluationContext evaluation) {
    Owner owner = evaluation.findAttachment(Owner.class);
    return owner == null ? null : owner.getReplacedRowTracker();
  }

  /** Returns whether {@link #recordPossibleOrphan} has the row, whose keys an update must check. */
  static boolean isPossibleOrphan(
      EvaluationContext evaluation, TableDescriptor table, @Nullable Object[] primaryKey) {
    ReplacedRowTracker tracker = findTracker(evaluation);
    return tracker != null
        && tracker.possibleOrphans != null
        && tracker.possibleOrphans.containsKey(ModifiedRows.encodeIdentity(table.id(), primaryKey));
  }

  /** Records an update of a row that may lack its parent. */
  static void recordPossibleOrphan(
      EvaluationContext evaluation, TableDescriptor table, @Nullable Object[] primaryKey) {
    ReplacedRowTracker tracker = findTracker(evaluation);
    AttemptAccess attempt = evaluation.findAttachment(AttemptAccess.class);
    if (tracker == null || attempt == null) {
      return;
    }
    PackedKeySet rows =
        tracker.possibleOrphans == null ? new PackedKeySet() : tracker.possibleOrphans;
    tracker.possibleOrphans = rows;
    int count = rows.size();
    if (rows.estimateHeapBytes() < MAX_ORPHAN_HEAP_BYTES) {
      rows.addKey(ModifiedRows.encodeIdentity(table.id(), primaryKey));
    }
    if (rows.size() > count) {
      attempt.addReplayAction(() -> rows.retainOldestKeys(count));
    }
  }

  /** Returns the tracker of the transaction of {@code evaluation}, if it has a subscription. */
  public static @Nullable ReplacedRowTracker findActive(EvaluationContext evaluation) {
    ReplacedRowTracker tracker = findTracker(evaluation);
    return tracker != null && tracker.isActive() ? tracker : null;
  }

  public boolean isActive() {
    return !subscriptions.isEmpty();
  }

  /**
   * Starts to collect the replaced rows of {@code tableIds}. The result owns {@code memory}, and
   * runs {@code afterReads} once its query has read all rows.
   */
  public Subscription subscribeTo(
      Set<Integer> tableIds, MemoryAccount memory, Runnable afterReads) {
    subscriptions.add(new Subscription(tableIds, memory, afterReads));
    return subscriptions.getLast();
  }

  /** As {@link #subscribeTo}, but the result also has the keys of inserted and updated rows. */
  Subscription subscribeToAllWrites(Set<Integer> tableIds, MemoryAccount memory) {
    Subscription subscription = subscribeTo(tableIds, memory, () -> {});
    subscription.includesNewRows = true;
    return subscription;
  }

  /** Starts to collect the rows for {@link #isRecentlyWritten}. Returns null if that has begun. */
  @Nullable Subscription trackRecentWrites(
      Set<Integer> tableIds, Supplier<MemoryAccount> memoryFactory) {
    if (recentWrites != null) {
      return null;
    }
    recentWrites = subscribeToAllWrites(tableIds, memoryFactory.get());
    return recentWrites;
  }

  static boolean tracksRecentWrites(EvaluationContext evaluation) {
    ReplacedRowTracker tracker = findActive(evaluation);
    return tracker != null && tracker.recentWrites != null;
  }

  /**
   * Returns whether the running statement or its routines have written {@code row}. PostgreSQL
   * checks all foreign keys of such a row when it is updated.
   */
  static boolean isRecentlyWritten(
      EvaluationContext evaluation, TableDescriptor table, @Nullable Object[] row) {
    ReplacedRowTracker tracker = findActive(evaluation);
    Subscription writes = tracker == null ? null : tracker.recentWrites;
    return writes != null
        && writes.shortage == null
        && writes.isReplaced(table.id(), ModifiedRows.selectPrimaryKey(table, row));
  }

  static void recordNewRows(
      EvaluationContext evaluation, TableDescriptor table, List<@Nullable Object[]> rows) {
    ReplacedRowTracker tracker = findActive(evaluation);
    if (tracker == null) {
      return;
    }
    for (Subscription subscription : tracker.subscriptions) {
      if (subscription.includesNewRows) {
        rows.forEach(
            row -> subscription.addRow(table.id(), ModifiedRows.selectPrimaryKey(table, row)));
      }
    }
  }

  public void recordReplacement(TableDescriptor table, @Nullable Object[] primaryKey) {

    subscriptions.forEach(subscription -> subscription.addRow(table.id(), primaryKey));
  }

  /**
   * Follows the tables of {@code before} that have the same rows under new keys in {@code after}.
   */
  public void followRewrites(Catalog before, Catalog after) {
    for (Subscription subscription : subscriptions) {
      Map.copyOf(subscription.subscribedIds)
          .forEach(
              (tableId, subscribedId) ->
                  Optional.ofNullable(before.tables().get(tableId))
                      .flatMap(table -> after.findTable(table.name()))
                      .ifPresent(
                          table -> subscription.subscribedIds.put(table.id(), subscribedId)));
    }
  }

  /** Returns an action that forgets the replacements from now on, and can run repeatedly. */
  public Runnable createUndoAction() {
    Map<Subscription, Integer> counts = new HashMap<>();
    subscriptions.forEach(subscription -> counts.put(subscription, subscription.rows.size()));
    int orphanCount = possibleOrphans == null ? 0 : possibleOrphans.size();
    return () -> {
      subscriptions.forEach(
          subscription -> subscription.rows.retainOldestKeys(counts.getOrDefault(subscription, 0)));
      if (possibleOrphans != null) {
        possibleOrphans.retainOldestKeys(orphanCount);
      }
    };
  }

  /** The replaced rows for one query. */
  public final class Subscription implements ReplacedRowAccess, AutoCloseable {
    /** The identifier by which the query knows a table, for each that the table has had since. */
    private final Map<Integer, Integer> subscribedIds = new HashMap<>();

    private final MemoryAccount memory;
    private final Runnable afterReads;

    private PackedKeySet rows = new PackedKeySet();
    private long allocatedBytes;
    private boolean includesNewRows;
    private boolean isPaused;

    /** A lack of memory fails the query's next row, and not the writing statement. */
    private @Nullable MuroException shortage;

    private Subscription(Set<Integer> tableIds, MemoryAccount memory, Runnable afterReads) {
      tableIds.forEach(tableId -> subscribedIds.put(tableId, tableId));
      this.memory = memory;
      this.afterReads = afterReads;
    }

    /** While {@code paused}, it ignores all writes. */
    void setPaused(boolean paused) {
      isPaused = paused;
    }

    @Override
    public void finishReads() {
      afterReads.run();
    }

    @Override
    public boolean isReplaced(int tableId, @Nullable Object[] primaryKey) {
      if (shortage != null) {
        throw shortage;
      }
      return rows.size() > 0 && rows.containsKey(ModifiedRows.encodeIdentity(tableId, primaryKey));
    }

    @Override
    public void close() {
      subscriptions.remove(this);
      recentWrites = equals(recentWrites) ? null : recentWrites;
      memory.close();
    }

    private void addRow(int tableId, @Nullable Object[] primaryKey) {
      Integer subscribedId = subscribedIds.get(tableId);
      if (isPaused
          || shortage != null
          || subscribedId == null
          || (equals(recentWrites) && rows.size() >= MAX_RECENT_WRITE_COUNT)) {
        return;
      }
      rows.addKey(ModifiedRows.encodeIdentity(subscribedId, primaryKey));
      long growthBytes = Math.max(0, rows.estimateHeapBytes() - allocatedBytes);
      allocatedBytes += growthBytes;
      try {
        memory.allocate(growthBytes);
      } catch (MuroException error) {
        shortage = error;
        rows = new PackedKeySet();
        memory.close();
      }
    }
  }
}
