package dev.muro.table.delta;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.FixedSizeGroups;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.table.hint.BatchedHints;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.hint.KeyPredictor;
import dev.muro.table.rewrite.ShadowDelta;
import dev.muro.table.write.ViolationFactory;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.api.KeyValue;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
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
 * <p>An update that adds row-independent amounts to integer and numeric columns, and assigns only
 * row-independent values to others, is a delta: it does not wait for other deltas on its row, and
 * an interactive transaction can reserve it. Thread-safe.
 */
public final class DeferredUpdate {
  /** The program runs on the leader's node loop, so it may use only these cheap operators. */
  private static final Set<String> CHEAP_OPERATORS = Set.of("+", "-", "*");

  private static final int MAX_OPERATION_BYTES = 4096;

  /** The rows whose missing hints share a round trip. */
  private static final int HINT_BATCH_SIZE = 4096;

  private final Catalog catalog;
  private final TableDescriptor table;

  /** That of the column group which has all columns that the update uses. */
  private final int keySpaceId;

  private final Evaluator[] keyValues;
  private final List<Integer> keyColumns;
  private final Evaluator[] arguments;
  private final Bytes program;

  /** By column index, the amounts that the update adds. Empty unless it is a delta. */
  private final SortedMap<Integer, Evaluator> increments = new TreeMap<>();

  /** By column index, the row-independent values, over the program's arguments. */
  private final SortedMap<Integer, Evaluator> blindValues = new TreeMap<>();

  private final RowProgram source;
  private final @Nullable ShadowDelta shadowDelta;

  private record EncodedOperation(
      Bytes key,
      @Nullable Bytes shadowKey,
      Bytes operation,
      RowDelta amounts,
      EvaluationContext arguments) {
    boolean delta() {
      return !amounts.entries().isEmpty();
    }
  }

