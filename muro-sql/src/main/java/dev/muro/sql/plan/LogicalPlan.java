package dev.muro.sql.plan;

import dev.muro.catalog.TableDescriptor;
import dev.muro.types.LockWaitPolicy;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.window.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tree of relational operators. An expression refers to its operator's input columns by index;
 * the input of a join's condition is the left row followed by the right row. The tree contains no
 * subqueries, and every implicit cast is explicit. An outer reference is a parameter with a
 * negative index, which an {@link Apply} or a {@link Recursion} above it binds.
 */
public sealed interface LogicalPlan {
  /** Returns the types of the output columns. */
  List<SqlType> outputTypes();

  /**
   * All rows of a table: every column in table order, then the storage key as bytea.
   *
   * @param alias the name to print in EXPLAIN
   * @param forUpdate whether the rows are read under exclusive locks
   */
  record Scan(TableDescriptor table, String alias, boolean forUpdate, LockWaitPolicy waitPolicy)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      List<SqlType> types = new ArrayList<>();
      table.columns().forEach(column -> types.add(column.type()));
      types.add(SqlType.BYTEA);
      return types;
    }
  }

  /** All rows of a system view such as {@code muro.fragments}. */
  record SystemViewScan(SystemView view) implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return view.columns().stream().map(ResultColumn::type).toList();
    }
  }

  /** Rows of expressions without column references. SELECT without FROM reads one empty row. */
  record Values(List<SqlType> outputTypes, List<List<Expression>> rows) implements LogicalPlan {}

  /**
   * {@code generate_series} over int4, int8, numeric, timestamp or timestamptz. The arguments have
   * no column references; {@code step} is an interval for the timestamp types.
   */
  record GenerateSeries(Expression start, Expression stop, Expression step) implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return List.of(start.type());
    }
  }

  /** The input rows for which {@code condition} is true. */
  record Filter(LogicalPlan input, Expression condition) implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return input.outputTypes();
    }
  }

  /** One output column per expression. Keeps the input's order. */
  record Project(LogicalPlan input, List<Expression> expressions) implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return expressions.stream().map(Expression::type).toList();
    }
  }

  /** A join. A cross join has the constant true as its condition. */
  record Join(JoinType type, LogicalPlan left, LogicalPlan right, Expression condition)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      List<SqlType> types = new ArrayList<>(left.outputTypes());
      if (type.outputsRightColumns()) {
        types.addAll(right.outputTypes());
      }
      return types;
    }
  }

  /**
   * Grouping and aggregation; outputs the group keys, then the aggregates. Without group keys it
   * outputs exactly one row. SELECT DISTINCT is an aggregation without aggregates.
   */
  record Aggregate(LogicalPlan input, List<Expression> groupKeys, List<AggregateCall> aggregates)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      List<SqlType> types = new ArrayList<>();
      groupKeys.forEach(key -> types.add(key.type()));
      aggregates.forEach(aggregate -> types.add(aggregate.type()));
      return types;
    }
  }

  /** The input rows ordered by {@code keys}. */
  record Sort(LogicalPlan input, List<SortKey> keys) implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return input.outputTypes();
    }
  }

  /**
   * LIMIT and OFFSET. Both are int8 expressions without column references; an absent expression or
   * a NULL value means no limit or no offset, and a negative value is an error at run time.
   */
  record Limit(LogicalPlan input, @Nullable Expression count, @Nullable Expression offset)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return input.outputTypes();
    }
  }

  /** Repeats each row for the elements of {@code arrays}, and appends those and their position. */
  record Unnest(LogicalPlan input, List<Expression> arrays, List<SqlType> elementTypes)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return Stream.of(input.outputTypes(), elementTypes, List.of(SqlType.INT8))
          .flatMap(List::stream)
          .toList();
    }
  }

  /**
   * Appends a column per call. The first {@code partitionKeyCount} keys partition the rows, and the
   * rest order them.
   */
  record Window(
      LogicalPlan input, List<SortKey> keys, int partitionKeyCount, List<WindowCall> calls)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return Stream.concat(input.outputTypes().stream(), calls.stream().map(WindowCall::type))
          .toList();
    }
  }

  /**
   * Joins each input row with the rows of {@code subquery}, in which {@code parameterIndexes} have
   * the values of {@code arguments}.
   *
   * @param type INNER, LEFT or SINGLE
   * @param guard the subquery is taken to be empty for a row for which this is not true
   */
  record Apply(
      JoinType type,
      LogicalPlan input,
      LogicalPlan subquery,
      List<Integer> parameterIndexes,
      List<Expression> arguments,
      Expression guard)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return Stream.concat(input.outputTypes().stream(), subquery.outputTypes().stream()).toList();
    }
  }

  /**
   * The rows of {@code anchor} and of each round of {@code step}, whose parameter {@code
   * parameterIndex} is a record of the previous round's rows.
   */
  record Recursion(LogicalPlan anchor, LogicalPlan step, int parameterIndex, boolean distinct)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return anchor.outputTypes();
    }
  }

  /**
   * The rows of {@code input}, evaluated once for all occurrences of this node, or once per run of
   * the innermost operator that binds one of its outer references.
   *
   * @param parameterIndex a negative index that identifies the node in its statement
   * @param isMaterialized whether even a single occurrence is evaluated apart from its consumer
   */
  record Shared(LogicalPlan input, int parameterIndex, boolean isMaterialized)
      implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return input.outputTypes();
    }
  }

  /**
   * The rows of a data-modifying WITH item, which are bound to the negative {@code parameterIndex}.
   */
  record ReturnedRows(int parameterIndex, List<SqlType> outputTypes) implements LogicalPlan {}

  /** The rows of all inputs, which have the same output types. */
  record UnionAll(List<LogicalPlan> inputs) implements LogicalPlan {
    @Override
    public List<SqlType> outputTypes() {
      return inputs.getFirst().outputTypes();
    }
  }
}
