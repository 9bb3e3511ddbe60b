package dev.muro.sql.binder;

import java.util.List;

/** A bound common table expression. Each reference repeats its plan, which is repeatable. */
final class CommonTable {
  private final Relation relation;
  private final List<String> columnNames;

  private int referenceCount;

  CommonTable(Relation relation, List<String> columnNames) {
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
    referenceCount++;
    return relation.rename(context.createColumnsFor(relation.columns()));
  }
}
