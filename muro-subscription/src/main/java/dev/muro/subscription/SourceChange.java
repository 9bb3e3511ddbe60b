package dev.muro.subscription;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change in a transaction of the source. */
sealed interface SourceChange {
  /**
   * A table as the source describes it.
   *
   * @param identityColumns the indexes of the columns that an update or deletion sends of its old
   *     row
   * @param hasFullIdentity whether those are all columns, which need not be unique
   */
  record Relation(
      Subscription.TableName name,
      List<String> columnNames,
      List<Integer> identityColumns,
      boolean hasFullIdentity) {
    Relation withName(Subscription.TableName newName) {
      return new Relation(newName, columnNames, identityColumns, hasFullIdentity);
    }
  }

  /**
   * The text of a row's values, by column index.
   *
   * @param omittedColumns the large values that an update has not changed, and so has not sent
   */
  record Row(List<@Nullable String> values, BitSet omittedColumns) {
    /** Returns this row, with its omitted values from {@code earlier} as far as that has them. */
    Row completeFrom(Row earlier) {
      if (omittedColumns.isEmpty()) {
        return this;
      }
      List<@Nullable String> merged = new ArrayList<>(values);
      omittedColumns.stream().forEach(column -> merged.set(column, earlier.values.get(column)));
      BitSet stillOmitted = (BitSet) omittedColumns.clone();
      stillOmitted.and(earlier.omittedColumns);
      return new Row(merged, stillOmitted);
    }

    List<@Nullable String> selectValues(List<Integer> columns) {
      List<@Nullable String> selected = new ArrayList<>(columns.size());
      columns.forEach(column -> selected.add(values.get(column)));
      return selected;
    }
  }

  /**
   * An insertion, which has no {@code before}, a deletion, which has no {@code after}, or an
   * update. Only the identity columns of {@code before} have values.
   */
  record RowChange(Relation relation, @Nullable Row before, @Nullable Row after)
      implements SourceChange {}

  /** TRUNCATE, with the tables that it has cascaded to. */
  record Truncation(List<Subscription.TableName> tables, boolean restartsIdentity)
      implements SourceChange {}
}
