package dev.muro.exec.block;

import java.nio.file.Path;

/**
 * What the column blocks of a node may use.
 *
 * @param heapBytes for the index, the patches and the changed keys
 * @param diskBytes for the files
 * @param blockRowCount the rows of a new block
 * @param verificationInterval one in this many cached blocks that scans open is compared with the
 *     store
 */
public record BlockLimits(
    long heapBytes, long diskBytes, int blockRowCount, int verificationInterval) {
  /** A comparison costs as much as about 100 scans of the block. */
  private static final int VERIFICATION_INTERVAL =
      Integer.getInteger("muro.blockVerificationInterval", 4096);

  /** Returns a tenth of the heap and of the free space of the disk of {@code directory}. */
  public static BlockLimits createDefault(Path directory) {
    return new BlockLimits(
        Runtime.getRuntime().maxMemory() / 10,
        directory.toFile().getUsableSpace() / 10,
        8192,
        VERIFICATION_INTERVAL);
  }
}
