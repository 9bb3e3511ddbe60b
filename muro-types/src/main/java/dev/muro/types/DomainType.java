package dev.muro.types;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A domain. Its values are those of {@code baseType}. Every {@link SqlType} of the domain has the
 * whole definition, so a check needs no catalog.
 *
 * @param checks in order of their names, over a row with the value as its only column
 * @param defaultValue has {@code baseType}
 */
public record DomainType(
    String name,
    SqlType baseType,
    boolean notNull,
    List<Check> checks,
    @Nullable Expression defaultValue) {
  /** A condition that must not be false. With {@code isNotValid}, older values may violate it. */
  public record Check(String name, Expression condition, boolean isNotValid) {}

  public SqlType toSqlType() {
    return baseType.withDomain(this);
  }

  public DomainType withConstraints(boolean isNotNull, List<Check> newChecks) {
    return new DomainType(
        name,
        baseType,
        isNotNull,
        newChecks.stream().sorted(Comparator.comparing(Check::name)).toList(),
        defaultValue);
  }

  public DomainType withDefault(@Nullable Expression value) {
    return new DomainType(name, baseType, notNull, checks, value);
  }

  /** Applies {@code mapper} to the base type and to the types in the checks and the default. */
  public DomainType mapTypes(UnaryOperator<SqlType> mapper) {
    DomainType result =
        new DomainType(
            name,
            mapper.apply(baseType),
            notNull,
            checks.stream()
                .map(
                    check ->
                        new Check(
                            check.name(),
                            Expressions.mapTypes(check.condition(), mapper),
                            check.isNotValid()))
                .toList(),
            defaultValue == null ? null : Expressions.mapTypes(defaultValue, mapper));
    // The uses of an unchanged domain keep sharing it.
    return result.equals(this) ? this : result;
  }

  /** Returns the types that {@link #mapTypes} visits. */
  public List<SqlType> listUsedTypes() {
    List<SqlType> types = new ArrayList<>();
    var _ =
        mapTypes(
            type -> {
              types.add(type);
              return type;
            });
    return types;
  }
}
