package dev.muro.exec.exchange;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.plan.KeyFilterKind;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.EvaluationContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes its input on, and at its end hands over the pages of its key fingerprints. */
public final class KeyCollector implements ColumnOperator {
  private final ColumnOperator input;
  private final KeyFilterKind kind;
  private final KeyHasher hasher;
  private final long maxKeyCount;
  private final Consumer<List<Page>> sink;

  /** Null once the pages have been handed over. */
  private @Nullable LongSet fingerprints = new LongOpenHashSet();

  public KeyCollector(
      PlanNode.KeyFilterBuild node,
      Operator input,
      EvaluationContext evaluation,
      long maxKeyCount,
      Consumer<List<Page>> sink) {
    this.maxKeyCount = maxKeyCount;
    this.input = ColumnOperator.from(input);
    this.kind = node.kind();
    this.hasher = new KeyHasher(node.keys(), evaluation);
    this.sink = sink;
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    ColumnBatch batch = input.nextColumns();
    LongSet collected = fingerprints;
    if (collected == null) {
      return batch;
    }
    if (batch == null) {
      fingerprints = null;
      sink.accept(KeyFilters.encodeFingerprints(collected));
      return null;
    }
    long[] hashes = hasher.computeHashes(batch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      collected.add(KeyFilters.toFingerprint(kind, hashes[row]));
    }
    if (collected.size() > maxKeyCount) {
      fingerprints = null;
      sink.accept(List.of(KeyFilters.PASS_ALL_PAGE));
    }
    return batch;
  }
}
