package dev.muro.types.expr;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the expressions on composite values. */
public final class Composites {
  private Composites() {}

  /** Returns the value of {@code type} whose fields are {@code values}, which have their types. */
  public static Expression construct(RowType type, List<? extends Expression> values) {
    return nameFields(PlanFunctions.construct(values, SqlType.RECORD), type);
  }

  /** Turns a {@link TypeKind#RECORD} with the fields of {@code type} into a composite value. */
  public static Expression nameFields(Expression record, RowType type) {
    return new Expression.Cast(record, type.toSqlType(), true);
  }

  /** Returns the arguments of {@link #construct}, or null if {@code value} has another form. */
  public static @Nullable List<Expression> findConstructorArguments(Expression value) {
    return value instanceof Expression.Cast(Expression.Call record, var _, var _)
            && record.type().equals(SqlType.RECORD)
        ? PlanFunctions.findElements(record)
        : null;
  }

  /** Returns an expression for each field of the composite {@code value}. */
  public static List<Expression> expandFields(Expression value) {
    List<Expression> arguments = findConstructorArguments(value);
    List<RowType.Field> fields = value.type().getFields();
    return arguments != null
        ? arguments
        : IntStream.range(0, fields.size())
            .mapToObj(index -> PlanFunctions.getField(value, index, fields.get(index).type()))
            .toList();
  }

  /**
   * Returns whether all fields of {@code row} are NULL, or with {@code acceptsAnyField} any, in a
   * form from which {@link #findNullTestedRow} recovers the row.
   */
  public static Expression buildStoredNullTest(Expression row, boolean acceptsAnyField) {
    List<RowType.Field> fields = row.type().getFields();
    List<Expression> tests =
        IntStream.range(0, fields.size())
            .<Expression>mapToObj(
                index ->
                    new Expression.IsNull(
                        PlanFunctions.getField(row, index, fields.get(index).type())))
            .toList();
    return acceptsAnyField ? new Expression.Or(tests) : new Expression.And(tests);
  }

  /** Returns the row if {@code node} is a result of {@link #buildStoredNullTest}, or else null. */
  public static @Nullable Expression findNullTestedRow(Expression node) {
    if ((node instanceof Expression.And || node instanceof Expression.Or)
        && Expressions.getChildren(node).stream().findFirst().orElse(node)
            instanceof Expression.IsNull(Expression.Call field)
        && field.getName().equals("$field")) {
      Expression row = field.arguments().getFirst();
      return row.type().kind() == TypeKind.COMPOSITE
              && node.equals(buildStoredNullTest(row, node instanceof Expression.Or))
          ? row
          : null;
    }
    return null;
  }

  /** Returns {@code value}, or NULL where {@code condition} holds. */
  public static Expression replaceWithNull(Expression value, Expression condition) {
    return new Expression.Case(
        List.of(condition),
        List.of(Expression.Constant.of(null, value.type())),
        value,
        value.type());
  }

  /** Returns whether the values of two types can be compared field by field, without casts. */
  static boolean haveSameRepresentation(SqlType left, SqlType right) {
    return left.kind().hasSameRepresentation(right.kind())
        && !left.hasOtherEnumThan(right)
        && (left.rowType() == null
            || (left.getFields().size() == right.getFields().size()
                && IntStream.range(0, left.getFields().size())
                    .allMatch(
                        index ->
                            haveSameRepresentation(
                                left.getFields().get(index).type(),
                                right.getFields().get(index).type()))));
  }

  /** Converts {@code value} to {@code type}, which both have a row type, or fails with 42846. */
  static Expression convertFields(
      ExpressionBuilder builder, Expression value, SqlType type, CastContext context) {
    RowType source = requireNonNull(value.type().rowType());
    RowType target = requireNonNull(type.rowType());
    boolean isRelated =
        source.isAnonymous() || target.isAnonymous() || source.name().equals(target.name());
    // The cast of a whole value reads it once, and keeps the names and the mixed types of its
    // fields.
    if (isRelated
        && (type.kind().isArray()
            || (target.isAnonymous()
                && (findConstructorArguments(value) == null
                    || !source.listFieldNames().equals(target.listFieldNames()))))
        && CommonRowTypes.isHeldBy(value.type(), type)) {
      return new Expression.Cast(value, type, context == CastContext.EXPLICIT);
    }
    if (!isRelated || type.kind().isArray() || source.fields().size() != target.fields().size()) {
      throw new MuroException(
          SqlState.CANNOT_COERCE, "cannot cast type " + value.type() + " to " + type);
    }
    List<Expression> converted = new ArrayList<>();
    for (Expression field : expandFields(value)) {
      // A constructor has given its untyped literals the type text.
      Expression original =
          field instanceof Expression.Constant constant && constant.type().equals(SqlType.TEXT)
              ? new Expression.Constant(constant.encodedValue(), SqlType.UNKNOWN)
              : field;
      boolean isTextParameter =
          field instanceof Expression.Parameter && field.type().equals(SqlType.TEXT);
      SqlType fieldType = target.fields().get(converted.size()).type();
      converted.add(
          fieldType.kind() == TypeKind.ANY
              ? field
              : builder.coerce(
                  isTextParameter ? builder.cast(field, fieldType.withoutModifiers()) : original,
                  fieldType,
                  context));
    }
    Expression result = construct(target, converted);
    if (findConstructorArguments(value) != null) {
      return result;
    }
    if (Expressions.isVolatile(value)) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a cast of a volatile record to " + type + " is not supported");
    }
    return replaceWithNull(result, new Expression.IsNull(value));
  }
}
