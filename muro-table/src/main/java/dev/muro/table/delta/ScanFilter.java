package dev.muro.table.delta;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conjuncts of a scan's condition that a leader can evaluate when it validates the scan. */
public final class ScanFilter {
  private static final int MAX_FILTER_BYTES = 2048;

  private final Bytes encodedProgram;
  private final Evaluator[] arguments;

  private ScanFilter(RowProgram program, List<Expression> arguments) {
    this.encodedProgram = RowProgram.CODEC.encode(program);
    this.arguments = ExpressionCompiler.compileAll(arguments);
  }

  /** Returns null if no conjunct qualifies, or the entries of {@code index} are not whole rows. */
  public static @Nullable ScanFilter compile(
      TableDescriptor table, IndexDescriptor index, Expression condition) {
    if (index.kind() != IndexDescriptor.Kind.CLUSTERED
        || table.layout().isFragmented()
        || table.layout().isSliced()) {
      return null;
    }
    List<Expression> conjuncts =
        Expressions.splitConjuncts(condition).stream()
            .filter(
                conjunct ->
                    !Expressions.isRowIndependent(conjunct)
                        && !Expressions.isVolatile(conjunct)
                        && !GatewayFunctions.callsRoutine(conjunct))
            .filter(
                conjunct ->
                    DeferredUpdate.isCheap(
                        DeferredUpdate.extractArguments(conjunct, new ArrayList<>())))
            .toList();
    if (conjuncts.isEmpty()) {
      return null;
    }
    List<Expression> arguments = new ArrayList<>();
    Expression filter =
        DeferredUpdate.extractArguments(Expressions.combineConjuncts(conjuncts), arguments);
    return new ScanFilter(new RowProgram(filter, List.of(), List.of()), arguments);
  }

  /**
   * Returns the filter with the arguments of {@code context}, or null if they fail or are too
   * large.
   */
  public @Nullable Bytes encode(EvaluationContext context) {
    @Nullable Object[] values = new Object[arguments.length];
    try {
      Arrays.setAll(values, index -> arguments[index].evaluate(new Object[0], context));
    } catch (MuroException _) {
      return null;
    }
    Bytes filter =
        RowOperation.encode(
            new RowDelta(List.of()),
            encodedProgram,
            EvaluationContext.EMPTY.withParameters(values));
    return filter.length() <= MAX_FILTER_BYTES ? filter : null;
  }
}
