package dev.muro.catalog;

import dev.muro.common.AddedField;
import java.util.List;

/**
 * The clauses of CREATE INDEX beyond its keys and predicate. Only an inverted method changes the
 * entries.
 *
 * @param keyClauses what follows each declared key, as {@code pg_get_indexdef} prints it
 * @param includedColumns those of INCLUDE, which are read from the row
 * @param spellings empty before protocol version 9
 * @param hasCurrentMatches whether only that version has evaluated the back references of its
 *     regular expressions
 */
public record IndexOptions(
    String method,
    List<String> keyClauses,
    List<Integer> includedColumns,
    @AddedField List<Spelling> spellings,
    @AddedField boolean hasCurrentMatches) {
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
            hasCurrentMatches);
  }

  IndexOptions withSpellings(List<Spelling> newSpellings) {
    return new IndexOptions(method, keyClauses, includedColumns, newSpellings, hasCurrentMatches);
  }

  IndexOptions withCurrentMatches(boolean areCurrent) {
    return new IndexOptions(method, keyClauses, includedColumns, spellings, areCurrent);
  }
}
