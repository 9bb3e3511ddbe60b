package dev.muro.pgwire.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a cursor, which spill to a temporary file if memory is short. Not thread-safe. */
public interface RowStore extends AutoCloseable {
  /** Returns the rows, as a list that permits only appending. */
  List<@Nullable Object[]> getRows();

  @Override
  default void close() {}
}
