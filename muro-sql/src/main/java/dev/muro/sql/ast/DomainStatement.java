package dev.muro.sql.ast;

import java.util.List;

/** CREATE DOMAIN or ALTER DOMAIN. */
public sealed interface DomainStatement extends Statement.ObjectStatement {
  QualifiedName name();

  /** CREATE DOMAIN. {@code definition} is written like a column. */
  record Create(
      QualifiedName name, ColumnSpecification definition, List<TableConstraint> constraints)
      implements DomainStatement {}

  /** ALTER DOMAIN, whose clauses are among those of ALTER TABLE. */
  record Alter(QualifiedName name, TableAction action) implements DomainStatement {}
}
