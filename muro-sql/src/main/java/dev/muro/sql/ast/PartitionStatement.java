package dev.muro.sql.ast;

import org.jspecify.annotations.Nullable;

/** A statement that creates a partitioned table, or changes which partitions it has. */
public sealed interface PartitionStatement extends Statement.ObjectStatement {
  /** {@code FOR VALUES FROM (lower) TO (upper)}. */
  record Range(Bound lower, Bound upper) {}

  /** One end of a range. Without a {@code value} it is MAXVALUE if {@code isMax}, or MINVALUE. */
  record Bound(@Nullable Expr value, boolean isMax) {}

  /** {@code CREATE TABLE ... PARTITION BY RANGE (column)}. */
  record CreateParent(Statement.CreateTable creation, String column)
      implements PartitionStatement {}

  /** {@code CREATE TABLE ... PARTITION OF}. A null {@code range} stands for DEFAULT. */
  record Create(
      QualifiedName parent, QualifiedName name, @Nullable Range range, boolean ifNotExists)
      implements PartitionStatement {}

  /** {@code ALTER TABLE ... ATTACH PARTITION}. A null {@code range} stands for DEFAULT. */
  record Attach(QualifiedName parent, QualifiedName name, @Nullable Range range)
      implements PartitionStatement {}

  /** {@code ALTER TABLE ... DETACH PARTITION}. */
  record Detach(QualifiedName parent, QualifiedName name) implements PartitionStatement {}

  /** {@code ALTER INDEX ... ATTACH PARTITION}. */
  record AttachIndex(QualifiedName parentIndex) implements PartitionStatement {}
}
