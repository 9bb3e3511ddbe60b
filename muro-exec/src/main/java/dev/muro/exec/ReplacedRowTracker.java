package dev.muro.exec;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.MemoryAccount;
import dev.muro.types.EvaluationContext;
import dev.muro.types.ReplacedRowAccess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the open locking queries of a transaction which rows it replaces. Not thread-safe. */
public final class ReplacedRowTracker {
  private static final long ENTRY_HEAP_BYTES = 128;

  /** The attachment that stands for a read-write transaction. */
  public interface Owner {
    ReplacedRowTracker getReplacedRowTracker();
  }

  private final List<Subscription> subscriptions = new ArrayList<>(0);
  private long changeCount;

  /** Returns the tracker of the transaction of {@code evaluation}, if it has a subscription. */
  public static @Nullable ReplacedRowTracker findActive(EvaluationContext evaluation) {
    Owner owner = evaluation.findAttachment(Owner.class);
    return owner == null || !owner.getReplacedRowTracker().isActive()
        ? null
        : owner.getReplacedRowTracker();
  }

  public boolean isActive() {
    return !subscriptions.isEmpty();
  }

  /** Starts to collect the replaced rows of {@code tableIds}. The result owns {@code memory}. */
  public Subscription subscribeTo(Set<Integer> tableIds, MemoryAccount memory) {
    subscriptions.add(new Subscription(tableIds, memory));
    return subscriptions.getLast();
  }

  public void recordReplacement(TableDescriptor table, @Nullable Object[] primaryKey) {
    changeCount++;
    subscriptions.forEach(subscription -> subscription.addRow(table.id(), primaryKey));
  }

  /** Returns an action that forgets the replacements from now on, and can run repeatedly. */
  public Runnable createUndoAction() {
    long retainedCount = changeCount;
    return () -> subscriptions.forEach(subscription -> subscription.removeRowsAfter(retainedCount));
  }

  /** The replaced rows for one query. */
  public final class Subscription implements ReplacedRowAccess, AutoCloseable {
    private final Set<Integer> tableIds;
    private final MemoryAccount memory;

    /** The number of each row's first change, in ascending order. */
    private SequencedMap<Bytes, Long> changeNumbers = new LinkedHashMap<>();

    /** A lack of memory fails the query's next row, and not the writing statement. */
    private @Nullable MuroException shortage;

    private Subscription(Set<Integer> tableIds, MemoryAccount memory) {
      this.tableIds = tableIds;
      this.memory = memory;
    }

    @Override
    public boolean isReplaced(int tableId, @Nullable Object[] primaryKey) {
      if (shortage != null) {
        throw shortage;
      }
      return !changeNumbers.isEmpty()
          && changeNumbers.containsKey(ModifiedRows.encodeIdentity(tableId, primaryKey));
    }

    @Override
    public void close() {
      subscriptions.remove(this);
      memory.close();
    }

    private void addRow(int tableId, @Nullable Object[] primaryKey) {
      if (shortage != null || !tableIds.contains(tableId)) {
        return;
      }
      Bytes identity = ModifiedRows.encodeIdentity(tableId, primaryKey);
      try {
        if (changeNumbers.putIfAbsent(identity, changeCount) == null) {
          memory.allocate(ENTRY_HEAP_BYTES + identity.length());
        }
      } catch (MuroException error) {
        shortage = error;
        changeNumbers = new LinkedHashMap<>();
        memory.close();
      }
    }

    private void removeRowsAfter(long retainedCount) {
      while (!changeNumbers.isEmpty() && changeNumbers.lastEntry().getValue() > retainedCount) {
        memory.free(ENTRY_HEAP_BYTES + changeNumbers.pollLastEntry().getKey().length());
      }
    }
  }
}
