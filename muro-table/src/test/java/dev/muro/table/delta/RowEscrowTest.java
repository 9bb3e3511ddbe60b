package dev.muro.table.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.table.MemoryTransaction;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.Escrow;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowEscrowTest {
  private static final int COUNT = 1;
  private static final int MONEY = 2;
  private static final List<SqlType> TYPES =
      List.of(SqlType.INT8, SqlType.INT2, SqlType.ofNumeric(4, 2));
  private static final ExpressionBuilder BUILDER = new ExpressionBuilder((_, _) -> {});

  /** The CHECK is {@code count + money >= 0}. */
  private static final Catalog CATALOG =
      Catalog.EMPTY.createTable(
          new TableDefinition(
              "items",
              IntStream.range(0, 3)
                  .mapToObj(
                      index ->
                          new ColumnDescriptor("c" + index, TYPES.get(index), false, null, false))
                  .toList(),
              new TableDefinition.KeyDefinition("items_pkey", List.of(0)),
              List.of(),
              List.of(),
              List.of(
                  new CheckConstraint(
                      "items_check",
                      buildOperator(
                          ">=",
                          buildOperator("+", createColumn(COUNT), createColumn(MONEY)),
                          createNumber("0"))))),
          _ -> 0);

  private final RowTransformer transformer = new RowTransformer();
  private final Escrow escrow = transformer.createEscrow();

  /** A delta that may take effect after all those that committed before it was admitted. */
  private record Admitted(Bytes delta, int committedCount) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 32_700})
  void admittedDeltasSucceedInEveryPossibleOrder(long initialCount) {
    int overlapCount = 0;
    int declineCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Bytes initial = encodeRow(initialCount, "30.00");
      Bytes value = initial;
      List<Admitted> pending = new ArrayList<>();
      List<Admitted> committed = new ArrayList<>();
      for (int step = 0; step < 24 || !pending.isEmpty(); step++) {
        if (step < 24 && (pending.isEmpty() || random.nextInt(3) > 0)) {
          Bytes delta = drawDelta(random, initialCount);
          boolean admitted = escrow.admitsDelta(value, delta);
          if (pending.isEmpty()) {
            assertThat(admitted).isEqualTo(transformer.transformValue(value, delta) != null);
          }
          if (escrow.declinesDelta(value, delta)) {
            Bytes outcome = value;
            for (Admitted other : pending) {
              outcome =
                  random.nextBoolean() ? transformer.applyDelta(outcome, other.delta()) : outcome;
            }
            assertThat(transformer.transformValue(outcome, delta)).as("seed %d", seed).isNull();
            declineCount += pending.isEmpty() ? 0 : 1;
          }
          if (admitted) {
            overlapCount += pending.isEmpty() ? 0 : 1;
            escrow.addDelta(delta);
            pending.add(new Admitted(delta, committed.size()));
          }
          continue;
        }
        Admitted resolved = pending.remove(random.nextInt(pending.size()));
        escrow.removeDelta(resolved.delta());
        if (random.nextInt(4) > 0) {
          committed.add(resolved);
          value = transformer.applyDelta(value, transformer.stripConditions(resolved.delta()));
        }
      }
      for (int order = 0; order < 20; order++) {
        assertThat(executeSerially(initial, committed, random))
            .as("seed %d", seed)
            .isEqualTo(value);
      }
    }
    assertThat(overlapCount).isGreaterThan(1000);
    assertThat(declineCount).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 32_700})
  void deltaThatHoldsAfterAnySubsetAppliesToEachSubset(long initialCount) {
    int holdCount = 0;
    Bytes stored = encodeRow(initialCount, "30.00");
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      Bytes pending = drawDelta(random, initialCount);
      List<Bytes> effects =
          Stream.of(pending, drawDelta(random, initialCount), drawDelta(random, initialCount))
              .map(transformer::stripConditions)
              .toList();
      Bytes delta = drawDelta(random, initialCount);
      escrow.addDelta(pending);
      boolean holds = escrow.holdsAfterAnySubset(stored, effects.subList(1, 3), delta);
      escrow.removeDelta(pending);
      holdCount += holds ? 1 : 0;
      for (int subset = 0; holds && subset < 1 << effects.size(); subset++) {
        Bytes value = stored;
        for (int index = 0; index < effects.size(); index++) {
          value =
              (subset >> index & 1) == 0
                  ? value
                  : transformer.applyDelta(value, effects.get(index));
        }
        assertThat(transformer.transformValue(value, delta)).as("seed %d", seed).isNotNull();
      }
    }
    assertThat(holdCount).isBetween(200, 1800);
  }

  @Test
  void onlyExactAdditionsAreDeltas() {
    Expression money = createColumn(MONEY);
    assertThat(
            encodeDelta(
                Expression.Constant.TRUE, MONEY, buildOperator("+", createNumber("1.500"), money)))
        .isNotNull();
    for (Expression value :
        List.of(
            buildOperator("+", money, createNumber("0.005")),
            buildOperator("-", createNumber("1"), money),
            buildOperator("*", money, createNumber("2")),
            buildOperator("+", money, money),
            buildOperator("+", createColumn(COUNT), createNumber("1")))) {
      assertThat(encodeDelta(Expression.Constant.TRUE, MONEY, value)).isNull();
    }
    assertThat(
            encodeDelta(
                Expression.Constant.TRUE,
                COUNT,
                buildOperator("+", createColumn(COUNT), createNumber("0.5"))))
        .isNull();
  }

  @Test
  void nullAndOmittedColumnsStayNull() {
    Bytes delta =
        encodeDelta(
            Expression.Constant.TRUE,
            MONEY,
            buildOperator("+", createColumn(MONEY), createNumber("1")));
    escrow.addDelta(delta);
    for (Bytes row :
        List.of(RowCodec.encode(new Object[] {1L, 1L, null}), RowCodec.encode(new Object[] {1L}))) {
      assertThat(escrow.admitsDelta(row, delta)).isTrue();
      assertThat(transformer.applyDelta(row, delta)).isEqualTo(row);
      assertThat(RowCodec.decode(transformer.transformValue(row, delta))[MONEY]).isNull();
    }
  }

  @Test
  void assignmentOverlapsOnlyDeltasThatIgnoreItsColumn() {
    Expression increment = buildOperator("+", createColumn(COUNT), createNumber("1"));
    Bytes assigning =
        encodeDelta(Expression.Constant.TRUE, Map.of(COUNT, increment, MONEY, createNumber("2.5")));
    // Its CHECK reads the assigned column.
    Bytes checking = encodeDelta(Expression.Constant.TRUE, COUNT, increment);
    Bytes row = encodeRow(1, "30.00");
    for (Bytes pending : List.of(assigning, checking)) {
      escrow.addDelta(pending);
      assertThat(List.of(assigning, checking))
          .filteredOn(delta -> escrow.admitsDelta(row, delta))
          .containsExactly(pending);
      escrow.removeDelta(pending);
    }
    for (Bytes stored : List.of(row, RowCodec.encode(new Object[] {1L}))) {
      assertThat(transformer.applyDelta(stored, transformer.stripConditions(assigning)))
          .isEqualTo(transformer.transformValue(stored, assigning));
    }
    escrow.commitDelta(assigning, Bytes.EMPTY.successor());
    assertThat(transformer.applyDelta(row, escrow.commitDelta(assigning, Bytes.EMPTY)))
        .isEqualTo(encodeRow(2, "30.00"));
  }

  @Test
  void laterDeltaKeepsTheCheckOfAPendingAssignment() {
    Expression debit = buildOperator("-", createColumn(COUNT), createNumber("10"));
    Bytes strict =
        encodeDelta(Expression.Constant.TRUE, Map.of(COUNT, debit, MONEY, createNumber("-50.0")));
    Bytes lenient =
        encodeDelta(Expression.Constant.TRUE, Map.of(COUNT, debit, MONEY, createNumber("0.0")));
    Bytes row = encodeRow(60, "0.00");
    assertThat(escrow.admitsDelta(row, strict)).isTrue();
    escrow.addDelta(strict);
    assertThat(transformer.transformValue(transformer.applyDelta(row, lenient), strict)).isNull();
    assertThat(escrow.admitsDelta(row, lenient)).isFalse();
    assertThat(escrow.declinesDelta(row, lenient)).isFalse();
    assertThat(escrow.admitsDelta(encodeRow(90, "0.00"), lenient)).isTrue();
  }

  @Test
  void guardOverlapsOnlyDeltasOnOtherColumns() {
    Bytes row = encodeRow(1, "30.00");
    BitSet guardedColumns = new BitSet();
    guardedColumns.set(COUNT);
    Bytes payment =
        encodeDelta(
            Expression.Constant.TRUE,
            MONEY,
            buildOperator("+", createColumn(MONEY), createNumber("1")));
    Bytes count =
        encodeDelta(
            Expression.Constant.TRUE,
            COUNT,
            buildOperator("+", createColumn(COUNT), createNumber("1")));
    Bytes guarded = transformer.addGuard(payment, GuardedReader.encodeGuard(row, guardedColumns));
    for (Bytes pending : List.of(guarded, count)) {
      escrow.addDelta(pending);
      assertThat(List.of(payment, guarded, count))
          .filteredOn(delta -> escrow.admitsDelta(row, delta))
          .containsExactly(payment, pending);
      escrow.removeDelta(pending);
    }
    assertThat(transformer.transformValue(encodeRow(1, "5.00"), guarded))
        .isEqualTo(encodeRow(1, "6.00"));
    assertThat(transformer.transformValue(encodeRow(2, "30.00"), guarded)).isNull();
    assertThat(escrow.admitsDelta(encodeRow(2, "30.00"), guarded)).isFalse();
  }

  private Bytes executeSerially(Bytes initial, List<Admitted> committed, Random random) {
    BitSet executed = new BitSet();
    Bytes value = initial;
    while (value != null && executed.cardinality() < committed.size()) {
      int index = random.nextInt(committed.size());
      if (!executed.get(index)
          && executed.nextClearBit(0) >= committed.get(index).committedCount()) {
        executed.set(index);
        value = transformer.transformValue(value, committed.get(index).delta());
      }
    }
    return value;
  }

  private static Bytes drawDelta(Random random, long initialCount) {
    int column = random.nextBoolean() ? COUNT : MONEY;
    Expression count =
        buildOperator("-", createColumn(COUNT), createNumber(Long.toString(initialCount)));
    Expression bound = createNumber(Integer.toString(10 * random.nextInt(-2, 6)));
    Expression filter =
        switch (random.nextInt(12)) {
          case 0 -> buildOperator(">=", createColumn(MONEY), bound);
          case 1 -> buildOperator("<", buildOperator("-", count, createColumn(MONEY)), bound);
          case 2 -> buildOperator("<>", count, bound);
          case 3 -> buildOperator(">", buildOperator("*", count, count), bound);
          default -> Expression.Constant.TRUE;
        };
    Expression amount = createNumber(Integer.toString(10 * random.nextInt(4)));
    return encodeDelta(
        filter,
        column,
        buildOperator(random.nextBoolean() ? "+" : "-", createColumn(column), amount));
  }

  private static Bytes encodeDelta(Expression filter, int column, Expression value) {
    return encodeDelta(filter, Map.of(column, value));
  }

  private static Bytes encodeDelta(Expression filter, Map<Integer, Expression> values) {
    Map<Integer, Expression> assignments = new TreeMap<>(values);
    assignments.replaceAll(
        (column, value) -> BUILDER.coerceForAssignment(value, TYPES.get(column), "c"));
    MemoryTransaction transaction = new MemoryTransaction();
    TableDescriptor table = CATALOG.getTable("items");
    boolean isDelta =
        DeferredUpdate.compile(
                CATALOG,
                table,
                Map.of(0, Expression.Constant.of(1L, SqlType.INT8)),
                filter,
                assignments)
            .bufferUpdate(transaction, KeyHints.NONE, EvaluationContext.EMPTY);
    return isDelta
        ? transaction
            .listEntries(StorageKeys.createSpan(table.id(), StorageKeys.ALL_SUFFIXES))
            .getFirst()
            .value()
        : null;
  }

  private static Bytes encodeRow(long count, String money) {
    return RowCodec.encode(new Object[] {1L, count, new BigDecimal(money)});
  }

  private static Expression buildOperator(String symbol, Expression left, Expression right) {
    return BUILDER.buildOperator(symbol, List.of(left, right));
  }

  private static Expression createColumn(int index) {
    return new Expression.ColumnReference(index, TYPES.get(index));
  }

  private static Expression createNumber(String text) {
    return text.contains(".")
        ? Expression.Constant.of(new BigDecimal(text), SqlType.NUMERIC)
        : Expression.Constant.of(Long.valueOf(text), SqlType.INT4);
  }
}
