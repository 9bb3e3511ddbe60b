package dev.muro.engine.batch;

import dev.muro.engine.EngineServices;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The types with which a statement receives stored chunks. A named row type stands for its current
 * definition, so rows with an earlier one get a type of their own, which converts to no other.
 */
final class ChunkTypes {
  private static final String OUTDATED_SUFFIX = " as the batch read it";

  private ChunkTypes() {}

  /** Returns the parameter types for values of {@code storedTypes}, under the cached catalog. */
  static List<SqlType> resolveTypes(
      EngineServices services, List<SqlType> storedTypes, Settings settings) {
    if (storedTypes.stream().allMatch(type -> type.rowType() == null)) {
      return storedTypes;
    }
    List<SqlType> currentTypes =
        BatchStatements.prepareStatement(services, "SELECT", storedTypes, settings)
            .getParameterTypes();
    return IntStream.range(0, storedTypes.size())
        .mapToObj(
            index ->
                listFieldNames(storedTypes.get(index))
                        .equals(listFieldNames(currentTypes.get(index)))
                    ? storedTypes.get(index)
                    : renameRowTypes(storedTypes.get(index)))
        .toList();
  }

  private static List<List<String>> listFieldNames(SqlType type) {
    return type.streamNestedTypes()
        .map(
            nested ->
                nested.rowType() == null ? List.<String>of() : nested.rowType().listFieldNames())
        .toList();
  }

  private static SqlType renameRowTypes(SqlType type) {
    RowType row = type.rowType();
    return row == null
        ? type
        : type.withRowType(
            new RowType(
                row.isAnonymous() ? "" : row.name() + OUTDATED_SUFFIX,
                row.mapTypes(ChunkTypes::renameRowTypes).fields()));
  }
}
