package dev.muro.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface FromItem {
  /** {@code AS name (columns)}. */
  record Alias(String name, List<String> columns) {}

  /**
   * The offsets of an item in its text.
   *
   * @param aliasStart where its alias begins, or would begin
   * @param isTableCommand whether it is the query {@code TABLE name}, which starts at that keyword
   */
  record Position(int start, int aliasStart, int end, boolean isTableCommand) {}

  /** A table, system view or common table expression. {@code isOnly} is the keyword ONLY. */
  record Table(
      QualifiedName name, @Nullable Alias alias, @Nullable Position position, boolean isOnly)
      implements FromItem {
    /** Creates a table that is not part of a query's text. */
    public Table(QualifiedName name, @Nullable Alias alias) {
      this(name, alias, null, false);
    }
  }

  /** A parenthesized query. */
  record Subquery(Query query, boolean lateral, @Nullable Alias alias) implements FromItem {}

  /** A function call that produces rows. */
  record Function(Expr.Call call, boolean withOrdinality, @Nullable Alias alias, Position position)
      implements FromItem {}

  /** A join. A cross join is an inner join without {@code on}, {@code using} or {@code natural}. */
  record Join(
      JoinKind kind,
      FromItem left,
      FromItem right,
      @Nullable Expr on,
      List<String> using,
      boolean natural)
      implements FromItem {}

  /** The join types of the SQL syntax. */
  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }
}
