package dev.muro.types.expr;

import static dev.muro.types.expr.ComparisonTypes.findComparisonType;
import static dev.muro.types.expr.ComparisonTypes.findListType;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.Identifiers;
import dev.muro.types.NamedOid;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.Expression.Call;
import dev.muro.types.expr.Expression.Case;
import dev.muro.types.expr.Expression.Cast;
import dev.muro.types.expr.Expression.Coalesce;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expression.InList;
import dev.muro.types.expr.Expression.Not;
import dev.muro.types.expr.Expression.Parameter;
import dev.muro.types.format.TextFormat;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.FunctionDefinition;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds type-checked expressions by PostgreSQL's rules: it resolves overloads, inserts casts and
 * gives a type to literals and parameters of type unknown. Errors carry PostgreSQL's SQLSTATEs.
 */
public final class ExpressionBuilder {
  private static final Set<String> JSON_CONSTRUCTOR_NAMES =
      Set.of(
          "to_json",
          "to_jsonb",
          "json_build_array",
          "jsonb_build_array",
          "json_build_object",
          "jsonb_build_object");

  private final ParameterTypeListener listener;
  private final UnaryOperator<String> nameResolver;
  private final Function<Cast, Expression> timeLiteralResolver;
  private final BiFunction<Expression, SqlType, Expression> rowAdapter;

  /** Receives the type inferred for a parameter whose type was unknown. */
  @FunctionalInterface
  public interface ParameterTypeListener {
    /** Reports that the parameter with the zero-based {@code index} has {@code type}. */
    void onTypeInferred(int index, SqlType type);
  }

  /** Creates a builder whose time literals are read in the session of each execution. */
  public ExpressionBuilder(ParameterTypeListener listener) {
    this(listener, cast -> cast, (value, _) -> value, Identifiers::truncateName);
  }

  /**
   * Creates a builder that passes {@code timeLiteralResolver} the cast of each literal whose value
   * depends on the session or the transaction's time, and {@code rowAdapter} each value that is
   * about to get a row type.
   */
  public ExpressionBuilder(
      ParameterTypeListener listener,
      Function<Cast, Expression> timeLiteralResolver,
      BiFunction<Expression, SqlType, Expression> rowAdapter,
      UnaryOperator<String> nameResolver) {
    this.rowAdapter = rowAdapter;
    this.nameResolver = nameResolver;
    this.listener = listener;
    this.timeLiteralResolver = timeLiteralResolver;
  }

  /**
   * Builds a prefix (one operand) or infix (two operands) operator. LIKE is {@code ~~} and ILIKE is
   * {@code ~~*}; for ESCAPE, wrap the pattern in a call of {@code like_escape(pattern, escape)}.
   */
  public Expression buildOperator(String symbol, List<Expression> operands) {
    Optional<ComparisonOperator> comparison = ComparisonOperator.findBySymbol(symbol);
    if (comparison.isPresent() && operands.size() == 2) {
      return buildComparison(comparison.get(), operands.get(0), operands.get(1));
    }
    if (symbol.startsWith("!~")) {
      return new Not(buildOperator(symbol.substring(1), operands));
    }
    if (symbol.equals("||") && isTextConcatenation(operands)) {
      List<Expression> strings = operands.stream().map(this::castToText).toList();
      return buildCall(FunctionRegistry.resolveOperator(symbol, getKinds(strings)), strings);
    }
    return buildCall(FunctionRegistry.resolveOperator(symbol, getKinds(operands)), operands);
  }

  /** Builds a comparison. Integer types compare without casts, so indexes remain usable. */
  public Expression buildComparison(
      ComparisonOperator operator, Expression left, Expression right) {

    SqlType type = findComparisonType(operator, left.type(), right.type());
    return new Comparison(
        operator,
        coerceOperand(resolveNameLiteral(left, right), type),
        coerceOperand(resolveNameLiteral(right, left), type));
  }

