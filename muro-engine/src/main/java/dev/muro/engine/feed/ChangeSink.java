package dev.muro.engine.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives whole transactions in their serial order. None is empty. */
public interface ChangeSink {
  /** Begins the changes of all commits at {@code timestamp}. */
  void beginTransaction(long timestamp);

  void truncateRelations(List<Relation> relations);

  /** Receives an insertion if {@code oldRow} is null, and a deletion if {@code newRow} is. */
  void changeRow(
      Relation relation,
      @Nullable Object @Nullable [] oldRow,
      @Nullable Object @Nullable [] newRow);

  void commitTransaction();
}
