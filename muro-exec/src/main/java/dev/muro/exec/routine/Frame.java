package dev.muro.exec.routine;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.Rows;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.format.TextFormat;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The variables of one call. The value of a record is a {@link SqlArray}. */
final class Frame {
  private final CompiledRoutine routine;
  private final RoutineHost host;
  private final @Nullable Object[] values;

  /** The fields that each variable of type {@code record} got from its last assignment. */
  private final Map<Integer, List<ResultColumn>> assignedFields = new HashMap<>();

  private long heapBytes;

  Frame(CompiledRoutine routine, @Nullable Object[] arguments, RoutineHost host) {
    this.routine = routine;
    this.host = host;
    this.values = new Object[routine.slotTypes.size()];
    for (int index = 0; index < arguments.length; index++) {
      setValue(routine.inputSlots.get(index), arguments[index]);
    }
    values[routine.body.foundSlot()] = false;
  }

  /** Returns a copy of the values, as the parameters of a statement. */
  @Nullable Object[] copyValues() {
    return values.clone();
  }

  Catalog getCatalog() {
    return host.getCatalog();
  }

  SearchPath getSearchPath() {
    return host.getSearchPath();
  }

  @Nullable Object getValue(int slot) {
    return values[slot];
  }

  /** Stores {@code value}, which has the variable's type. */
  void setValue(int slot, @Nullable Object value) {
    RoutineBody.Variable variable = routine.body.variables().get(slot);
    if (value == null && variable.notNull()) {
      throw new MuroException(
          SqlState.NULL_VALUE_NOT_ALLOWED,
          "null value cannot be assigned to variable \""
              + variable.name()
              + "\" declared NOT NULL");
    }
    if (routine.slotTypes.get(slot).kind().isLarge()) {
      changeHeapBytes(Values.estimateHeapBytes(value) - Values.estimateHeapBytes(values[slot]));
    }
    values[slot] = value;
  }

  /** Charges {@code byteCount} to the calling statement until {@link #releaseMemory}. */
  void changeHeapBytes(long byteCount) {
    heapBytes += byteCount;
    if (byteCount > 0) {
      host.getMemory().allocate(byteCount);
    } else {
      host.getMemory().free(-byteCount);
    }
  }

  void releaseMemory() {
    changeHeapBytes(-heapBytes);
  }

