package dev.muro.sql.binder.query;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.plan.LogicalPlan;
import java.util.List;

/** A bound common table expression. Each reference repeats its plan, which is repeatable. */
public final class CommonTable {
  private final Relation relation;
  private final List<String> columnNames;

  private int referenceCount;

  public CommonTable(Relation relation, List<String> columnNames) {
    this.relation = relation;
    this.columnNames = columnNames;
  }

  int getReferenceCount() {
    return referenceCount;
  }

  List<String> getColumnNames() {
    return columnNames;
  }

  /** Returns the plan with new column ids. */
  Relation createReference(BindContext context) {
    if (relation.plan() instanceof LogicalPlan.ReturnedRows && columnNames.isEmpty()) {
      throw SqlErrors.createUnsupported("reading a WITH query that has no RETURNING clause");
    }
    referenceCount++;
    Relation reference = relation.rename(context.createColumnsFor(relation.columns()));
    context.getColumnSources().addProjection(relation.columns(), reference.columns());
    return reference;
  }
}
