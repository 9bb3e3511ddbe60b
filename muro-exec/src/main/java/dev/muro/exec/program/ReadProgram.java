package dev.muro.exec.program;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.plan.PlanNode;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.SeekExecution;
import dev.muro.txn.api.RoundReader;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.RowSink;
import dev.muro.types.ValueSink;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chain of seeks, lookup joins, filters, sorts and limits over a few rows. It has no effects, and
 * gives up on anything unusual: a missing or wrong hint, too many rows, or a failed expression. The
 * operators then run the same plan. Thread-safe.
 */
public final class ReadProgram {
  static final int MAX_COLUMN_COUNT = 64;

  /** After an oversized execution, this many give up at once, which bounds the repeated reads. */
  private static final int SKIPPED_EXECUTION_COUNT = 16;

  private static final long MAX_DECODED_BYTES = 256 << 10;
  private static final int MAX_NODE_COUNT = 16;

  private final ProgramStep root;

  /** See {@link ProgramCompiler.Compiled}. */
  private final int[] storedColumns;

  /** A lost update only changes which executions use the operators. */
  private int remainingSkipCount;

  private ReadProgram(ProgramCompiler.Compiled compiled) {
    root = compiled.step();
    storedColumns = Rows.toIntArray(compiled.storedColumns());
  }

  /** Returns null if {@code root} is another kind of plan. */
  public static @Nullable ReadProgram compile(PlanNode root, Catalog catalog) {
    ProgramCompiler.Compiled compiled =
        root.countNodes() > MAX_NODE_COUNT
            ? null
            : new ProgramCompiler(catalog).compileNode(root, new BitSet());
    return compiled == null || compiled.storedColumns().size() > MAX_COLUMN_COUNT
        ? null
        : new ReadProgram(compiled);
  }

  /**
   * Passes the result to {@code sink}, after all reads are validated. Returns false if the program
   * gives up, or if {@code sink} refuses a row.
   */
  public boolean writeRows(
      RoundReader reader, KeyHints hints, EvaluationContext evaluation, RowSink sink) {
    List<@Nullable Object[]> rows = computeRows(reader, hints, evaluation);
    for (int index = 0; rows != null && index < rows.size(); index++) {
      sink.beginRow();
      writeValues(rows.get(index), sink);
      if (!sink.endRow()) {
        return false;
      }
    }
    return rows != null;
  }

  /** Returns the result as decoded rows, or null if the program gives up. */
  public @Nullable List<@Nullable Object[]> readRows(
      RoundReader source, KeyHints hints, EvaluationContext evaluation) {
    List<@Nullable Object[]> rows = computeRows(source, hints, evaluation);
    long sizeBytes = 0;
    for (int rowIndex = 0; rows != null && rowIndex < rows.size(); rowIndex++) {
      @Nullable Object[] row = rows.get(rowIndex);
      for (int index = 0; index < storedColumns.length; index++) {
        if (storedColumns[index] != ProgramCompiler.DECODED && row[index] instanceof Bytes entry) {
          BytesReader reader = new BytesReader(entry);
          boolean isStored = storedColumns[index] < RowCodec.readValueCount(reader);
          row[index] =
              isStored ? RowCodec.readValue(skipValues(reader, storedColumns[index])) : null;
        }
      }
      sizeBytes += MemoryAccount.estimateRowBytes(row);
      if (sizeBytes > MAX_DECODED_BYTES) {
        return null;
      }
    }
    return rows;
  }

  private @Nullable List<@Nullable Object[]> computeRows(
      RoundReader reader, KeyHints hints, EvaluationContext evaluation) {
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return null;
    }
    SeekExecution execution = new SeekExecution(reader, hints);
    try {
      List<@Nullable Object[]> rows = root.computeRows(execution, evaluation, Long.MAX_VALUE);
      if (execution.isOversized()) {
        remainingSkipCount = SKIPPED_EXECUTION_COUNT;
      }
      return rows;
    } catch (MuroException error) {
      // The operators fail only if they need the row.
      if (RowFailures.isCausedByRow(error)) {
        return null;
      }
      throw error;
    }
  }

  /** Copies ascending columns of one stored entry in a single pass over it. */
  @SuppressWarnings("ReferenceEquality") // The deferred columns of one entry share its instance.
  private void writeValues(@Nullable Object[] row, ValueSink sink) {
    for (int index = 0; index < storedColumns.length; ) {
      if (storedColumns[index] == ProgramCompiler.DECODED || !(row[index] instanceof Bytes entry)) {
        sink.appendValue(row[index++]);
        continue;
      }
      BytesReader reader = new BytesReader(entry);
      int valueCount = RowCodec.readValueCount(reader);
      for (int column = 0;
          index < storedColumns.length && row[index] == entry && storedColumns[index] >= column;
          index++) {
        if (storedColumns[index] < valueCount) {
          RowCodec.transferValue(skipValues(reader, storedColumns[index] - column), sink);
          column = storedColumns[index] + 1;
        } else {
          sink.appendValue(null);
        }
      }
    }
  }

  private static BytesReader skipValues(BytesReader reader, int count) {
    for (int index = 0; index < count; index++) {
      RowCodec.skipValue(reader);
    }
    return reader;
  }
}