  List<ResultColumn> getFields(int slot) {
    List<ResultColumn> fields =
        routine.rowTypes.containsKey(slot) ? routine.rowTypes.get(slot) : assignedFields.get(slot);
    if (fields == null) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "record \"" + getName(slot) + "\" is not assigned yet");
    }
    return fields;
  }

  int getFieldIndex(int slot, String field) {
    int index = getFields(slot).stream().map(ResultColumn::name).toList().indexOf(field);
    if (index < 0) {
      throw new MuroException(
          SqlState.UNDEFINED_COLUMN,
          "record \"%s\" has no field \"%s\"".formatted(getName(slot), field));
    }
    return index;
  }

  /** Returns a copy of the fields of a record. */
  @Nullable Object[] getRow(int slot) {
    return values[slot] instanceof SqlArray row
        ? row.getElements().toArray()
        : new Object[getFields(slot).size()];
  }

  void assignValue(RoutineBody.Target target, @Nullable Object value, SqlType type) {
    int slot = target.slot();
    if (target.field() == null && routine.isRecord(slot) && type.kind() == TypeKind.COMPOSITE) {
      assignedFields.put(slot, ResultColumn.listFields(type));
      setValue(
          slot, convertValue(value, type, ResultColumn.toRowType("", getFields(slot)).toSqlType()));
      return;
    }
    if (target.field() == null) {
      setValue(slot, convertValue(value, type, routine.slotTypes.get(slot)));
      return;
    }
    int index = getFieldIndex(slot, target.field());
    @Nullable Object[] row = getRow(slot);
    row[index] = convertValue(value, type, getFields(slot).get(index).type());
    setValue(slot, SqlArray.of(Arrays.asList(row)));
  }

  /** PostgreSQL gives a literal the type of its target when it parses an assignment. */
  void assignLiteral(RoutineBody.Target target, Object text, EvaluationContext context) {
    int slot = target.slot();
    SqlType type =
        target.field() == null
            ? routine.slotTypes.get(slot)
            : getFields(slot).get(getFieldIndex(slot, target.field())).type();
    if (type.kind() == TypeKind.RECORD || type.rowType() != null) {
      assignValue(target, text, SqlType.TEXT);
      return;
    }
    SqlType baseType = type.toBaseType();
    assignValue(
        target,
        Casts.castValue(text, TypeKind.UNKNOWN, baseType, false, context.getContextOfLiterals()),
        baseType);
  }

  /**
   * Assigns {@code row} to one record or to several variables. Targets beyond its end get NULL,
   * which their domains check.
   */
  void assignRow(
      List<RoutineBody.Target> targets, @Nullable Object[] row, List<ResultColumn> columns) {
    int slot = targets.getFirst().slot();
    if (targets.size() > 1 || targets.getFirst().field() != null || !routine.isRecord(slot)) {
      for (int index = 0; index < targets.size(); index++) {
        boolean isPresent = index < Math.min(row.length, columns.size());
        assignValue(
            targets.get(index),
            isPresent ? row[index] : null,
            isPresent ? columns.get(index).type() : SqlType.TEXT);
      }
      return;
    }
    assignedFields.put(slot, columns);
    setValue(
        slot,
        SqlArray.of(
            Arrays.asList(
                convertRow(
                    row, columns, getFields(slot).stream().map(ResultColumn::type).toList()))));
  }

  @Nullable Object[] convertRow(
      @Nullable Object[] row, List<ResultColumn> columns, List<SqlType> types) {
    @Nullable Object[] converted = new Object[types.size()];
    for (int index = 0; index < converted.length; index++) {
      if (index >= columns.size()) {
        converted[index] = convertValue(null, SqlType.TEXT, types.get(index));
      } else if (index < row.length) {
        converted[index] = convertValue(row[index], columns.get(index).type(), types.get(index));
      }
    }
    return converted;
  }

  /**
   * Applies the assignment cast, or without one converts through the text format, as PL/pgSQL does.
   */
  @Nullable Object convertValue(@Nullable Object value, SqlType source, SqlType target) {
    Object converted = castValue(value, source, target);
    // The conversion of a row has checked the fields whose types differ.
    boolean isRow = source.kind() == TypeKind.COMPOSITE && target.kind() == TypeKind.COMPOSITE;
    if (target.containsDomain() && !source.equals(target) && !isRow) {
      new DomainChecker(target).checkValue(converted, host.createEvaluation(Rows.EMPTY));
    }
    return converted;
  }

  private @Nullable Object castValue(@Nullable Object value, SqlType source, SqlType target) {
    if (value == null || source.equals(target)) {
      return value;
    }
    if (source.kind() == TypeKind.COMPOSITE && target.kind() == TypeKind.COMPOSITE) {
      return SqlArray.of(
          requireNonNull(target.rowType()).listFieldNames(),
          Arrays.asList(
              convertRow(
                  ((SqlArray) value).getElements().toArray(),
                  ResultColumn.listFields(source),
                  target.getFields().stream().map(RowType.Field::type).toList())));
    }
    if (target.kind() == TypeKind.RECORD
        || (target.kind() == TypeKind.COMPOSITE && !source.kind().isString())) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH, "cannot assign a value of type " + source + " to a record");
    }
    if (target.kind() == TypeKind.INTERVAL
        && target.hasModifiers()
        && source.kind().isCharacter()) {
      // Only a literal takes its default unit from the field restriction.
      return castValue(castValue(value, source, SqlType.INTERVAL), SqlType.INTERVAL, target);
    }
    EvaluationContext evaluation = host.createEvaluation(Rows.EMPTY);
    return Casts.canCast(source.kind(), target.kind(), CastContext.ASSIGNMENT)
            && !source.hasOtherEnumThan(target)
        ? Casts.castValue(value, source.kind(), target, false, evaluation)
        : TextFormat.parse(TextFormat.format(value, evaluation.getTimeZone()), target, evaluation);
  }

  private String getName(int slot) {
    return routine.body.variables().get(slot).name();
  }
}
