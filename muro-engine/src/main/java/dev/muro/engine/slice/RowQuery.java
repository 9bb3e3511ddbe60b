package dev.muro.engine.slice;

import dev.muro.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the queries that measure slices. */
@FunctionalInterface
public interface RowQuery {
  /** Returns the first row of {@code query}, or null if it has none. Blocks. */
  @Nullable Object @Nullable [] readFirstRow(
      String query, List<SqlType> parameterTypes, @Nullable Object[] parameters);
}
