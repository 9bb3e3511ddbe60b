package dev.muro.server.scrub;

import dev.muro.storage.rocks.TableFileVerifier;
import dev.muro.storage.rocks.TableFileVerifier.TableFile;

/** Verifies this node's table files for the owner of a scrub. */
record ScrubWorker(TableFileVerifier verifier) {
  private static final long STEP_BYTES = 8 << 20;

  sealed interface Request {}

  /**
   * Verifies some files below {@code endFileNumber}, in descending order, so new files add no work.
   */
  record VerifyFiles(long endFileNumber) implements Request {}

  /** Quarantines the node's data if the file is still damaged. A repaired node ignores it. */
  record RepairFile(long fileNumber) implements Request {}

  /** {@code fileNumber} is the last file that was read, or 0 if none is left. */
  record Result(long fileNumber, boolean isDamaged, long readBytes) {}

  /** Blocks in native code. */
  Result handleRequest(Request request) {
    return switch (request) {
      case VerifyFiles(long endFileNumber) -> verifyFiles(endFileNumber);
      case RepairFile(long fileNumber) -> {
        verifier.listFiles().stream()
            .filter(file -> file.number() == fileNumber && verifier.isDamaged(file))
            .forEach(verifier::reportDamage);
        yield new Result(fileNumber, false, 0);
      }
    };
  }

  private Result verifyFiles(long endFileNumber) {
    long readBytes = 0;
    for (TableFile file : verifier.listFiles()) {
      if (file.number() < endFileNumber) {
        boolean isDamaged = verifier.isDamaged(file);
        readBytes += file.sizeBytes();
        if (isDamaged || readBytes >= STEP_BYTES) {
          return new Result(file.number(), isDamaged, readBytes);
        }
      }
    }
    return new Result(0, false, readBytes);
  }
}
