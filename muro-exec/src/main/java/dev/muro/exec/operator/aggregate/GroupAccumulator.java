package dev.muro.exec.operator.aggregate;

import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.exec.operator.KeyTable;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.types.aggregate.Accumulator;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The states of one aggregate call for all groups. Counts, exact sums and extrema of longs are kept
 * in arrays. Any other input, and a sum that overflows, goes to the group's {@link Accumulator}.
 */
final class GroupAccumulator {
  private static final long ACCUMULATOR_BYTES = 96;

  private final AggregateCall call;
  private final AggregationStep step;
  private final boolean isSum;

  /** The representation of {@code states}, which the first suitable input chooses. */
  private VectorKind kind = VectorKind.NULL;

  private int scale;
  private long[] states = {};

  /** The number of inputs in each element of {@code states}. */
  private long[] counts = {};

  private @Nullable Accumulator[] accumulators = {};
  private long accumulatorBytes;

  GroupAccumulator(AggregateCall call, AggregationStep step) {
    this.call = call;
    this.step = step;
    isSum = call.function() == AggregateFunction.SUM || call.function() == AggregateFunction.AVG;
  }

  long estimateHeapBytes() {
    return 16L * states.length + 4L * accumulators.length + accumulatorBytes;
  }

  void reserveGroups(int groupCount) {
    if (states.length < groupCount) {
      states = Arrays.copyOf(states, groupCount + groupCount / 2);
      counts = Arrays.copyOf(counts, states.length);
    }
  }

  /** Adds each value to its element of {@code groups}, unless that is {@link KeyTable#ABSENT}. */
  void addValues(int[] groups, Vector values, int count) {
    addInputs(groups, values, count, step == AggregationStep.FINAL);
  }

  /**
   * As {@link #addValues}, for partial states if {@code areStates}, and otherwise for arguments.
   */
  void addInputs(int[] groups, Vector values, int count, boolean areStates) {
    if (values.getKind() == VectorKind.NULL) {
      return;
    }
    if (call.function() == AggregateFunction.COUNT) {
      addCounts(groups, values, count, areStates);
    } else if (!adoptRepresentation(values)) {
      addObjects(groups, values, count, areStates);
    } else if (isSum) {
      addSums(groups, values, count);
    } else {
      addExtrema(groups, values, count);
    }
  }

  /** Appends the partial state or the result of {@code group}, once. */
  void appendOutput(int group, Vector output) {
    boolean hasAccumulator = group < accumulators.length && accumulators[group] != null;
    if (call.function() == AggregateFunction.COUNT) {
      output.appendLong(VectorKind.INTEGER, 0, counts[group]);
    } else if (hasAccumulator || call.function() == AggregateFunction.AVG) {
      Accumulator accumulator = hasAccumulator ? getAccumulator(group) : call.createAccumulator();
      moveState(group, accumulator);
      output.appendValue(
          step == AggregationStep.PARTIAL
              ? accumulator.getPartialState()
              : accumulator.getResult());
    } else if (counts[group] == 0) {
      output.appendNull();
    } else if (isSum) {
      boolean isInteger = step != AggregationStep.PARTIAL && call.type().kind().isInteger();
      output.appendLong(isInteger ? VectorKind.INTEGER : VectorKind.NUMERIC, scale, states[group]);
    } else {
      output.appendLong(kind, scale, states[group]);
    }
  }

  private boolean adoptRepresentation(Vector values) {
    if (kind == VectorKind.NULL && values.getKind().isOrderedByLong()) {
      kind = values.getKind();
      scale = values.getScale();
    }
    return kind != VectorKind.NULL && kind == values.getKind() && scale == values.getScale();
  }

  private void addCounts(int[] groups, Vector values, int count, boolean areStates) {
    long[] partialCounts = values.getLongs();
    boolean[] nulls = values.getNulls();
    for (int row = 0; row < count; row++) {
      if (groups[row] >= 0 && (nulls == null || !nulls[row])) {
        counts[groups[row]] += areStates ? partialCounts[row] : 1;
      }
    }
  }

  private void addSums(int[] groups, Vector values, int count) {
    long[] addends = values.getLongs();
    boolean[] nulls = values.getNulls();
    for (int row = 0; row < count; row++) {
      int group = groups[row];
      if (group >= 0 && (nulls == null || !nulls[row])) {
        long sum = states[group] + addends[row];
        if (((states[group] ^ sum) & (addends[row] ^ sum)) < 0) {
          moveState(group, getAccumulator(group));
          sum = addends[row];
        }
        states[group] = sum;
        counts[group]++;
      }
    }
  }

  private void addExtrema(int[] groups, Vector values, int count) {
    boolean keepsMaximum =
        call.function() == AggregateFunction.MAX || call.function() == AggregateFunction.BOOL_OR;
    long[] inputs = values.getLongs();
    for (int row = 0; row < count; row++) {
      int group = groups[row];
      if (group >= 0 && !values.isNull(row)) {
        long state = counts[group]++ == 0 ? inputs[row] : states[group];
        states[group] = keepsMaximum ? Math.max(state, inputs[row]) : Math.min(state, inputs[row]);
      }
    }
  }

  private void addObjects(int[] groups, Vector values, int count, boolean areStates) {
    for (int row = 0; row < count; row++) {
      if (groups[row] >= 0 && !values.isNull(row)) {
        Accumulator accumulator = getAccumulator(groups[row]);
        accumulatorBytes -= isSum ? 0 : accumulator.estimateHeapBytes();
        if (areStates) {
          accumulator.mergePartialState(values.getValue(row));
        } else {
          accumulator.add(values.getValue(row));
        }
        accumulatorBytes += isSum ? 0 : accumulator.estimateHeapBytes();
      }
    }
  }

  private Accumulator getAccumulator(int group) {
    if (accumulators.length <= group) {
      accumulators = Arrays.copyOf(accumulators, states.length);
    }
    Accumulator accumulator = accumulators[group];
    if (accumulator == null) {
      accumulator = call.createAccumulator();
      accumulators[group] = accumulator;
      accumulatorBytes += ACCUMULATOR_BYTES;
    }
    return accumulator;
  }

  private void moveState(int group, Accumulator accumulator) {
    if (counts[group] > 0) {
      Object state = Vector.toValue(isSum ? VectorKind.NUMERIC : kind, scale, states[group]);
      accumulator.mergeInputs(state, counts[group]);
      states[group] = 0;
      counts[group] = 0;
    }
  }
}