  /**
   * Builds a call of the scalar function with the lower-case {@code name}. That includes coalesce,
   * nullif, greatest, least and the keywords such as current_date. The SQL-standard forms are
   * {@code extract(field, source)}, {@code position(string, substring)}, {@code substring(string,
   * start, length)}, {@code btrim(string, characters)} and {@code timezone(zone, source)}.
   */
  public Expression buildFunction(String name, List<Expression> arguments) {
    if (name.startsWith(PlanFunctions.PREFIX)) {
      throw FunctionRegistry.createUndefinedFunctionError(name, getKinds(arguments));
    }
    if (name.equals("coalesce") && !arguments.isEmpty()) {
      SqlType type = findCommonType("COALESCE", getTypes(arguments));
      return new Coalesce(coerceAll(arguments, type), type);
    }
    if (name.equals("nullif") && arguments.size() == 2) {
      Comparison isEqual =
          (Comparison)
              buildComparison(ComparisonOperator.EQUAL, arguments.get(0), arguments.get(1));
      // PostgreSQL compares these types with wider ones directly, so the result keeps its type.
      TypeKind kind = arguments.getFirst().type().kind();
      Expression first =
          (kind == TypeKind.FLOAT4 || kind == TypeKind.NAME || kind.isDateTime())
              ? arguments.getFirst()
              : isEqual.left();
      Expression value =
          cast(
              first,
              first.type().kind() == TypeKind.VARCHAR
                  ? SqlType.TEXT
                  : first.type().domain() == null ? first.type() : first.type().withoutModifiers());
      return new Case(
          List.of(isEqual), List.of(Constant.of(null, value.type())), value, value.type());
    }
    if ((name.equals("greatest") || name.equals("least")) && !arguments.isEmpty()) {
      SqlType type = findCommonType(name, getTypes(arguments));
      FunctionDefinition function = FunctionRegistry.resolveFunction(name, List.of(type.kind()));
      return new Call(function.getSignature(), coerceAll(arguments, type), type);
    }
    if (name.equals("pg_typeof") && arguments.size() == 1) {
      Expression argument = arguments.getFirst();
      Expression result =
          Constant.of(
              new NamedOid(
                  argument.type().getCatalogOid(),
                  argument.type().withoutWrittenModifiers().toString()),
              SqlType.of(TypeKind.REGTYPE));
      // The argument still yields its rows, effects and errors.
      return (argument instanceof Constant || argument instanceof Parameter)
          ? result
          : new Case(
              List.of(new Expression.IsNull(argument)), List.of(result), result, result.type());
    }
    List<Expression> converted =
        name.equals("concat") || name.equals("concat_ws")
            ? arguments.stream().map(this::formatAsText).toList()
            : arguments;
    if (JSON_CONSTRUCTOR_NAMES.contains(name)) {
      converted = arguments.stream().map(this::coerceForJson).toList();
    }
    return buildCall(FunctionRegistry.resolveFunction(name, getKinds(converted)), converted);
  }

  /** Converts an {@code oid}, which JSON has as a string, although its value is a number. */
  public Expression coerceForJson(Expression value) {
    SqlType type = value.type();
    if (type.kind().isArray() && type.getElementType().kind() == TypeKind.OID) {
      return cast(value, SqlType.TEXT.getArrayType());
    }
    return type.kind() == TypeKind.OID ? castToText(value) : value;
  }

  /** Builds a searched CASE. A missing {@code defaultResult} is NULL. */
  public Expression buildCase(
      List<Expression> conditions, List<Expression> results, @Nullable Expression defaultResult) {
    Expression otherwise =
        defaultResult == null ? Constant.of(null, SqlType.UNKNOWN) : defaultResult;
    SqlType type =
        findCommonType(
            "CASE", getTypes(Stream.concat(Stream.of(otherwise), results.stream()).toList()));
    return new Case(
        conditions.stream().map(condition -> coerceToBoolean(condition, "CASE/WHEN")).toList(),
        coerceAll(results, type),
        coerce(otherwise, type, CastContext.IMPLICIT),
        type);
  }

