package dev.muro.types.expr;

import dev.muro.types.DomainType;
import dev.muro.types.DomainViolationException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Checks the values of one type against the domains in it, at any depth. Thread-safe. */
public final class DomainChecker {
  private final List<BiConsumer<@Nullable Object, EvaluationContext>> checks = new ArrayList<>(0);

  public DomainChecker(SqlType type) {
    DomainType domain = type.domain();
    if (domain != null && type.isDomain()) {
      addDomainChecks(domain);
    } else if (type.kind().isArray() && type.containsDomain()) {
      DomainChecker elements = new DomainChecker(type.getElementType());
      checks.add(
          (value, context) -> {
            if (value instanceof SqlArray array) {
              array.getElements().forEach(element -> elements.checkValue(element, context));
            }
          });
    } else if (type.containsDomain()) {
      List<DomainChecker> fields =
          type.getFields().stream().map(field -> new DomainChecker(field.type())).toList();
      checks.add(
          (value, context) -> {
            if (value instanceof SqlArray row) {
              for (int index = 0; index < fields.size(); index++) {
                fields.get(index).checkValue(row.get(index), context);
              }
            }
          });
    }
  }

  /**
   * Returns {@code value}, which has the base type of {@code type}, with the checks of {@code
   * type}.
   */
  public static Expression addChecks(Expression value, SqlType type) {
    return type.containsDomain() ? new Expression.DomainCheck(value, type, false) : value;
  }

  /** Returns {@code value} without the implicit check that is its root, if it has one. */
  public static Expression removeChecks(Expression value) {
    return value instanceof Expression.DomainCheck check && !check.explicit()
        ? check.operand()
        : value;
  }

  /** Returns whether a domain in {@code type} can reject a value. */
  public static boolean hasConstraints(SqlType type) {
    return type.streamDomains().anyMatch(domain -> domain.notNull() || !domain.checks().isEmpty());
  }

  /**
   * Throws a {@link DomainViolationException} if a domain rejects {@code value} or a part of it.
   */
  public void checkValue(@Nullable Object value, EvaluationContext context) {
    for (int index = 0; index < checks.size(); index++) {
      checks.get(index).accept(value, context);
    }
  }

  private void addDomainChecks(DomainType domain) {
    if (domain.notNull()) {
      checks.add(
          (value, _) -> {
            if (value == null) {
              throw new DomainViolationException(domain.name(), null);
            }
          });
    }
    checks.addAll(new DomainChecker(domain.baseType()).checks);
    for (DomainType.Check check : domain.checks()) {
      Evaluator condition = ExpressionCompiler.compile(check.condition());
      checks.add(
          (value, context) -> {
            if (condition.evaluate(new @Nullable Object[] {value}, context) instanceof Boolean isMet
                && !isMet) {
              throw new DomainViolationException(domain.name(), check.name());
            }
          });
    }
  }
}
