package dev.muro.sql.binder.query;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.WindowSpecification;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateBuilder;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.window.WindowCall;
import dev.muro.types.window.WindowFrame;
import dev.muro.types.window.WindowFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Binds the window function calls of one SELECT block. */
public final class WindowBinder {
  private final BindContext context;
  private final ExpressionBuilder builder;
  private final Map<String, WindowSpecification> namedWindows = new HashMap<>();
  private final Map<DeferredValue.Window, ColumnReference> columns = new HashMap<>();

  /** Lets the calls over one window share a volatile sort key. */
  private final Map<Expression, Expression> rangeKeys = new HashMap<>();

  WindowBinder(BindContext context, Map<String, WindowSpecification> definitions) {
    this.context = context;
    this.builder = context.getBuilder();
    definitions.forEach((name, window) -> namedWindows.put(name, resolveBase(window)));
  }

  public static MuroException createMisplacedError(String clauseName) {
    return createError("window functions are not allowed in " + clauseName);
  }

  /** Binds {@code call} over {@code specification}; {@code operands} binds its expressions. */
  public Expression bindCall(
      Expr.Call call, WindowSpecification specification, ExpressionBinder operands) {
    if (call.distinct() || !call.orderBy().isEmpty()) {
      throw SqlErrors.createUnsupported("DISTINCT or ORDER BY in the call of a window function");
    }
    WindowSpecification window = resolveBase(specification);
    WindowSpecification.Frame clause = window.frame();
    // The bounds of a RANGE frame repeat the sort key.
    boolean repeatsKey =
        clause != null
            && clause.unit() == WindowFrame.Unit.RANGE
            && (clause.start().offset() != null || clause.end().offset() != null);
    WindowKeys keys =
        new WindowKeys(
                operands.bindAll(window.partitionBy()), operands.bindOrderItems(window.orderBy()))
            .mapValues(builder::requireComparable)
            .mapValues(
                key -> repeatsKey ? rangeKeys.computeIfAbsent(key, operands::computeOnce) : key);
    WindowFrame frame =
        clause == null
            ? WindowFrame.DEFAULT
            : new WindowFrame(
                clause.unit(),
                bindBound(clause.unit(), clause.start(), keys, operands),
                bindBound(clause.unit(), clause.end(), keys, operands));
    if (frame.unit() == WindowFrame.Unit.GROUPS && keys.orderBy().isEmpty()) {
      throw createError("GROUPS mode requires an ORDER BY clause");
    }
    if (AggregateBuilder.isAggregate(call.name())) {
      AggregateBuilder.Aggregate aggregate = operands.buildAggregate(call, operands);
      return aggregate
          .finisher()
          .apply(
              deferCall(
                  keys,
                  new WindowCall(
                      WindowFunction.AGGREGATE,
                      List.of(),
                      aggregate.call(),
                      frame,
                      aggregate.call().type())));
    }
    List<Expression> arguments = operands.bindAll(call.arguments());
    WindowFunction function = WindowFunction.findByName(call.name()).orElse(null);
    if (function == null) {
      var _ = builder.buildFunction(call.name(), arguments);
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "OVER specified, but "
              + call.name()
              + " is not a window function nor an aggregate function");
    }
    if (call.filter() != null) {
      throw SqlErrors.createUnsupported("FILTER for a window function that is not an aggregate");
    }
    return deferCall(keys, buildCall(function, arguments, frame));
  }

  private ColumnReference deferCall(WindowKeys keys, WindowCall call) {
    return columns.computeIfAbsent(
        new DeferredValue.Window(keys, call), window -> context.defer(window, call.type()));
  }

  private WindowCall buildCall(
      WindowFunction function, List<Expression> written, WindowFrame frame) {
    List<Expression> arguments = new ArrayList<>(written);
    boolean hasOffset = function == WindowFunction.LAG || function == WindowFunction.LEAD;
    if (hasOffset && arguments.size() == 1) {
      arguments.add(Constant.of(1L, SqlType.INT4));
    }
    if (hasOffset && arguments.size() == 2) {
      arguments.add(Constant.of(null, SqlType.UNKNOWN));
    }
    SqlType type =
        switch (function) {
          case ROW_NUMBER, RANK, DENSE_RANK -> SqlType.INT8;
          case PERCENT_RANK, CUME_DIST -> SqlType.FLOAT8;
          case NTILE -> SqlType.INT4;
          default ->
              ExpressionBuilder.findCommonType(
                      function.getName(),
                      IntStream.of(0, 2)
                          .filter(index -> index < arguments.size())
                          .mapToObj(index -> arguments.get(index).type())
                          .toList())
                  .withoutWrittenModifiers();
        };
    List<SqlType> parameters =
        switch (function) {
          case LAG, LEAD -> List.of(type, SqlType.INT4, type);
          case NTH_VALUE -> List.of(type, SqlType.INT4);
          case NTILE, FIRST_VALUE, LAST_VALUE -> List.of(type);
          default -> List.of();
        };
    if (parameters.size() != arguments.size()
        || !IntStream.range(0, arguments.size())
            .allMatch(
                index ->
                    Casts.canCast(
                        arguments.get(index).type().kind(),
                        parameters.get(index).kind(),
                        CastContext.IMPLICIT))) {
      throw FunctionRegistry.createUndefinedFunctionError(
          function.getName(), written.stream().map(argument -> argument.type().kind()).toList());
    }
    return new WindowCall(
        function,
        IntStream.range(0, arguments.size())
            .mapToObj(index -> builder.cast(arguments.get(index), parameters.get(index)))
            .toList(),
        null,
        frame,
        type);
  }

  private WindowFrame.Bound bindBound(
      WindowFrame.Unit unit,
      WindowSpecification.Bound bound,
      WindowKeys keys,
      ExpressionBinder operands) {
    if (bound.offset() == null) {
      return new WindowFrame.Bound(bound.kind(), List.of());
    }
    Expression offset = operands.bind(bound.offset());
    if (!context.collectInputColumns(List.of(offset)).isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE, "argument of " + unit + " must not contain variables");
    }
    if (unit != WindowFrame.Unit.RANGE) {
      return new WindowFrame.Bound(
          bound.kind(), List.of(builder.coerceForAssignment(offset, SqlType.INT8, unit.name())));
    }
    if (keys.orderBy().size() != 1) {
      throw createError(
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    QueryBlock.OrderKey key = keys.orderBy().getFirst();
    TypeKind kind = key.value().type().kind();
    // These types are wide enough that the value at the bound neither overflows nor wraps.
    SqlType keyType =
        switch (kind) {
          case INT2, INT4, INT8, NUMERIC -> SqlType.NUMERIC;
          case FLOAT4, FLOAT8 -> SqlType.FLOAT8;
          case DATE, TIMESTAMP -> SqlType.TIMESTAMP;
          case TIMESTAMPTZ -> SqlType.TIMESTAMPTZ;
          case TIME, INTERVAL -> SqlType.INTERVAL;
          default ->
              throw SqlErrors.createUnsupported(
                  "RANGE with an offset for column type " + kind.getSqlName());
        };
    SqlType offsetType = kind.isNumber() ? keyType : SqlType.INTERVAL;
    if (!Casts.canCast(
        offset.type().kind(),
        kind.isInteger() ? TypeKind.INT8 : offsetType.kind(),
        CastContext.IMPLICIT)) {
      throw SqlErrors.createUnsupported(
          "RANGE for column type " + kind.getSqlName() + " and offset type " + offset.type());
    }
    Expression value = builder.cast(key.value(), keyType);
    Expression distance = builder.cast(offset, offsetType);
    String symbol =
        (bound.kind() == WindowFrame.BoundKind.PRECEDING) == key.descending() ? "+" : "-";
    return new WindowFrame.Bound(
        bound.kind(),
        List.of(distance, value, builder.buildOperator(symbol, List.of(value, distance))));
  }

  private WindowSpecification resolveBase(WindowSpecification window) {
    if (window.baseName() == null) {
      return window;
    }
    WindowSpecification base = namedWindows.get(window.baseName());
    if (base == null) {
      throw new MuroException(
          SqlState.UNDEFINED_OBJECT, "window \"" + window.baseName() + "\" does not exist");
    }
    if (window.isReference()) {
      return base;
    }
    if (!window.partitionBy().isEmpty()
        || base.frame() != null
        || (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())) {
      throw createError(
          "cannot override a clause of window \"" + window.baseName() + "\" or copy its frame");
    }
    return new WindowSpecification(
        null,
        false,
        base.partitionBy(),
        Relation.concatenate(base.orderBy(), window.orderBy()),
        window.frame());
  }

  private static MuroException createError(String message) {
    return new MuroException(SqlState.WINDOWING_ERROR, message);
  }
}