  /**
   * Builds {@code operand IN (elements)}. As in PostgreSQL, the elements that are {@code
   * isIndependent} of the current row first get a common type. The result is an OR of several lists
   * if the comparisons have several types.
   */
  public Expression buildInList(
      Expression operand, List<Expression> elements, Predicate<Expression> isIndependent) {

    boolean isUntyped = operand instanceof Parameter && operand.type().kind() == TypeKind.UNKNOWN;
    // Exact numbers compare alike in any common type, so they stay one list.
    boolean isExact =
        Stream.concat(Stream.of(operand), elements.stream())
            .map(value -> value.type().kind())
            .allMatch(kind -> kind.isNumber() && !kind.isFloat());
    Predicate<Expression> isUnified =
        element -> isUntyped || isExact || isIndependent.test(element);
    List<SqlType> unifiedTypes = getTypes(elements.stream().filter(isUnified).toList());
    SqlType commonType =
        unifiedTypes.size() > 1 ? findListType(operand.type(), unifiedTypes) : null;
    Map<Expression, List<Expression>> lists = new LinkedHashMap<>();
    Map<SqlType, List<Expression>> listsByType = new HashMap<>();
    Expression value = operand;
    for (Expression listed : elements) {
      Expression element = resolveNameLiteral(listed, operand);
      Expression converted =
          (commonType != null && isUnified.test(element))
              ? coerceOperand(element, commonType)
              : element;
      if (isUntyped && value.type().kind() == TypeKind.UNKNOWN) {
        value = cast(value, commonType != null ? commonType : resolveUnknown(converted).type());
      }
      SqlType type = findComparisonType(ComparisonOperator.EQUAL, value.type(), converted.type());
      Expression left = coerceOperand(value, type);
      listsByType
          .computeIfAbsent(type, _ -> lists.computeIfAbsent(left, _ -> new ArrayList<>()))
          .add(coerceOperand(converted, type));
    }
    List<Expression> tests = new ArrayList<>();
    lists.forEach((left, list) -> tests.add(new InList(left, List.copyOf(list))));
    return tests.size() == 1 ? tests.getFirst() : new Expression.Or(List.copyOf(tests));
  }

