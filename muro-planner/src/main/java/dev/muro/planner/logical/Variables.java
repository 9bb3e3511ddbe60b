package dev.muro.planner.logical;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The variables of one statement. A variable is an integer that identifies one column wherever it
 * appears in the plan, so rewrites can move operators without renumbering columns. Within the
 * planner, the index of a {@link ColumnReference} is a variable.
 */
public final class Variables {
  /** The table column that a variable reads. The storage key has the index after the last one. */
  public record Origin(Relation.Table table, int columnIndex) {}

  private final List<String> names = new ArrayList<>();
  private final List<SqlType> types = new ArrayList<>();
  private final Map<Integer, Origin> origins = new HashMap<>();
  private final Map<Integer, Expression> definitions = new HashMap<>();

  /** Returns a set of {@code variables}. */
  public static BitSet toSet(Collection<Integer> variables) {
    BitSet set = new BitSet();
    variables.forEach(set::set);
    return set;
  }

  /** Returns a new set of {@code variables} and {@code others}. */
  public static BitSet addAll(BitSet variables, Collection<Integer> others) {
    BitSet set = toSet(others);
    set.or(variables);
    return set;
  }

  /** Returns {@code variables} and the variables that {@code expressions} read. */
  public static BitSet addReferences(BitSet variables, Collection<Expression> expressions) {
    BitSet set = (BitSet) variables.clone();
    expressions.forEach(expression -> set.or(Expressions.getReferencedColumns(expression)));
    return set;
  }

  /** Returns whether {@code expression} reads only {@code variables}. */
  public static boolean readsOnly(Expression expression, BitSet variables) {
    BitSet references = Expressions.getReferencedColumns(expression);
    references.andNot(variables);
    return references.isEmpty();
  }

  /** Creates a variable; {@code name} is for EXPLAIN. */
  public int create(String name, SqlType type) {
    names.add(name);
    types.add(type);
    return names.size() - 1;
  }

  /** Creates a variable whose value is {@code definition}. */
  int createComputed(String name, Expression definition) {
    int variable = create(name, definition.type());
    definitions.put(variable, definition);
    return variable;
  }

  /** Returns the expression that computes {@code variable}, if one does. */
  public @Nullable Expression findDefinition(int variable) {
    return definitions.get(variable);
  }

  /** Creates consecutive variables for the columns and the storage key of {@code scan}. */
  Relation.Table createTable(LogicalPlan.Scan scan) {
    Relation.Table table =
        new Relation.Table(
            scan.table(),
            scan.alias(),
            scan.forUpdate(),
            scan.waitPolicy(),
            names.size(),
            List.of());
    int columnIndex = 0;
    for (ColumnDescriptor column : scan.table().columns()) {
      int variable = create(scan.alias() + "." + column.name(), column.type());
      origins.put(variable, new Origin(table, columnIndex++));
    }
    origins.put(create(scan.alias() + ".$key", SqlType.BYTEA), new Origin(table, columnIndex));
    return table;
  }

  public SqlType getType(int variable) {
    return types.get(variable);
  }

  public ColumnReference getReference(int variable) {
    return new ColumnReference(variable, types.get(variable));
  }

  /** Returns the column that {@code variable} reads, or null if it is computed. */
  public @Nullable Origin findOrigin(int variable) {
    return origins.get(variable);
  }

  /** Returns the table of {@code variable}, which must not be computed, without its predicates. */
  public Relation.Table getTable(int variable) {
    return Objects.requireNonNull(origins.get(variable), "origin").table();
  }

  /** Returns whether the statement also reads the parent or a child of {@code table}. */
  public boolean hasRelative(Relation.Table table) {
    return origins.values().stream()
        .map(origin -> origin.table().descriptor())
        .anyMatch(
            other -> isParent(other, table.descriptor()) || isParent(table.descriptor(), other));
  }

  private static boolean isParent(TableDescriptor parent, TableDescriptor child) {
    return child.parentKey() != null && child.parentKey().referencedTableId() == parent.id();
  }

  /** Returns {@code expression} as SQL text. */
  public String format(Expression expression) {
    return ExpressionPrinter.print(expression, names::get);
  }

  /** Returns {@code expressions} as SQL text, separated by {@code delimiter}. */
  public String format(Collection<? extends Expression> expressions, String delimiter) {
    return expressions.stream().map(this::format).collect(Collectors.joining(delimiter));
  }
}
