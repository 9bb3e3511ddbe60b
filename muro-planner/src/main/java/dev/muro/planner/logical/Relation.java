package dev.muro.planner.logical;

import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.sql.plan.JoinType;
import dev.muro.types.LockWaitPolicy;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.window.WindowCall;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A relational operator over {@link Variables}. Its output is a set of variables, not a list. */
public sealed interface Relation {
  /** Returns a new set of the variables that this operator can output. */
  BitSet getVariables();

  /** The rows of a table that satisfy {@code predicates}. */
  record Table(
      TableDescriptor descriptor,
      String alias,
      boolean forUpdate,
      LockWaitPolicy waitPolicy,
      int firstVariable,
      List<Expression> predicates)
      implements Relation {
    /** Returns the variable of the storage key. */
    public int getKeyVariable() {
      return firstVariable + descriptor.columns().size();
    }

    /** Returns the variable of each column of {@code columnIndexes}. */
    public List<Integer> toVariables(List<Integer> columnIndexes) {
      return columnIndexes.stream().map(index -> firstVariable + index).toList();
    }

    /** Returns {@code expression}, which reads the table's row, over variables. */
    public Expression toVariables(Expression expression) {
      return Expressions.remapColumns(expression, index -> firstVariable + index);
    }

    /** Returns {@code expression} with each variable replaced by its index in the table's row. */
    public Expression toTableColumns(Expression expression) {
      return Expressions.remapColumns(expression, variable -> variable - firstVariable);
    }

    /** Returns this table with {@code conjuncts} as further predicates. */
    public Table addPredicates(List<Expression> conjuncts) {
      List<Expression> all =
          Stream.concat(predicates.stream(), conjuncts.stream()).distinct().toList();
      return new Table(descriptor, alias, forUpdate, waitPolicy, firstVariable, all);
    }

    @Override
    public BitSet getVariables() {
      BitSet variables = new BitSet();
      variables.set(firstVariable, getKeyVariable() + 1);
      return variables;
    }
  }

  /** A leaf that has one physical form: VALUES, a series or a system view. */
  record Source(PlanNode node, List<Integer> outputs, double rowCount, String description)
      implements Relation {
    @Override
    public BitSet getVariables() {
      return Variables.toSet(outputs);
    }
  }

  /** The input rows that satisfy all {@code conjuncts}. */
  record Filter(Relation input, List<Expression> conjuncts) implements Relation {
    @Override
    public BitSet getVariables() {
      return input.getVariables();
    }
  }

  /** The input's variables and new ones, which {@code definitions} computes from the input. */
  record Compute(Relation input, Map<Integer, Expression> definitions) implements Relation {
    @Override
    public BitSet getVariables() {
      BitSet variables = input.getVariables();
      definitions.keySet().forEach(variables::set);
      return variables;
    }
  }

  /** An inner join of {@code inputs} in any order. */
  record InnerJoin(List<Relation> inputs, List<Expression> conjuncts) implements Relation {
    @Override
    public BitSet getVariables() {
      BitSet variables = new BitSet();
      inputs.forEach(input -> variables.or(input.getVariables()));
      return variables;
    }
  }

  /** A join that is not an inner join, and so is not reordered. */
  record Join(JoinType type, Relation left, Relation right, List<Expression> conjuncts)
      implements Relation {
    @Override
    public BitSet getVariables() {
      BitSet variables = left.getVariables();
      if (type.outputsRightColumns()) {
        variables.or(right.getVariables());
      }
      return variables;
    }
  }

  /** An aggregation. A group key keeps its variable; {@code results} has one per call. */
  record Aggregate(
      Relation input, List<Integer> groupKeys, List<AggregateCall> calls, List<Integer> results)
      implements Relation {
    @Override
    public BitSet getVariables() {
      BitSet variables = Variables.toSet(groupKeys);
      results.forEach(variables::set);
      return variables;
    }
  }

  /** A sort. The column index of each key is a variable. */
  record Sort(Relation input, List<OrderKey> keys) implements Relation {
    @Override
    public BitSet getVariables() {
      return input.getVariables();
    }
  }

  /** LIMIT and OFFSET. */
  record Limit(Relation input, RowLimit limit) implements Relation {
    @Override
    public BitSet getVariables() {
      return input.getVariables();
    }
  }

  /** Repeats rows for the elements of {@code arrays}; the last of {@code results} counts them. */
  record Unnest(Relation input, List<Expression> arrays, List<Integer> results)
      implements Relation {
    @Override
    public BitSet getVariables() {
      return Variables.addAll(input.getVariables(), results);
    }
  }

  /**
   * Window functions over an input that is sorted by the keys, whose column indexes are variables.
   */
  record Window(
      Relation input,
      List<OrderKey> partitionKeys,
      List<OrderKey> orderKeys,
      List<WindowCall> calls,
      List<Integer> results)
      implements Relation {
    Window withInput(Relation newInput) {
      return new Window(newInput, partitionKeys, orderKeys, calls, results);
    }

    @Override
    public BitSet getVariables() {
      return Variables.addAll(input.getVariables(), results);
    }
  }

  /** Runs {@code subquery} once per input row; see {@link PlanNode.Apply}. */
  record Apply(
      JoinType type,
      Relation input,
      Projection subquery,
      List<Integer> parameterIndexes,
      List<Expression> arguments,
      Expression guard)
      implements Relation {
    @Override
    public BitSet getVariables() {
      return Variables.addAll(input.getVariables(), subquery.outputs());
    }
  }

  /** A recursive query; see {@link PlanNode.Recursion}. */
  record Recursion(
      Projection anchor,
      Projection step,
      int parameterIndex,
      boolean distinct,
      List<Integer> outputs)
      implements Relation {
    @Override
    public BitSet getVariables() {
      return Variables.toSet(outputs);
    }
  }

  /** The rows of {@code body}, in which scans read {@code result}. */
  record With(SharedResult result, Relation body) implements Relation {
    @Override
    public BitSet getVariables() {
      return body.getVariables();
    }
  }

  /** The rows of {@code result}, which an enclosing {@link With} computes. */
  record SharedScan(SharedResult result, List<Integer> outputs) implements Relation {
    @Override
    public BitSet getVariables() {
      return Variables.toSet(outputs);
    }
  }

  /** UNION ALL. Each input's outputs correspond to {@code outputs} by position. */
  record Union(List<Projection> inputs, List<Integer> outputs) implements Relation {
    @Override
    public BitSet getVariables() {
      return Variables.toSet(outputs);
    }
  }
}
