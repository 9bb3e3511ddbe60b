package dev.muro.exec.distributed;

import dev.muro.exec.block.ColumnStore;
import dev.muro.exec.operator.spill.SpillExecutor;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The files that the queries of a node use.
 *
 * @param columnStore null if scans read rows instead of column blocks
 */
public record LocalStorage(
    @Nullable ColumnStore columnStore, Path spillDirectory, SpillExecutor spillExecutor) {
  /** No column blocks, and spill files in the system's temporary directory. */
  public static final LocalStorage TEMPORARY =
      new LocalStorage(null, Path.of(System.getProperty("java.io.tmpdir")));

  public LocalStorage(@Nullable ColumnStore columnStore, Path spillDirectory) {
    this(columnStore, spillDirectory, SpillExecutor.INLINE);
  }
}
