package dev.muro.sql.binder;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.SystemRelations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The columns that PostgreSQL has in the relations of one statement, and that Muro may lack. */
public final class UnsupportedColumns {
  private static final Set<String> SYSTEM_COLUMN_NAMES =
      Set.of("cmax", "cmin", "ctid", "tableoid", "xmax", "xmin");

  private final List<QualifiedName> systemRelations = new ArrayList<>();
  private boolean hasTable;

  public void recordTable() {
    hasTable = true;
  }

  public void recordRelation(QualifiedName resolved) {
    if (NameResolver.isSystemRelation(resolved)) {
      systemRelations.add(resolved);
      hasTable = true;
    }
  }

  /** As {@link Scope#resolveColumn}, but fails with 0A000 if only PostgreSQL has {@code column}. */
  public Expression resolveColumn(Scope scope, Expr.Column column) {
    boolean existsInPostgres = hasTable && SYSTEM_COLUMN_NAMES.contains(column.name());
    for (QualifiedName relation : systemRelations) {
      existsInPostgres |= SystemRelations.containsColumn(relation.name(), column.name());
    }
    if (existsInPostgres && !scope.hasColumn(column.table(), column.name())) {
      throw SqlErrors.createUnsupported("the system column " + column.name());
    }
    return scope.resolveColumn(column);
  }
}
