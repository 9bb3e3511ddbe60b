package dev.muro.catalog;

import dev.muro.common.AddedField;
import java.util.List;

/**
 * The clauses of CREATE INDEX beyond its keys and predicate. Only an inverted method and {@code
 * storedColumns} change the entries.
 *
 * @param keyClauses what follows each declared key, as {@code pg_get_indexdef} prints it
 * @param includedColumns those of INCLUDE
 * @param spellings empty before protocol version 9
 * @param hasCurrentMatches whether only that version has evaluated the back references of its
 *     regular expressions
 * @param storedColumns those that each entry's value has: the included ones, and the key columns
 *     whose values the key does not give. Empty if the included columns are read from the row
 */
public record IndexOptions(
    String method,
    List<String> keyClauses,
    List<Integer> includedColumns,
    @AddedField List<Spelling> spellings,
    @AddedField boolean hasCurrentMatches,
    @AddedField List<Integer> storedColumns) {
  /**
   * Returns whether a row has one entry for each of its {@link IndexTerms}, which are the only key.
   */
  public boolean isInverted() {
    return method.equals("gin") || method.equals("gist");
  }

  /**
   * Returns these options, whose clauses belong to {@code oldKeys}, for {@code newKeys} among
   * those.
   */
  IndexOptions selectKeys(List<Integer> oldKeys, List<Integer> newKeys) {
    return isInverted() || keyClauses.size() != oldKeys.size()
        ? this
        : new IndexOptions(
            method,
            newKeys.stream().map(key -> keyClauses.get(oldKeys.indexOf(key))).toList(),
            includedColumns,
            spellings,
            hasCurrentMatches,
            storedColumns);
  }

  IndexOptions withSpellings(List<Spelling> newSpellings) {
    return new IndexOptions(
        method, keyClauses, includedColumns, newSpellings, hasCurrentMatches, storedColumns);
  }

  IndexOptions withCurrentMatches(boolean areCurrent) {
    return new IndexOptions(
        method, keyClauses, includedColumns, spellings, areCurrent, storedColumns);
  }

  public IndexOptions withStoredColumns(List<Integer> columns) {
    return new IndexOptions(
        method, keyClauses, includedColumns, spellings, hasCurrentMatches, columns);
  }
}
