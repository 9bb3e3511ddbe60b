package dev.muro.exec.block;

import java.nio.file.Path;

/**
 * What the column blocks of a node may use.
 *
 * @param heapBytes for the index, the patches and the changed keys
 * @param diskBytes for the files
 * @param blockRowCount the rows of a new block
 */
public record BlockLimits(long heapBytes, long diskBytes, int blockRowCount) {
  /** Returns a tenth of the heap and of the free space of the disk of {@code directory}. */
  public static BlockLimits createDefault(Path directory) {
    return new BlockLimits(
        Runtime.getRuntime().maxMemory() / 10, directory.toFile().getUsableSpace() / 10, 8192);
  }
}
