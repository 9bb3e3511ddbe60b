package dev.muro.sql.ast;

import dev.muro.types.LockWaitPolicy;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query expression with its WITH, ORDER BY, LIMIT, OFFSET and locking clauses. */
public record Query(
    List<CommonTable> with,
    Body body,
    List<OrderItem> orderBy,
    @Nullable Expr limit,
    @Nullable Expr offset,
    @Nullable Locking locking) {

  /** Returns a query that consists of {@code body} alone. */
  public static Query of(Body body) {
    return new Query(List.of(), body, List.of(), null, null, null);
  }

  /**
   * One item of a WITH clause; it may refer to itself if the clause is {@code recursive}.
   *
   * @param statement a SELECT, INSERT, UPDATE or DELETE
   */
  public record CommonTable(
      String name,
      List<String> columns,
      Statement statement,
      boolean recursive,
      boolean materialized) {}

  /** One key of ORDER BY, with the default position of nulls filled in. */
  public record OrderItem(Expr expression, boolean descending, boolean nullsFirst) {}

  /**
   * FOR UPDATE or FOR SHARE.
   *
   * @param locksKey whether it is FOR UPDATE, as opposed to FOR NO KEY UPDATE
   * @param sharesKey whether it is FOR KEY SHARE
   * @param tables the names after OF; empty means every table in FROM
   * @param inherited the clause of an enclosing query, which applies to every table in FROM
   */
  public record Locking(
      boolean exclusive,
      boolean locksKey,
      boolean sharesKey,
      List<String> tables,
      LockWaitPolicy waitPolicy,
      @Nullable Locking inherited) {
    /** Returns the strongest mode and policy of the clauses for {@code alias}, or null. */
    public @Nullable Locking resolveFor(String alias) {
      if (!tables.isEmpty() && !tables.contains(alias)) {
        return inherited;
      }
      if (inherited == null) {
        return new Locking(exclusive, locksKey, sharesKey, List.of(), waitPolicy, null);
      }
      boolean inheritsPolicy =
          waitPolicy == LockWaitPolicy.WAIT || inherited.waitPolicy == LockWaitPolicy.NOWAIT;
      return new Locking(
          exclusive || inherited.exclusive,
          locksKey || inherited.locksKey,
          sharesKey && inherited.sharesKey,
          List.of(),
          inheritsPolicy ? inherited.waitPolicy : waitPolicy,
          null);
    }

    /** Returns this clause below {@code outer}, a result of {@link #resolveFor}. */
    public Locking withInherited(Locking outer) {
      return new Locking(exclusive, locksKey, sharesKey, tables, waitPolicy, outer);
    }

    /** Returns this clause with a wait in place of SKIP LOCKED. */
    public Locking withoutSkipping() {
      return waitPolicy == LockWaitPolicy.SKIP_LOCKED
          ? new Locking(exclusive, locksKey, sharesKey, tables, LockWaitPolicy.WAIT, inherited)
          : this;
    }
  }

  /** The part of a query that produces rows. */
  public sealed interface Body {}

  /**
   * A SELECT block.
   *
   * @param distinct true for DISTINCT without ON
   * @param groupingSets the keys of each set; a plain GROUP BY has one set
   */
  public record SelectBlock(
      boolean distinct,
      List<Expr> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Expr where,
      List<List<Expr>> groupingSets,
      boolean hasDistinctSets,
      @Nullable Expr having,
      Map<String, WindowSpecification> windows)
      implements Body {}

  /** VALUES. */
  public record Values(List<List<Expr>> rows) implements Body {}

  /** UNION, INTERSECT or EXCEPT. */
  public record SetOperation(SetOperator operator, boolean all, Query left, Query right)
      implements Body {}

  /** A parenthesized query that has clauses of its own. */
  public record Nested(Query query) implements Body {}

  /** The operators that combine two queries. */
  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }
}
