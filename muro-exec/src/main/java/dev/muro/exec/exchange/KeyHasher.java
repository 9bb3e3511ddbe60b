package dev.muro.exec.exchange;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.VectorHashes;
import dev.muro.exec.kernel.VectorProjector;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.List;

/** Hashes the keys of rows, alike on every node. Not thread-safe. */
public final class KeyHasher {
  private final VectorProjector projector;
  private long[] hashes = {};

  public KeyHasher(List<Expression> keys, EvaluationContext evaluation) {
    this.projector = new VectorProjector(keys, evaluation);
  }

  /** Returns the partition of {@code hash}. Hash tables and filters use its upper half. */
  public static int computePartition(long hash, int partitionCount) {
    return (int) ((Integer.toUnsignedLong((int) hash) * partitionCount) >>> Integer.SIZE);
  }

  /** Returns the hash of each row, in an array that is valid until the next call. */
  public long[] computeHashes(ColumnBatch batch) {
    hashes = VectorHashes.hashRows(projector.project(batch), hashes);
    return hashes;
  }
}
