package dev.muro.table.write;

import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.table.read.TableReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A new row's violation of NOT NULL, CHECK or a unique key, which PostgreSQL checks row by row. */
record RowViolation(int rowIndex, MuroException error) {
  static @Nullable RowViolation findFirst(
      TableDescriptor table,
      List<@Nullable Object[]> rows,
      ConstraintChecker checker,
      TableReader reader,
      ViolationFactory violations) {
    return findFirst(table, rows, checker, reader, violations, new HashSet<Bytes>()::add);
  }

  /** As above. {@code keyClaimer} returns false for a unique key of an earlier unwritten row. */
  static @Nullable RowViolation findFirst(
      TableDescriptor table,
      List<@Nullable Object[]> rows,
      ConstraintChecker checker,
      TableReader reader,
      ViolationFactory violations,
      Predicate<Bytes> keyClaimer) {
    RowViolation invalidValue = null;
    for (int index = 0; index < rows.size() && invalidValue == null; index++) {
      try {
        checker.checkValues(table, rows.subList(index, index + 1));
      } catch (ConstraintViolationException violation) {
        invalidValue = new RowViolation(index, violation);
      }
    }
    List<List<Bytes>> keysByRow =
        listUniqueKeys(
            table, invalidValue == null ? rows : rows.subList(0, invalidValue.rowIndex()), checker);
    Set<Bytes> storedKeys =
        new HashSet<>(
            reader.lockStoredKeys(keysByRow.stream().flatMap(List::stream).distinct().toList()));
    for (int index = 0; index < keysByRow.size(); index++) {
      for (Bytes key : keysByRow.get(index)) {
        if (storedKeys.contains(key) || !keyClaimer.test(key)) {
          return new RowViolation(index, violations.createUniqueViolation(key));
        }
      }
    }
    return invalidValue;
  }

  static void checkRows(
      TableDescriptor table,
      List<@Nullable Object[]> rows,
      ConstraintChecker checker,
      TableReader reader,
      ViolationFactory violations) {
    RowViolation first = findFirst(table, rows, checker, reader, violations);
    if (first != null) {
      throw first.error();
    }
  }

  static List<List<Bytes>> listUniqueKeys(
      TableDescriptor table, List<@Nullable Object[]> rows, ConstraintChecker checker) {
    ForeignKey parentKey = table.parentKey();
    return listUniqueKeys(
        table,
        rows,
        parentKey == null ? List.of() : checker.resolveReferences(table, parentKey, rows, true));
  }

  /**
   * As above, with the {@code suffixes} that the rows without a NULL in the parent key reference.
   */
  static List<List<Bytes>> listUniqueKeys(
      TableDescriptor table, List<@Nullable Object[]> rows, List<Bytes> suffixes) {
    ForeignKey parentKey = table.parentKey();
    Iterator<Bytes> parentSuffixes = suffixes.iterator();
    List<List<Bytes>> keysByRow = new ArrayList<>();
    for (@Nullable Object[] row : rows) {
      Bytes parentSuffix =
          parentKey == null || IndexKeys.selectValues(row, parentKey.columns()).contains(null)
              ? Bytes.EMPTY
              : parentSuffixes.next();
      List<Bytes> keys = new ArrayList<>();
      for (IndexDescriptor index : table.indexes()) {
        if (index.unique() && IndexExpressions.hasEntry(index, row)) {
          Bytes key = IndexKeys.encodeEntry(table, index, parentSuffix, row);
          keys.add(RowEncoder.toStoredKey(table, index, row, key));
        }
      }
      keysByRow.add(keys);
    }
    return keysByRow;
  }
}
