package dev.muro.table;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE of one row by its primary key that the row's leader executes during the commit, so that
 * it costs no round trip and holds no lock before. If it would not update exactly one row without
 * an error, the commit fails with a failed condition and the caller must replay the transaction
 * without deferring.
 *
 * <p>An update that only adds row-independent amounts to integer and numeric columns is a delta: it
 * does not wait for other deltas on its row, and an interactive transaction can reserve it.
 * Thread-safe.
 */
public final class DeferredUpdate {
  /** The program runs on the leader's node loop, so it may use only these cheap operators. */
  private static final Set<String> CHEAP_OPERATORS = Set.of("+", "-", "*");

  private static final int MAX_OPERATION_BYTES = 4096;

  private final Catalog catalog;
  private final TableDescriptor table;
  private final Evaluator[] keyValues;
  private final List<Integer> keyColumns;
  private final Evaluator[] arguments;
  private final Bytes program;

  /** By column index, the amounts that the update adds. Empty unless it does nothing else. */
  private final SortedMap<Integer, Evaluator> increments = new TreeMap<>();

  private record EncodedOperation(Bytes key, Bytes operation, boolean delta) {}

  private DeferredUpdate(
      Catalog catalog,
      TableDescriptor table,
      Map<Integer, Expression> key,
      Map<Integer, Expression> assignments,
      List<Expression> arguments,
      RowProgram program) {
    this.catalog = catalog;
    this.table = table;
    this.keyColumns = List.copyOf(key.keySet());
    this.keyValues = ExpressionCompiler.compileAll(keyColumns.stream().map(key::get).toList());
    this.arguments = ExpressionCompiler.compileAll(arguments);
    this.program = RowProgram.CODEC.encode(program);
    assignments.forEach(
        (column, value) -> {
          Expression amount =
              LinearExpressions.findIncrement(value, column, table.columns().get(column).type());
          if (amount != null) {
            increments.put(column, ExpressionCompiler.compile(amount));
          }
        });
    if (increments.size() < assignments.size()) {
      increments.clear();
    }
  }

  /**
   * Compiles an update, or returns null if it can't be deferred. All maps are by column index.
   *
   * @param key row-independent values that select the row
   * @param filter a further condition over the table's row
   * @param assignments the new values, over the table's row
   */
  public static @Nullable DeferredUpdate compile(
      Catalog catalog,
      TableDescriptor table,
      Map<Integer, Expression> key,
      Expression filter,
      Map<Integer, Expression> assignments) {
    boolean changesKey =
        Stream.concat(
                table.listStoredIndexes().stream().map(index -> index.listReadColumns()),
                table.foreignKeys().stream().map(foreignKey -> foreignKey.columns()))
            .anyMatch(columns -> !Collections.disjoint(columns, assignments.keySet()));
    BitSet usedColumns = Expressions.getReferencedColumns(filter);
    assignments.forEach(
        (column, value) -> {
          usedColumns.set(column);
          usedColumns.or(Expressions.getReferencedColumns(value));
        });
    table.checks().stream()
        .filter(check -> isAffected(check.condition(), assignments.keySet()))
        .forEach(check -> check.listColumns().forEach(usedColumns::set));
    if (changesKey
        || !table.isUpdatableInPlace(usedColumns)
        || !key.keySet().equals(Set.copyOf(table.primaryKey()))) {
      return null;
    }
    List<Expression> arguments = new ArrayList<>();
    RowProgram program =
        new RowProgram(
            extractArguments(filter, arguments),
            assignments.entrySet().stream()
                .map(
                    entry ->
                        new RowProgram.Assignment(
                            entry.getKey(),
                            extractArguments(entry.getValue(), arguments),
                            table.columns().get(entry.getKey()).notNull()))
                .toList(),
            table.checks().stream()
                .map(CheckConstraint::condition)
                .filter(check -> isAffected(check, assignments.keySet()))
                .map(check -> extractArguments(check, arguments))
                .toList());
    boolean isCheap =
        isCheap(program.filter())
            && program.assignments().stream().allMatch(assignment -> isCheap(assignment.value()))
            && program.checks().stream().allMatch(DeferredUpdate::isCheap);
    return isCheap
        ? new DeferredUpdate(catalog, table, key, assignments, arguments, program)
        : null;
  }

