package dev.muro.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A WHEN clause of MERGE. {@code action} is null for DO NOTHING. */
public record MergeClause(boolean isMatched, @Nullable Expr condition, @Nullable Action action) {
  /** What a clause does with its row. */
  public sealed interface Action {}

  /** INSERT. {@code values} is empty for DEFAULT VALUES. */
  public record Insert(List<String> columns, boolean overridesSystemValue, List<Expr> values)
      implements Action {}

  /** UPDATE. */
  public record Update(List<Statement.Assignment> assignments) implements Action {}

  /** DELETE. */
  public record Delete() implements Action {}
}
