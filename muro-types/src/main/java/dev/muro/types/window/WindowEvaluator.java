package dev.muro.types.window;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The compiled form of a {@link WindowCall}. Thread-safe. */
public final class WindowEvaluator {
  private final WindowCall call;

  /** The call's arguments, or the argument and the filter of its aggregate. */
  private final Evaluator[] arguments;

  private final FrameBound startBound;
  private final FrameBound endBound;

  /** Compiles {@code call}; {@code descending} is the direction of the first sort key. */
  public WindowEvaluator(WindowCall call, boolean descending) {
    this.call = call;
    AggregateCall aggregate = call.aggregate();
    arguments =
        ExpressionCompiler.compileAll(
            aggregate == null
                ? call.arguments()
                : List.of(
                    Objects.requireNonNullElse(aggregate.argument(), Constant.TRUE),
                    Objects.requireNonNullElse(aggregate.filter(), Constant.TRUE)));
    startBound = new FrameBound(call.frame(), false, descending);
    endBound = new FrameBound(call.frame(), true, descending);
  }

  /** Starts the evaluation over {@code partition}. */
  public Cursor openCursor(Partition partition, EvaluationContext context) {
    return new Cursor(partition, context);
  }

  /** Computes the call's value for each row of a partition in turn. */
  public final class Cursor {
    private final Partition partition;
    private final EvaluationContext context;
    private final Partition.GroupCursor startGroups;
    private final Partition.GroupCursor endGroups;
    private @Nullable SlidingAggregate aggregate;
    private long groupIndex = -1;
    private int groupStart;
    private int groupEnd;
    private int rowIndex = -1;
    private int frameStart;
    private int frameEnd;

    /** The first row in which the argument of ntile is not NULL, or a row after those seen. */
    private int firstBucketRow;

    private Cursor(Partition partition, EvaluationContext context) {
      this.partition = partition;
      this.context = context;
      startGroups = partition.openGroupCursor();
      endGroups = partition.openGroupCursor();
    }

    /** Advances to the next row and returns its value. */
    public @Nullable Object computeNextValue() {
      rowIndex++;
      if (rowIndex == groupEnd) {
        groupIndex++;
        groupStart = rowIndex;
        groupEnd = partition.findGroupEnd(rowIndex);
      }
      frameStart =
          startBound.findPosition(
              partition, rowIndex, groupIndex, frameStart, startGroups, context);
      frameEnd =
          endBound.findPosition(partition, rowIndex, groupIndex, frameEnd, endGroups, context);
      return switch (call.function()) {
        case ROW_NUMBER -> rowIndex + 1L;
        case RANK -> groupStart + 1L;
        case DENSE_RANK -> groupIndex + 1;
        case PERCENT_RANK -> groupStart / Math.max(1.0, partition.size() - 1.0);
        case CUME_DIST -> groupEnd / (double) partition.size();
        case NTILE -> findBucket();
        case LAG, LEAD ->
            evaluateArgument(1, rowIndex) instanceof Long offset
                ? readNeighbor(call.function() == WindowFunction.LAG ? -offset : offset)
                : null;
        case FIRST_VALUE -> readFrameRow(frameStart);
        case LAST_VALUE -> readFrameRow(frameEnd - 1L);
        case NTH_VALUE ->
            evaluateArgument(1, rowIndex) instanceof Long position
                ? readFrameRow(
                    frameStart
                        + requirePositive(position, SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE)
                        - 1)
                : null;
        case AGGREGATE -> getAggregate().moveFrame(frameStart, Math.max(frameStart, frameEnd));
      };
    }

    private @Nullable Object evaluateArgument(int argumentIndex, long index) {
      return arguments[argumentIndex].evaluate(partition.getRow((int) index), context);
    }

    private @Nullable Object readNeighbor(long offset) {
      long index = rowIndex + offset;
      return (index >= 0 && index < partition.size())
          ? evaluateArgument(0, index)
          : evaluateArgument(2, rowIndex);
    }

    private @Nullable Object readFrameRow(long index) {
      return (index >= frameStart && index < frameEnd) ? evaluateArgument(0, index) : null;
    }

    /** Returns the bucket of ntile. The first buckets take one row more than the others. */
    private @Nullable Long findBucket() {
      if (!(evaluateArgument(0, firstBucketRow) instanceof Long bucketCount)) {
        firstBucketRow++;
        return null;
      }
      int offset = rowIndex - firstBucketRow;
      long smallSize =
          partition.size() / requirePositive(bucketCount, SqlState.INVALID_ARGUMENT_FOR_NTILE);
      long largeCount = partition.size() % bucketCount;
      return 1
          + (offset < largeCount * (smallSize + 1)
              ? offset / (smallSize + 1)
              : (offset - largeCount) / smallSize);
    }

    private long requirePositive(long value, SqlState state) {
      if (value <= 0) {
        throw new MuroException(
            state, "argument of " + call.getName() + " must be greater than zero");
      }
      return value;
    }

    private SlidingAggregate getAggregate() {
      if (aggregate == null) {
        ValueList inputs = partition.createList();
        for (int index = 0; index < partition.size(); index++) {
          boolean isIncluded = arguments[1].isTrue(partition.getRow(index), context);
          inputs.addValue(isIncluded ? evaluateArgument(0, index) : null);
        }
        aggregate =
            new SlidingAggregate(
                Objects.requireNonNull(call.aggregate()), inputs, partition.createList());
      }
      return aggregate;
    }
  }
}
