package dev.muro.engine.batch;

import dev.muro.common.Bytes;
import dev.muro.engine.EngineServices;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.EnumType;
import dev.muro.types.NamedOid;
import dev.muro.types.RowCodec;
import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
    if (storedTypes.stream().allMatch(type -> type.rowType() == null && type.enumType() == null)) {
      return storedTypes;
    }
    List<SqlType> currentTypes =
        BatchStatements.prepareStatement(services, "SELECT", storedTypes, settings)
            .getParameterTypes();
    return IntStream.range(0, storedTypes.size())
        .mapToObj(index -> chooseType(storedTypes.get(index), currentTypes.get(index)))
        .toList();
  }

  /** Gives the values of an enum that was created again the sort keys of its new labels. */
  static @Nullable Object[] decodeChunk(Bytes chunk, List<SqlType> parameterTypes) {
    @Nullable Object[] values = RowCodec.decode(chunk);
    for (int index = 0; index < values.length; index++) {
      EnumType enumType = parameterTypes.get(index).enumType();
      if (enumType != null && values[index] instanceof SqlArray labels) {
        values[index] = labels.mapElements(value -> enumType.parseLabel(((NamedOid) value).name()));
      }
    }
    return values;
  }

  private static SqlType chooseType(SqlType stored, SqlType current) {
    if (stored.enumType() != null) {
      return current;
    }
    return describeLayout(stored).equals(describeLayout(current)) ? stored : renameRowTypes(stored);
  }

  /** Lists what a stored row value depends on. An enum can gain labels. */
  private static List<List<Object>> describeLayout(SqlType type) {
    return type.streamNestedTypes()
        .map(
            nested ->
                List.<Object>of(
                    nested.kind(),
                    nested.getTypeModifier(),
                    nested.enumType() == null ? 0 : nested.enumType().oid(),
                    nested
                        .streamDomains()
                        .map(domain -> List.of(domain.name(), domain.notNull(), domain.checks()))
                        .toList(),
                    nested.rowType() == null ? List.of() : nested.rowType().listFieldNames()))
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