  /** Adds the update to {@code transaction}, or returns false and changes nothing. */
  public boolean bufferUpdate(
      KvTransaction transaction, KeyHints hints, EvaluationContext evaluation) {
    EncodedOperation encoded = encodeOperation(hints, evaluation);
    return encoded != null
        && (encoded.delta()
            ? transaction.addDeltaAtCommit(encoded.key(), encoded.operation())
            : transaction.transformAtCommit(encoded.key(), encoded.operation()));
  }

  /**
   * Has the row's leader admit the update now, if it is a delta, so that its row count is known.
   * Otherwise returns false and changes nothing.
   */
  public boolean reserveUpdate(
      KvTransaction transaction, KeyHints hints, EvaluationContext evaluation) {
    EncodedOperation encoded = increments.isEmpty() ? null : encodeOperation(hints, evaluation);
    return encoded != null
        && encoded.delta()
        && Futures.await(transaction.reserveDelta(encoded.key(), encoded.operation()));
  }

  private @Nullable EncodedOperation encodeOperation(KeyHints hints, EvaluationContext evaluation) {
    @Nullable Object[] keyRow = new Object[table.columns().size()];
    @Nullable Object[] values = new Object[arguments.length];
    Increments amounts;
    try {
      for (int index = 0; index < keyValues.length; index++) {
        Object value = keyValues[index].evaluate(keyRow, evaluation);
        if (value == null) {
          return null;
        }
        keyRow[keyColumns.get(index)] = value;
      }
      for (int index = 0; index < values.length; index++) {
        values[index] = arguments[index].evaluate(keyRow, evaluation);
      }
      amounts = evaluateIncrements(keyRow, evaluation);
    } catch (MuroException _) {
      // The ordinary execution evaluates an expression only if a row needs it.
      return null;
    }
    BytesWriter operation = new BytesWriter(program.length() + 64);
    amounts.writeTo(operation);
    RowCodec.writeRow(operation.writeBytes(program), values, values.length);
    Bytes key = new KeyPredictor(catalog, hints).predictKey(table, keyRow);
    return key == null || operation.size() > MAX_OPERATION_BYTES
        ? null
        : new EncodedOperation(key, operation.toBytes(), !amounts.entries().isEmpty());
  }

  /** Returns none if an amount is NULL or would be rounded, which does not commute. */
  private Increments evaluateIncrements(@Nullable Object[] keyRow, EvaluationContext evaluation) {
    List<Increments.Entry> entries = new ArrayList<>(increments.size());
    for (Map.Entry<Integer, Evaluator> increment : increments.entrySet()) {
      Object value = increment.getValue().evaluate(keyRow, evaluation);
      if (value == null) {
        return Increments.NONE;
      }
      BigDecimal amount = Increments.toDecimal(value);
      SqlType type = table.columns().get(increment.getKey()).type();
      try {
        BigDecimal scaled =
            type.hasModifiers() ? amount.setScale(type.scale(), RoundingMode.UNNECESSARY) : amount;
        entries.add(
            new Increments.Entry(
                increment.getKey(),
                type.kind().isInteger() ? (Object) amount.longValueExact() : scaled));
      } catch (ArithmeticException _) {
        return Increments.NONE;
      }
    }
    return new Increments(entries);
  }

  /** Returns whether {@code check}, which held for the old row, may fail for the new one. */
  private static boolean isAffected(Expression check, Set<Integer> assignedColumns) {
    return Expressions.getVolatility(check) != Volatility.IMMUTABLE
        || Expressions.getReferencedColumns(check).stream().anyMatch(assignedColumns::contains);
  }

  /** Moves each largest row-independent subexpression to {@code arguments}. */
  private static Expression extractArguments(Expression expression, List<Expression> arguments) {
    if (expression instanceof Expression.Constant) {
      return expression;
    }
    if (Expressions.isRowIndependent(expression)) {
      arguments.add(expression);
      return new Expression.Parameter(arguments.size() - 1, expression.type());
    }
    return Expressions.mapChildren(expression, child -> extractArguments(child, arguments));
  }

  private static boolean isCheap(Expression expression) {
    return switch (expression) {
      case Expression.Parameter _ -> true;
      case Expression.Call call when !CHEAP_OPERATORS.contains(call.getName()) -> false;
      // Dates and times may depend on the session's time zone.
      case Expression.Call _, Expression.Cast _
          when !Expressions.getChildren(expression).stream()
              .allMatch(operand -> operand.type().kind().isNumber()) ->
          false;
      default -> Expressions.getChildren(expression).stream().allMatch(DeferredUpdate::isCheap);
    };
  }
}