  /** Builds {@code ARRAY[elements]}. An enclosing cast supplies {@code elementType}. */
  public Expression buildArray(List<Expression> elements, @Nullable SqlType elementType) {
    if (elements.isEmpty() && elementType == null) {
      throw new MuroException(
          SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
    }
    SqlType type = elementType != null ? elementType : findCommonType("ARRAY", getTypes(elements));
    if (elements.stream().anyMatch(element -> element.type().kind().isArray())) {
      throw SqlArray.createMultidimensionalError();
    }
    return PlanFunctions.construct(
        elements.stream().map(element -> cast(element, type)).toList(), type.getArrayType());
  }

  /** Builds {@code operand operator ANY (array)}. */
  public Expression buildAnyComparison(
      ComparisonOperator operator, Expression operand, Expression array) {
    boolean isUnknown = array.type().kind() == TypeKind.UNKNOWN;
    if (!isUnknown && !array.type().kind().isArray()) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    SqlType elementType = isUnknown ? SqlType.UNKNOWN : array.type().getElementType();
    SqlType type = findComparisonType(operator, operand.type(), elementType);
    Expression value = coerceOperand(operand, type);
    Expression converted =
        elementType.kind().hasSameRepresentation(type.kind())
            ? array
            : coerce(array, type.getArrayType(), CastContext.IMPLICIT);
    List<Expression> elements = PlanFunctions.findElements(converted);
    return operator == ComparisonOperator.EQUAL && elements != null && !elements.isEmpty()
        ? new InList(value, elements)
        : PlanFunctions.compareWithAny(value, operator, converted);
  }

  /**
   * Builds a call of {@code function}.
   *
   * @param arguments empty for {@code count(*)}
   * @param filter the condition of a FILTER clause
   */
  public AggregateCall buildAggregate(
      AggregateFunction function,
      List<Expression> arguments,
      boolean distinct,
      @Nullable Expression filter) {
    List<Expression> typedArguments =
        arguments.stream()
            .map(argument -> distinct ? requireComparable(argument) : resolveUnknown(argument))
            .toList();
    return new AggregateCall(
        function,
        typedArguments.isEmpty() ? null : typedArguments.getFirst(),
        distinct,
        filter == null ? null : coerceToBoolean(filter, "FILTER"),
        function.resolveResultType(getTypes(typedArguments)));
  }

  /** Builds {@code CAST(expression AS type)}. */
  public Expression cast(Expression expression, SqlType type) {
    return coerce(expression, type, CastContext.EXPLICIT);
  }

  /** Converts a value that is stored in the column {@code columnName} of {@code type}. */
  public Expression coerceForAssignment(Expression expression, SqlType type, String columnName) {
    if (!Casts.canCast(expression.type().kind(), type.kind(), CastContext.ASSIGNMENT)
        || type.hasOtherEnumThan(expression.type())) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(
                  columnName, type.withoutModifiers(), expression.type().withoutModifiers()));
    }
    // An outer join gives NULL the type of a domain that may reject it.
    return expression.type().equals(type)
            && type.domain() != null
            && !(expression instanceof Expression.DomainCheck)
        ? DomainChecker.addChecks(expression, type)
        : coerce(expression, type, CastContext.ASSIGNMENT);
  }

  /** Checks the condition of {@code clauseName}, such as WHERE or AND. */
  public Expression coerceToBoolean(Expression expression, String clauseName) {
    if (!Casts.canCast(expression.type().kind(), TypeKind.BOOLEAN, CastContext.IMPLICIT)) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type boolean, not type %s"
              .formatted(clauseName, expression.type().withoutModifiers()));
    }
    return coerce(expression, SqlType.BOOLEAN, CastContext.IMPLICIT);
  }

  /** Returns a key for sorting or grouping, or fails with 42883 if its type has no order. */
  public Expression requireComparable(Expression key) {
    if (!key.type().streamNestedTypes().allMatch(type -> type.kind().isComparable())) {
      throw new MuroException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify an ordering operator for type " + key.type());
    }
    return resolveUnknown(key);
  }

  /** Gives type text to an expression of type unknown, as a select list does. */
  public Expression resolveUnknown(Expression expression) {
    return expression.type().kind() == TypeKind.UNKNOWN ? castToText(expression) : expression;
  }

  /** Converts {@code value} to {@code type}, or fails with 42846 if no such cast exists. */
  public Expression coerce(Expression value, SqlType type, CastContext context) {
    Expression expression = type.rowType() == null ? value : rowAdapter.apply(value, type);
    SqlType source = expression.type();
    if (source.equals(type)) {
      return expression;
    }
    if (!Casts.canCast(source.kind(), type.kind(), context) || type.hasOtherEnumThan(source)) {
      throw new MuroException(
          SqlState.CANNOT_COERCE,
          "cannot cast type " + source.withoutModifiers() + " to " + type.withoutModifiers());
    }
    if (source.rowType() != null && type.rowType() != null) {
      return Composites.convertFields(this, expression, type, context);
    }
    if (type.containsDomain()) {
      return new Expression.DomainCheck(
          convertValue(expression, type.toBaseType(), context),
          type,
          context == CastContext.EXPLICIT);
    }
    return convertValue(expression, type, context);
  }

  /** Applies a permitted cast, without the checks of domains. */
  private Expression convertValue(Expression expression, SqlType type, CastContext context) {
    SqlType source = expression.type();
    if (source.equals(type)) {
      return expression;
    }
    if (source.kind() == TypeKind.UNKNOWN && expression instanceof Parameter parameter) {
      listener.onTypeInferred(parameter.index(), type.withoutModifiers());
      return coerce(new Parameter(parameter.index(), type.withoutModifiers()), type, context);
    }
    if ((source.kind() == TypeKind.CHAR && type.kind() == TypeKind.BYTEA)
        || ((source.kind() == TypeKind.BOOLEAN || source.kind() == TypeKind.INET)
            && type.kind() == TypeKind.NAME)) {
      // These casts read the output format.
      return coerce(formatAsText(expression), type, context);
    }
    Cast cast = new Cast(expression, type, context == CastContext.EXPLICIT);
    if (!(expression instanceof Constant constant)) {
      return cast;
    }
    Object literal = constant.getValue();
    if (literal == null) {
      return Constant.of(null, type);
    }
    if (source.kind() == TypeKind.UNKNOWN && type.equals(SqlType.TEXT)) {
      // A large literal is not copied again.
      return new Constant(constant.encodedValue(), type);
    }
    if (source.kind() != TypeKind.UNKNOWN) {
      return Expressions.foldConstants(cast);
    }
    // A malformed literal is an error at bind time, even if no row ever evaluates it.
    Object value = Expressions.evaluateInAnyDateStyle(cast);
    boolean isImmutable = TextFormat.isContextIndependent(String.valueOf(literal), type);
    return isImmutable ? Constant.of(value, type) : timeLiteralResolver.apply(cast);
  }

  /** Returns the type of {@code constructName}, such as UNION or VALUES, over {@code types}. */
  public static SqlType findCommonType(String constructName, List<SqlType> types) {
    SqlType common = SqlType.UNKNOWN;
    for (SqlType type : types) {
      common = CommonRowTypes.findCommonType(common, type);
      if (Casts.keepsCommonType(common.kind(), type.kind())) {
        continue;
      }
      if (!Casts.canCast(common.kind(), type.kind(), CastContext.IMPLICIT)) {
        throw new MuroException(
            SqlState.DATATYPE_MISMATCH,
            "%s types %s and %s cannot be matched"
                .formatted(constructName, common.withoutModifiers(), type.withoutModifiers()));
      }
      common = type;
    }
    if (common.kind() == TypeKind.UNKNOWN) {
      return SqlType.TEXT;
    }
    return types.stream().allMatch(common::equals) ? common : common.withoutModifiers();
  }

  /** Builds a call of the overload {@code function}, which accepts {@code arguments}. */
  public Expression buildCall(FunctionDefinition function, List<Expression> arguments) {
    List<Expression> converted = new ArrayList<>(arguments.size());
    for (int index = 0; index < arguments.size(); index++) {
      TypeKind kind = function.getParameterKind(index);
      Expression argument = arguments.get(index);
      if (kind == TypeKind.ANY) {
        converted.add(resolveUnknown(argument));
      } else {
        SqlType type = resolvePolymorphism(kind, function, arguments);
        boolean keepsVector =
            argument.type().kind().isVector()
                && kind == TypeKind.ANY_ARRAY
                && argument.type().getElementType().equals(type.getElementType());
        converted.add(
            keepsVector
                ? argument
                : type.rowType() == null
                    ? coerceOperand(argument, type)
                    : coerce(argument, type, CastContext.IMPLICIT));
      }
    }
    return new Call(
        function.getSignature(),
        List.copyOf(converted),
        resolvePolymorphism(function.resultKind(), function, arguments));
  }

  /** Returns the type that {@code kind} stands for in a call of {@code function}. */
  private static SqlType resolvePolymorphism(
      TypeKind kind, FunctionDefinition function, List<Expression> arguments) {
    if (kind != TypeKind.ANY_ELEMENT && kind != TypeKind.ANY_ARRAY) {
      return SqlType.of(kind);
    }
    List<SqlType> elementTypes = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      SqlType type = arguments.get(index).type().withoutModifiers();
      if (function.getParameterKind(index).isPseudoType()) {
        elementTypes.add(type.kind().isArray() ? type.getElementType() : type);
      }
    }
    SqlType elementType = findCommonType(function.name(), elementTypes);
    return kind == TypeKind.ANY_ARRAY ? elementType.getArrayType() : elementType;
  }

  /** Omits a cast that would not change the value. */
  private Expression coerceOperand(Expression operand, SqlType type) {
    // Protocol version 8 cannot print the field restriction of an interval constant.
    return operand.type().kind().hasSameRepresentation(type.kind())
            && !(operand instanceof Constant && type.kind() == TypeKind.INTERVAL)
        ? operand
        : coerce(operand, type, CastContext.IMPLICIT);
  }

  private List<Expression> coerceAll(List<Expression> expressions, SqlType type) {
    return expressions.stream().map(each -> coerce(each, type, CastContext.IMPLICIT)).toList();
  }

  /** Truncates {@code literal} as an identifier if it is compared with a {@code name}. */
  private Expression resolveNameLiteral(Expression literal, Expression comparedValue) {
    return (comparedValue.type().kind() == TypeKind.NAME
            && literal.type().kind() == TypeKind.UNKNOWN
            && literal instanceof Constant constant
            && constant.getValue() instanceof String text)
        ? Constant.of(nameResolver.apply(text), SqlType.UNKNOWN)
        : literal;
  }

  private Expression castToText(Expression expression) {
    return expression.type().kind().isString() ? expression : cast(expression, SqlType.TEXT);
  }

  /**
   * Applies the type's output format, which differs from its cast to text only for boolean, char
   * and inet.
   */
  private Expression formatAsText(Expression expression) {
    if (expression.type().kind() == TypeKind.CHAR) {
      return buildFunction("bpcharout", List.of(expression));
    }
    if (expression.type().kind() == TypeKind.INET) {
      // The output omits the prefix length of a single host.
      return buildFunction(
          "regexp_replace",
          List.of(
              castToText(expression),
              Constant.of("^([0-9.]+)/32$|/128$", SqlType.TEXT),
              Constant.of("\\1", SqlType.TEXT)));
    }
    return expression.type().kind() == TypeKind.BOOLEAN
        ? buildFunction("left", List.of(castToText(expression), Constant.of(1L, SqlType.INT4)))
        : castToText(expression);
  }

  private static boolean isTextConcatenation(List<Expression> operands) {
    List<TypeKind> kinds = getKinds(operands);
    if (kinds.stream().anyMatch(TypeKind::isArray)) {
      return false;
    }
    return kinds.stream().anyMatch(TypeKind::isCharacter)
        || (kinds.contains(TypeKind.UNKNOWN)
            && !kinds.contains(TypeKind.BYTEA)
            && !kinds.contains(TypeKind.JSONB));
  }

  private static List<SqlType> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  private static List<TypeKind> getKinds(List<Expression> expressions) {
    return expressions.stream().map(expression -> expression.type().kind()).toList();
  }
}
