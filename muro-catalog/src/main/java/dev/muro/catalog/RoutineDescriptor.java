package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.Identifiers;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.Volatility;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A function or procedure. A node parses {@code body} again for each catalog version.
 *
 * @param resultColumns one unnamed column for a scalar or void result
 * @param strict whether a NULL argument gives NULL without a call
 * @param resultTableName the table or composite type of the result; see {@link RowTypes}
 * @param searchPath the value of its SET clause
 * @param truncatesByBytes false if a release up to 0.3.0 has stored {@code body}; see {@link
 *     LongNames}
 * @param boundBody for a RETURN body, the names that {@code body} was bound to at its creation, as
 *     a view that is named by the signature. {@link Views} maintains it
 * @param expandsValuesStars as {@link ViewDescriptor#expandsValuesStars}
 */
public record RoutineDescriptor(
    String name,
    boolean isProcedure,
    Language language,
    List<Parameter> parameters,
    List<Column> resultColumns,
    boolean returnsSet,
    Volatility volatility,
    boolean strict,
    String body,
    @AddedField @Nullable String resultTableName,
    @AddedField @Nullable String searchPath,
    @AddedField boolean isSecurityDefiner,
    @AddedField boolean truncatesByBytes,
    @AddedField @Nullable ViewDescriptor boundBody,
    @AddedField boolean expandsValuesStars)
    implements SchemaObject {
  /** The result of a routine that returns nothing. */
  public static final List<Column> VOID_RESULT = List.of(new Column("", SqlType.of(TypeKind.VOID)));

  /** Starts the key of an anonymous block. No signature starts with it. */
  private static final String BLOCK_PREFIX = "(";

  /** The language of a body. */
  public enum Language {
    SQL,
    PLPGSQL
  }

  /** A parameter, whose {@code name} may be empty. */
  public record Parameter(
      String name,
      SqlType type,
      boolean isInput,
      boolean isOutput,
      @Nullable Expression defaultValue,
      @AddedField boolean isVariadic) {}

  /** A column of a result. */
  public record Column(String name, SqlType type) {}

  /** Returns the routine of a DO statement. */
  public static RoutineDescriptor ofBlock(String body) {
    return new RoutineDescriptor(
        "",
        true,
        Language.PLPGSQL,
        List.of(),
        VOID_RESULT,
        false,
        Volatility.VOLATILE,
        false,
        body,
        null,
        null,
        false,
        true,
        null,
        false);
  }

  /**
   * Returns the routine that {@code key}, a result of {@link #getKey}, denotes in {@code catalog}.
   */
  public static RoutineDescriptor resolveKey(Catalog catalog, String key) {
    if (TriggerFunctions.isTriggerKey(key)) {
      return TriggerFunctions.resolveKey(catalog, key);
    }
    return key.startsWith(BLOCK_PREFIX)
        ? ofBlock(key.substring(BLOCK_PREFIX.length()))
        : catalog
            .findRoutine(key)
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.UNDEFINED_FUNCTION, "function " + key + " does not exist"));
  }

  public static String formatSignature(String name, List<Parameter> parameters) {
    return parameters.stream()
        .filter(Parameter::isInput)
        .map(parameter -> parameter.type().toString())
        .collect(Collectors.joining(",", Identifiers.quoteIfNeeded(name) + "(", ")"));
  }

  /** Returns the name with the input types, which is unique in a catalog. */
  public String getSignature() {
    return formatSignature(name, parameters);
  }

  /** Returns the text by which a plan refers to this routine. */
  public String getKey() {
    return name.isEmpty() ? BLOCK_PREFIX + body : getSignature();
  }

  /** Returns the parameters that a call passes. Those of a procedure include its outputs. */
  public List<Parameter> listCallParameters() {
    return parameters.stream().filter(parameter -> isProcedure || parameter.isInput()).toList();
  }

  public boolean hasOutputParameters() {
    return parameters.stream().anyMatch(Parameter::isOutput);
  }

  /** Returns whether {@link #resultColumns} are the fields of one row value. */
  public boolean returnsFields() {
    return resultColumns.size() != 1 || resultTableName != null;
  }

  /** Returns the type of the result, or of each row of a set. */
  public SqlType getResultType() {
    return returnsFields()
        ? new RowType(
                Objects.requireNonNullElse(resultTableName, ""),
                resultColumns.stream()
                    .map(column -> new RowType.Field(column.name(), column.type()))
                    .toList())
            .toSqlType()
        : resultColumns.getFirst().type();
  }

  public boolean returnsTrigger() {
    return resultColumns.equals(TriggerFunctions.RESULT);
  }

  public boolean returnsVoid() {
    return resultColumns.equals(VOID_RESULT);
  }

  /** Returns this routine with the text and the names of {@code definition}. */
  public RoutineDescriptor withBoundBody(ViewDescriptor definition) {
    return withBody(definition.sql(), definition, expandsValuesStars);
  }

  /** Returns this routine with {@code newBody}, which names the same objects. */
  public RoutineDescriptor withBody(String newBody, boolean expandsStars) {
    return withBody(
        newBody, boundBody == null ? null : boundBody.withText(newBody, false), expandsStars);
  }

  private RoutineDescriptor withBody(
      String newBody, @Nullable ViewDescriptor definition, boolean expandsStars) {
    return new RoutineDescriptor(
        name,
        isProcedure,
        language,
        parameters,
        resultColumns,
        returnsSet,
        volatility,
        strict,
        newBody,
        resultTableName,
        searchPath,
        isSecurityDefiner,
        truncatesByBytes,
        definition,
        expandsStars);
  }

  /** Returns whether a node of a parameter's default meets {@code condition}. */
  boolean containsDefaultNode(Predicate<Expression> condition) {
    return parameters.stream()
        .map(Parameter::defaultValue)
        .anyMatch(value -> value != null && Expressions.containsNode(value, condition));
  }

  RoutineDescriptor mapDefaults(UnaryOperator<Expression> mapper) {
    return withInterface(
        parameters.stream()
            .map(
                old ->
                    old.defaultValue() == null
                        ? old
                        : new Parameter(
                            old.name(),
                            old.type(),
                            old.isInput(),
                            old.isOutput(),
                            mapper.apply(old.defaultValue()),
                            old.isVariadic()))
            .toList(),
        resultColumns,
        strict);
  }

  RoutineDescriptor mapTypes(UnaryOperator<SqlType> mapper) {
    return withInterface(
        parameters.stream()
            .map(
                old ->
                    new Parameter(
                        old.name(),
                        mapper.apply(old.type()),
                        old.isInput(),
                        old.isOutput(),
                        old.defaultValue() == null
                            ? null
                            : Expressions.mapTypes(old.defaultValue(), mapper),
                        old.isVariadic()))
            .toList(),
        resultColumns.stream()
            .map(old -> new Column(old.name(), mapper.apply(old.type())))
            .toList(),
        strict);
  }

  RoutineDescriptor withInterface(
      List<Parameter> newParameters, List<Column> newResultColumns, boolean isStrict) {
    return new RoutineDescriptor(
        name,
        isProcedure,
        language,
        newParameters,
        newResultColumns,
        returnsSet,
        volatility,
        isStrict,
        body,
        resultTableName,
        searchPath,
        isSecurityDefiner,
        truncatesByBytes,
        boundBody,
        expandsValuesStars);
  }

  RoutineDescriptor withResultTable(TableDescriptor table) {
    return new RoutineDescriptor(
        name,
        isProcedure,
        language,
        parameters,
        RowTypes.listFields(table),
        returnsSet,
        volatility,
        strict,
        body,
        table.name(),
        searchPath,
        isSecurityDefiner,
        truncatesByBytes,
        boundBody,
        expandsValuesStars);
  }

  /** Returns whether {@code queryTypes} stand for the fields of its one composite output. */
  public boolean expandsResult(List<SqlType> queryTypes) {
    return !returnsFields()
        && getResultType().kind() == TypeKind.COMPOSITE
        && (queryTypes.size() != 1
            || (queryTypes.getFirst().rowType() == null
                && getResultType().getFields().size() == 1));
  }

  /** Returns the types of the result, or fails if {@code queryTypes} cannot be assigned to them. */
  public List<SqlType> matchResultTypes(List<SqlType> queryTypes) {
    List<SqlType> types =
        expandsResult(queryTypes)
            ? getResultType().getFields().stream().map(RowType.Field::type).toList()
            : resultColumns.stream().map(Column::type).toList();
    if (queryTypes.size() != types.size()
        || !IntStream.range(0, types.size())
            .allMatch(
                index ->
                    queryTypes.get(index).equals(SqlType.TEXT)
                        || Casts.canCast(
                            queryTypes.get(index).kind(),
                            types.get(index).kind(),
                            CastContext.ASSIGNMENT))) {
      throw new MuroException(
          language == Language.SQL
              ? SqlState.INVALID_FUNCTION_DEFINITION
              : SqlState.DATATYPE_MISMATCH,
          "function %s must return %s, not %s".formatted(name, types, queryTypes));
    }
    return types;
  }
}
