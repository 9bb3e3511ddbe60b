package dev.muro.types.expr;

import dev.muro.common.Bytes;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression: immutable, comparable with {@code equals} and encodable by {@code
 * Codec}. {@link ExpressionBuilder} creates expressions with the casts that they need.
 */
public sealed interface Expression {
  /** Returns the type of the result. */
  SqlType type();

  /** The input row's element at {@code index}. */
  record ColumnReference(int index, SqlType type) implements Expression {}

  /** A literal. {@code encodedValue} is in the format of {@link RowCodec}. */
  record Constant(Bytes encodedValue, SqlType type) implements Expression {
    public static final Constant TRUE = of(true, SqlType.BOOLEAN);
    public static final Constant FALSE = of(false, SqlType.BOOLEAN);

    /** Creates a constant. A literal of type unknown has a String value. */
    public static Constant of(@Nullable Object value, SqlType type) {
      return new Constant(RowCodec.encodeValue(value), type);
    }

    /** Decodes the value. */
    public @Nullable Object getValue() {
      return RowCodec.decodeValue(encodedValue);
    }
  }

  /**
   * A statement parameter. {@code index} is zero-based: {@code $1} has index 0. A negative index is
   * a value that an enclosing operator binds, such as a column of an outer query.
   */
  record Parameter(int index, SqlType type) implements Expression {}

  /** Compares two operands whose values have the same Java class. */
  record Comparison(ComparisonOperator operator, Expression left, Expression right)
      implements Expression {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }
  }

  /**
   * Calls a function, or an operator that is not a comparison.
   *
   * @param signature the stable key in the function registry, such as {@code +(int8,int8)}
   */
  record Call(String signature, List<Expression> arguments, SqlType type) implements Expression {
    /** Returns the function's name or the operator's symbol. */
    public String getName() {
      return signature.substring(0, signature.indexOf('('));
    }
  }

  /**
   * Converts {@code operand} to {@code type} and applies that type's modifiers.
   *
   * @param explicit whether the statement wrote the cast; only then is a long string truncated
   */
  record Cast(Expression operand, SqlType type, boolean explicit) implements Expression {}

  /** Three-valued conjunction, evaluated left to right. */
  record And(List<Expression> operands) implements Expression {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }
  }

  /** Three-valued disjunction, evaluated left to right. */
  record Or(List<Expression> operands) implements Expression {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }
  }

  /** Three-valued negation. */
  record Not(Expression operand) implements Expression {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }
  }

  /** A searched CASE. {@code conditions} and {@code results} have the same size. */
  record Case(
      List<Expression> conditions, List<Expression> results, Expression defaultResult, SqlType type)
      implements Expression {}

  /** The first operand that is not null. */
  record Coalesce(List<Expression> operands, SqlType type) implements Expression {}

  /** {@code IS NULL}. {@code IS NOT NULL} is its {@link Not}. */
  record IsNull(Expression operand) implements Expression {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }
  }

  /** {@code operand IN (elements)}, all of one Java class. {@code NOT IN} is its {@link Not}. */
  record InList(Expression operand, List<Expression> elements) implements Expression {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }
  }

  /**
   * The value of {@code operand}, unless a domain in {@code type} rejects it. It converts nothing.
   *
   * @param explicit whether the statement wrote the cast
   */
  record DomainCheck(Expression operand, SqlType type, boolean explicit) implements Expression {}
}