  private DeferredUpdate(
      Catalog catalog,
      TableDescriptor table,
      int keySpaceId,
      Map<Integer, Expression> key,
      Map<Integer, Expression> assignments,
      List<Expression> arguments,
      RowProgram program) {
    this.catalog = catalog;
    this.table = table;
    this.keySpaceId = keySpaceId;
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
    source = program;
    shadowDelta = ShadowDelta.compile(catalog, table);
    for (RowProgram.Assignment assignment : program.assignments()) {
      if (Expressions.isRowIndependent(assignment.value())) {
        blindValues.put(assignment.columnIndex(), ExpressionCompiler.compile(assignment.value()));
      }
    }
    if (increments.size() + blindValues.size() < assignments.size()) {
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
    boolean changesKey = !Collections.disjoint(listKeyColumns(table), assignments.keySet());
    BitSet usedColumns = Expressions.getReferencedColumns(filter);
    assignments.forEach(
        (column, value) -> {
          usedColumns.set(column);
          usedColumns.or(Expressions.getReferencedColumns(value));
        });
    // The ordinary execution decides an update that only the shadow's constraints decline.
    TableDescriptor form =
        (table.shadow() != null && table.shadow().isWritten()) ? table.shadow().table() : table;
    List<CheckConstraint> checks =
        Stream.concat(table.checks().stream(), form.checks().stream())
            .distinct()
            .filter(
                check -> check.isNotValid() || isAffected(check.condition(), assignments.keySet()))
            .toList();
    checks.forEach(check -> check.listColumns().forEach(usedColumns::set));
    OptionalInt keySpaceId =
        table.isUpdatableInPlace(usedColumns)
            ? OptionalInt.of(table.id())
            : FixedSizeGroups.findKeySpace(table, usedColumns);
    if (changesKey
        || keySpaceId.isEmpty()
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
                            table.columns().get(entry.getKey()).notNull()
                                || form.columns().get(entry.getKey()).notNull()))
                .toList(),
            checks.stream()
                .map(CheckConstraint::condition)
                .map(check -> extractArguments(check, arguments))
                .toList());
    boolean isCheap =
        isCheap(program.filter())
            && program.assignments().stream().allMatch(assignment -> isCheap(assignment.value()))
            && program.checks().stream().allMatch(DeferredUpdate::isCheap);
    return isCheap
        ? new DeferredUpdate(
            catalog, table, keySpaceId.getAsInt(), key, assignments, arguments, program)
        : null;
  }

  /** Returns the indexed and the referencing columns, which no deferred update changes. */
  static List<Integer> listKeyColumns(TableDescriptor table) {
    return Stream.concat(
            table.listStoredIndexes().stream().map(index -> index.listReadColumns()),
            table.foreignKeys().stream().map(foreignKey -> foreignKey.columns()))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns whether the update is a delta for all amounts that need no rounding. */
  public boolean isDelta() {
    return !increments.isEmpty();
  }

  /** Returns whether it writes column group 0, and not one of the {@link FixedSizeGroups}. */
  public boolean updatesFirstGroup() {
    return keySpaceId == table.id();
  }

  /** Returns the primary key of the row that the update selects. */
  public @Nullable Object[] evaluatePrimaryKey(EvaluationContext evaluation) {
    @Nullable Object[] key = new Object[keyValues.length];
    for (int index = 0; index < key.length; index++) {
      key[table.primaryKey().indexOf(keyColumns.get(index))] =
          keyValues[index].evaluate(new Object[0], evaluation);
    }
    return key;
  }

  public TableDescriptor getTable() {
    return table;
  }

  /** Adds the update to {@code transaction}, or returns false and changes nothing. */
  public boolean bufferUpdate(
      KvTransaction transaction, KeyHints hints, EvaluationContext evaluation) {
    EncodedOperation encoded = encodeOperation(transaction, hints, evaluation);
    boolean isAdded =
        encoded != null
            && (encoded.delta()
                ? transaction.addDeltaAtCommit(encoded.key(), encoded.operation())
                : transaction.transformAtCommit(encoded.key(), encoded.operation()));
    if (encoded != null && isAdded) {
      updateShadow(transaction, encoded, /* deferChecks= */ true);
    }
    return isAdded;
  }

  /**
   * Adds the delta of each of {@code evaluations}, whose keys differ, to {@code transaction}. They
   * are admitted now if they {@code areReserved}.
   *
   * @return the indexes of those that need the ordinary execution. If they would be more than
   *     {@code maxSkippedCount}, or a delta is not admitted, it returns null and adds nothing
   */
  public @Nullable BitSet addDeltas(
      KvTransaction transaction,
      KeyHints hints,
      List<EvaluationContext> evaluations,
      boolean areReserved,
      int maxSkippedCount) {
    if (shadowDelta != null) {
      return null;
    }
    List<KeyValue> deltas = new ArrayList<>(evaluations.size());
    BitSet skipped = new BitSet();
    for (int start = 0; start < evaluations.size(); start += HINT_BATCH_SIZE) {
      CancellationScope.checkCancellation();
      BatchedHints batched = new BatchedHints(hints);
      int end = Math.min(evaluations.size(), start + HINT_BATCH_SIZE);
      skipped.set(start, end);
      for (int pass = 0; pass < 2; pass++) {
        for (int index = skipped.nextSetBit(start);
            index >= 0;
            index = skipped.nextSetBit(index + 1)) {
          EncodedOperation encoded = encodeOperation(transaction, batched, evaluations.get(index));
          if (encoded != null && encoded.delta() && transaction.acceptsDelta(encoded.key())) {
            deltas.add(new KeyValue(encoded.key(), encoded.operation()));
            skipped.clear(index);
          }
        }
        if (pass == 0 && batched.fetchMissingHints()) {
          batched.readMissingHints(transaction);
        }
      }
      if (skipped.cardinality() > maxSkippedCount) {
        return null;
      }
    }
    return transaction.addDeltas(deltas, areReserved) ? skipped : null;
  }

  private void updateShadow(
      KvTransaction transaction, EncodedOperation encoded, boolean deferChecks) {
    if (shadowDelta != null && encoded.shadowKey() != null) {
      shadowDelta.updateCopy(
          transaction, encoded.key(), encoded.shadowKey(), encoded.operation(), deferChecks);
    }
  }

  /**
   * Has the row's leader admit or decline the update now, if it is a delta, and returns its row
   * count. Otherwise returns empty and changes nothing.
   *
   * @throws MuroException 23514 if it is declined because of a CHECK constraint
   */
  public OptionalInt reserveUpdate(
      KvTransaction transaction, KeyHints hints, EvaluationContext evaluation) {
    EncodedOperation encoded =
        increments.isEmpty() ? null : encodeOperation(transaction, hints, evaluation);
    if (encoded == null || !encoded.delta()) {
      return OptionalInt.empty();
    }
    try {
      if (!Futures.await(transaction.reserveDelta(encoded.key(), encoded.operation()))) {
        return OptionalInt.empty();
      }
    } catch (DeltaDeclinedException declined) {
      if (declined.getValue().isEmpty()) {
        return OptionalInt.empty();
      }
      @Nullable Object[] row =
          Arrays.copyOf(RowCodec.decode(declined.getValue()), table.columns().size());
      checkConstraints(row, encoded.arguments(), evaluation);
      return reserveMismatch(transaction, encoded, row) ? OptionalInt.of(0) : OptionalInt.empty();
    }
    updateShadow(transaction, encoded, /* deferChecks= */ false);
    return OptionalInt.of(1);
  }

  private void checkConstraints(
      @Nullable Object[] oldRow, EvaluationContext programArguments, EvaluationContext evaluation) {
    @Nullable Object[] newRow =
        new CompiledRowProgram(source).assignValues(oldRow, programArguments);
    BitSet allColumns = new BitSet();
    allColumns.set(0, oldRow.length);
    // The error shows the whole row, of which the leader's value has only one column group.
    if (newRow != null && table.layout().listGroups(allColumns).size() == 1) {
      for (CheckConstraint check : table.checks()) {
        if (ExpressionCompiler.compile(check.condition()).evaluate(newRow, evaluation)
                instanceof Boolean holds
            && !holds) {
          throw new ViolationFactory(catalog, evaluation.getTimeZone())
              .createCheckViolation(table, check, newRow);
        }
      }
    }
  }

  /**
   * Keeps the filter false for {@code row} until the commit, without a lock: it reserves a delta
   * that changes nothing, on the condition that one conjunct stays false.
   */
  private boolean reserveMismatch(
      KvTransaction transaction, EncodedOperation declined, @Nullable Object[] row) {
    for (Expression conjunct : Expressions.splitConjuncts(source.filter())) {
      Expression negation =
          conjunct instanceof Expression.Comparison(var operator, var left, var right)
              ? new Expression.Comparison(operator.negate(), left, right)
              : new Expression.Not(conjunct);
      if (ExpressionCompiler.compile(negation).isTrue(row, declined.arguments())) {
        Bytes guard = RowProgram.CODEC.encode(new RowProgram(negation, List.of(), List.of()));
        try {
          return Futures.await(
              transaction.reserveDelta(
                  declined.key(), RowOperation.encode(RowDelta.NONE, guard, declined.arguments())));
        } catch (DeltaDeclinedException _) {
          return false;
        }
      }
    }
    return false;
  }

  private @Nullable EncodedOperation encodeOperation(
      KvTransaction transaction, KeyHints hints, EvaluationContext evaluation) {
    @Nullable Object[] keyRow = new Object[table.columns().size()];
    @Nullable Object[] values = new Object[arguments.length];
    EvaluationContext programArguments;
    RowDelta amounts;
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
      programArguments = EvaluationContext.EMPTY.withParameters(values);
      amounts = evaluateDelta(keyRow, evaluation, programArguments);
    } catch (MuroException _) {
      // The ordinary execution evaluates an expression only if a row needs it.
      return null;
    }
    Bytes operation = RowOperation.encode(amounts, program, programArguments);
    Bytes key = new KeyPredictor(catalog, hints).predictKey(table, keyRow);
    if (key == null || operation.length() > MAX_OPERATION_BYTES) {
      return null;
    }
    if (!updatesFirstGroup()) {
      key = StorageKeys.createKey(keySpaceId, StorageKeys.getSuffix(key));
    }
    Bytes shadowKey =
        shadowDelta == null || amounts.entries().isEmpty()
            ? null
            : shadowDelta.lockCopy(transaction, key, keyRow);
    return shadowDelta != null && shadowKey == null
        ? null
        : new EncodedOperation(key, shadowKey, operation, amounts, programArguments);
  }

  /** Returns none if an amount is NULL or would be rounded, which does not commute. */
  private RowDelta evaluateDelta(
      @Nullable Object[] keyRow, EvaluationContext evaluation, EvaluationContext programArguments) {
    List<RowDelta.Entry> entries = new ArrayList<>(increments.size());
    for (Map.Entry<Integer, Evaluator> increment : increments.entrySet()) {
      Object value = increment.getValue().evaluate(keyRow, evaluation);
      if (value == null) {
        return RowDelta.NONE;
      }
      BigDecimal amount = RowDelta.toDecimal(value);
      SqlType type = table.columns().get(increment.getKey()).type();
      try {
        BigDecimal scaled =
            type.hasModifiers() ? amount.setScale(type.scale(), RoundingMode.UNNECESSARY) : amount;
        entries.add(
            new RowDelta.Entry(
                increment.getKey(),
                false,
                type.kind().isInteger() ? (Object) amount.longValueExact() : scaled));
      } catch (ArithmeticException _) {
        return RowDelta.NONE;
      }
    }
    if (!entries.isEmpty() && !blindValues.isEmpty()) {
      blindValues.forEach(
          (column, value) ->
              entries.add(
                  new RowDelta.Entry(column, true, value.evaluate(keyRow, programArguments))));
      entries.sort(Comparator.comparingInt(RowDelta.Entry::columnIndex));
    }
    return new RowDelta(entries);
  }

  /** Returns whether {@code check}, which held for the old row, may fail for the new one. */
  private static boolean isAffected(Expression check, Set<Integer> assignedColumns) {
    return Expressions.getVolatility(check) != Volatility.IMMUTABLE
        || Expressions.getReferencedColumns(check).stream().anyMatch(assignedColumns::contains);
  }

  /** Moves each largest row-independent subexpression to {@code arguments}. */
  static Expression extractArguments(Expression expression, List<Expression> arguments) {
    if (expression instanceof Expression.Constant) {
      return expression;
    }
    if (Expressions.isRowIndependent(expression)) {
      arguments.add(expression);
      return new Expression.Parameter(arguments.size() - 1, expression.type());
    }
    return Expressions.mapChildren(expression, child -> extractArguments(child, arguments));
  }

  static boolean isCheap(Expression expression) {
    return switch (expression) {
      case Expression.Parameter _ -> true;
      case Expression.DomainCheck _ -> false;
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
