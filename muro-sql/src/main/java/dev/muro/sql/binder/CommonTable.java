package dev.muro.sql.binder;

import dev.muro.sql.SqlErrors;
import java.util.List;

/** A bound common table expression. Each reference inlines its plan. */
final class CommonTable {
  private final Relation relation;
  private final List<String> columnNames;
  private final boolean isVolatile;
  private int referenceCount;

  CommonTable(Relation relation, List<String> columnNames, boolean isVolatile) {
    this.relation = relation;
    this.columnNames = columnNames;
    this.isVolatile = isVolatile;
  }

  int getReferenceCount() {
    return referenceCount;
  }

  List<String> getColumnNames() {
    return columnNames;
  }

  /** Returns the plan with new column ids. */
  Relation createReference(BindContext context) {
    // Two inlined copies would see different values, where PostgreSQL evaluates the query once.
    if (isVolatile && referenceCount > 0) {
      throw SqlErrors.createUnsupported(
          "second reference to a WITH query with a volatile function");
    }
    referenceCount++;
    if (isVolatile) {
      context.recordVolatileCall();
    }
    return relation.rename(context.createColumnsFor(relation.columns()));
  }
}
