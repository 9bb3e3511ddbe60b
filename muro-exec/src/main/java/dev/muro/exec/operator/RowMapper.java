package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import java.util.ArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operator that transforms or rejects each row of its input by itself. */
final class RowMapper implements Operator {
  private final Operator input;

  /** Returns null for a rejected row. */
  private final Function<@Nullable Object[], @Nullable Object @Nullable []> mapper;

  private @Nullable MuroException failure;

  RowMapper(Operator input, Function<@Nullable Object[], @Nullable Object @Nullable []> mapper) {
    this.input = input;
    this.mapper = mapper;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowFailures.throwIfPresent(failure);
    RowBatch batch = input.nextBatch();
    if (batch == null) {
      return null;
    }
    RowBatch output = new RowBatch(new ArrayList<>(batch.size()));
    try {
      for (@Nullable Object[] row : batch) {
        @Nullable Object[] result = mapper.apply(row);
        if (result != null) {
          output.add(result);
        }
      }
    } catch (MuroException error) {
      failure = RowFailures.postponeFailure(error, output);
    }
    return output;
  }
}
