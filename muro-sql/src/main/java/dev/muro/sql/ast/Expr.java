package dev.muro.sql.ast;

import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unresolved scalar expression. The parser rewrites BETWEEN, LIKE, EXTRACT and the other special
 * forms into these nodes.
 */
public sealed interface Expr {
  /** NULL. */
  record NullLiteral() implements Expr {}

  /** TRUE or FALSE. */
  record BooleanLiteral(boolean value) implements Expr {}

  /** A number as written, with its sign. */
  record NumberLiteral(String text) implements Expr {
    /** Returns the narrowest of integer, bigint and numeric that has the literal {@code text}. */
    public static SqlType findType(String text) {
      boolean isInteger = text.length() <= 20;
      for (int index = 0; isInteger && index < text.length(); index++) {
        isInteger = text.charAt(index) == '-' || Character.isDigit(text.charAt(index));
      }
      int bitCount =
          !isInteger ? Long.SIZE : text.length() < 10 ? 0 : new BigInteger(text).bitLength();
      return bitCount < Integer.SIZE
          ? SqlType.INT4
          : bitCount < Long.SIZE ? SqlType.INT8 : SqlType.NUMERIC;
    }
  }

  /**
   * A string constant, whose type follows from its context.
   *
   * @param startOffset the offset of its first character in the parsed text
   * @param endOffset the offset after its last character
   */
  record StringLiteral(String value, int startOffset, int endOffset) implements Expr {
    /** Creates a literal that the parser supplies, and that the text does not contain. */
    public StringLiteral(String value) {
      this(value, 0, 0);
    }
  }

  /** DEFAULT in INSERT or UPDATE. */
  record Default() implements Expr {}

  /** {@code $number}; numbers start at 1. */
  record Parameter(int number) implements Expr {}

  /** A column reference. */
  record Column(@Nullable String schema, @Nullable String table, String name) implements Expr {
    public Column(@Nullable String table, String name) {
      this(null, table, name);
    }
  }

  /** A prefix or infix operator such as {@code -} or {@code ||}. LIKE is {@code ~~}. */
  record Operator(String symbol, List<Expr> operands) implements Expr {}

  /** AND over two or more operands. */
  record And(List<Expr> operands) implements Expr {}

  /** OR over two or more operands. */
  record Or(List<Expr> operands) implements Expr {}

  /** NOT. */
  record Not(Expr operand) implements Expr {}

  /**
   * IS NULL.
   *
   * @param acceptsAnyField whether one NULL field of a row suffices, as inside IS NOT NULL
   */
  record IsNull(Expr operand, boolean acceptsAnyField) implements Expr {}

  /** {@code table.*}. Inside {@link Row} it stands for the table's columns. */
  record WholeRow(String table) implements Expr {}

  /** IS TRUE. IS FALSE applies it to the negation. */
  record IsTrue(Expr operand) implements Expr {}

  /** IS DISTINCT FROM. */
  record IsDistinct(Expr left, Expr right) implements Expr {}

  /** IN with a list of values. */
  record InList(Expr operand, List<Expr> values) implements Expr {}

  /** IN with a subquery, or {@code = ANY (subquery)}. */
  record InSubquery(Expr operand, Query query) implements Expr {}

  /**
   * {@code operand symbol ANY (values)}, or ALL; {@code values} is an array or a {@link
   * QuantifiedSubquery}.
   */
  record Quantified(Expr operand, String symbol, boolean all, Expr values) implements Expr {}

  /** {@code ARRAY[elements]}. */
  record Array(List<Expr> elements) implements Expr {}

  /** {@code ARRAY(query)}. */
  record ArraySubquery(Query query) implements Expr {}

  /** The subquery of ANY or ALL, unless the comparison is an {@link InSubquery}. */
  record QuantifiedSubquery(Query query) implements Expr {}

  /** {@code array[index]}, or the slice {@code array[index:lastIndex]}. */
  record Subscript(Expr array, Expr index, @Nullable Expr lastIndex) implements Expr {}

  /** EXISTS. */
  record Exists(Query query) implements Expr {}

  /** A subquery that returns at most one value. */
  record ScalarSubquery(Query query) implements Expr {}

  /** A parenthesized list of two or more values. */
  record Row(List<Expr> fields) implements Expr {
    public boolean hasStar() {
      return fields.stream()
          .anyMatch(
              field ->
                  field instanceof WholeRow
                      || (field instanceof Field all && all.name().equals("*")));
    }
  }

  /** CAST, {@code ::} or a typed literal. */
  record Cast(Expr operand, TypeName type) implements Expr {}

  /** CASE. With an {@code operand}, each branch's condition is a value to compare it with. */
  record Case(@Nullable Expr operand, List<When> branches, @Nullable Expr otherwise)
      implements Expr {}

  /** {@code name => value} in a call. */
  record NamedArgument(String name, Expr value) implements Expr {
    /** The name that stands for {@code VARIADIC value}. */
    public static final String VARIADIC = "VARIADIC";
  }

  /** {@code (row).name}. */
  record Field(Expr row, String name) implements Expr {}

  /** One branch of CASE. */
  record When(Expr condition, Expr result) {}

  /**
   * A call of a function or aggregate. {@code count(*)} has {@code star} set and no arguments.
   *
   * @param filter the condition of an aggregate's FILTER clause
   * @param orderBy the order of an aggregate's input
   * @param withinGroup whether WITHIN GROUP gave that order
   * @param isBuiltIn whether {@code pg_catalog} qualifies the name
   */
  record Call(
      String name,
      List<Expr> arguments,
      boolean distinct,
      boolean star,
      @Nullable Expr filter,
      List<Query.OrderItem> orderBy,
      boolean withinGroup,
      @Nullable WindowSpecification window,
      boolean isBuiltIn)
      implements Expr {
    /** Returns the function's name, with its schema unless the search path decides that. */
    public QualifiedName getQualifiedName() {
      int dotIndex = name.indexOf('.');
      return dotIndex > 0 && !isBuiltIn
          ? new QualifiedName(name.substring(0, dotIndex), name.substring(dotIndex + 1))
          : new QualifiedName(isBuiltIn ? SearchPath.SYSTEM_SCHEMA : null, name);
    }

    /** Returns whether it has a clause that only an aggregate may have. */
    public boolean hasAggregateClause() {
      return distinct || filter != null || !orderBy.isEmpty();
    }

    /** Returns a plain call of a built-in function. */
    public static Call of(String name, Expr... arguments) {
      return new Call(name, List.of(arguments), false, false, null, List.of(), false, null, true);
    }
  }
}
