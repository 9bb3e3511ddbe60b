package dev.muro.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parsed body of a routine. One in SQL is expressed in the statements of PL/pgSQL.
 *
 * @param variables by slot. The first are the parameters, in the order of {@code $n}
 * @param foundSlot the slot of FOUND
 */
public record RoutineBody(List<Variable> variables, int foundSlot, List<Step> steps) {
  /** A parameter or a declared variable. */
  public record Variable(String name, VariableType type, boolean constant, boolean notNull) {}

  /** What a name means if both a variable and a column have it. */
  public enum NameConflict {
    ERROR,
    USE_VARIABLE,
    USE_COLUMN
  }

  /**
   * An embedded statement. An expression is a SELECT of it.
   *
   * @param index unique within the body
   * @param slots the visible variables, by name and by {@code label.name}
   * @param isDynamic whether it is an EXECUTE, whose {@code statement} selects the text and then
   *     the values of USING
   */
  public record Sql(
      int index,
      Statement statement,
      Map<String, Integer> slots,
      NameConflict nameConflict,
      boolean hasSubquery,
      boolean isDynamic) {
    /** Returns the slot of the variable {@code name}, or null. */
    public @Nullable Integer findSlot(Expr.Column name) {
      return slots.get(name.table() == null ? name.name() : name.table() + "." + name.name());
    }

    /** Returns whether this expression is only a string literal. */
    public boolean isStringLiteral() {
      return statement instanceof Statement.Select(Query query)
          && query.body() instanceof Query.SelectBlock select
          && select.from().isEmpty()
          && select.items().size() == 1
          && select.items().getFirst() instanceof SelectItem.Value item
          && item.expression() instanceof Expr.StringLiteral;
    }

    /** Returns whether PostgreSQL runs this expression as a query, which sets ROW_COUNT. */
    public boolean setsRowCount() {
      return hasSubquery
          || (statement instanceof Statement.Select(Query query)
              && query.body() instanceof Query.SelectBlock select
              && (!select.from().isEmpty() || select.where() != null));
    }
  }

  /** A variable that is assigned, or a field of one. */
  public record Target(int slot, @Nullable String field) {}

  /** A statement of PL/pgSQL. */
  public sealed interface Step {}

  /** A block. Its {@code handlers} do not cover its {@code declarations}. */
  public record Block(
      @Nullable String label, List<Step> declarations, List<Step> steps, List<Handler> handlers)
      implements Step {}

  /**
   * One WHEN of an EXCEPTION clause.
   *
   * @param codes the SQLSTATEs and classes that it catches; an empty one stands for OTHERS
   * @param sqlStateSlot the slot of SQLSTATE, which that of SQLERRM follows
   */
  public record Handler(List<String> codes, int sqlStateSlot, List<Step> steps) {}

  /** An assignment or an initialization; a null {@code value} assigns NULL. */
  public record Assign(Target target, @Nullable Sql value) implements Step {}

  /** IF or CASE; {@code branches} has one more element than {@code conditions}. */
  public record If(List<Sql> conditions, List<List<Step>> branches) implements Step {}

  /** LOOP or WHILE. */
  public record Loop(@Nullable String label, @Nullable Sql condition, List<Step> steps)
      implements Step {}

  /** FOR over integers. */
  public record RangeLoop(
      @Nullable String label,
      int slot,
      Sql first,
      Sql last,
      @Nullable Sql increment,
      boolean reverse,
      List<Step> steps)
      implements Step {}

  /** FOR over a query, or FOREACH over the array that {@code source} gives. */
  public record RowLoop(
      @Nullable String label, List<Target> targets, Sql source, boolean isArray, List<Step> steps)
      implements Step {}

  /** EXIT or CONTINUE. */
  public record Jump(boolean isExit, @Nullable String label) implements Step {}

  /** Ends the routine. */
  public record Return() implements Step {}

  /** Adds {@code value}, or without one the output parameters, to the result. */
  public record EmitValue(@Nullable Sql value) implements Step {}

  /** Adds the rows of {@code query} to the result. */
  public record EmitRows(Sql query) implements Step {}

  /**
   * RAISE.
   *
   * @param severity EXCEPTION, or that of a notice
   * @param code the SQLSTATE or the name of its condition
   * @param options the values of USING, by lower-case name
   */
  public record Raise(
      String severity,
      @Nullable String code,
      @Nullable String format,
      List<Sql> arguments,
      Map<String, Sql> options)
      implements Step {}

  /** RAISE without arguments. */
  public record Reraise() implements Step {}

  /** A SQL statement. PERFORM {@code discardsRows}; otherwise rows need {@code targets}. */
  public record Execute(Sql sql, List<Target> targets, boolean strict, boolean discardsRows)
      implements Step {}

  /** One item of GET DIAGNOSTICS. */
  public record GetDiagnostics(Target target, DiagnosticsItem item) implements Step {}

  /** What GET DIAGNOSTICS reads. All but the first describe the error that is being handled. */
  public enum DiagnosticsItem {
    ROW_COUNT,
    RETURNED_SQLSTATE,
    MESSAGE_TEXT,
    CONSTRAINT_NAME,
    PG_EXCEPTION_DETAIL,
    PG_EXCEPTION_HINT
  }
}
