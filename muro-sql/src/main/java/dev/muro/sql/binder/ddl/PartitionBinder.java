package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Partitioning;
import dev.muro.catalog.Partitions;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.PartitionStatement;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.PartitionTargets;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.KeyCodec;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds the schema statements that concern partitions. */
record PartitionBinder(BindContext context, SchemaBinder definitions) {
  BoundStatement.SchemaChange bindChange(PartitionStatement statement) {
    TargetResolver targets = new TargetResolver(context.getNames());
    return switch (statement) {
      case PartitionStatement.CreateParent(var creation, String column) -> {
        String name = context.getNames().resolveNewName(creation.name());
        definitions
            .getSequenceEdits()
            .add((catalog, _) -> Partitions.partitionTable(catalog, name, column));
        yield definitions.bindChange(creation);
      }
      case PartitionStatement.Create create -> {
        String name = context.getNames().resolveNewName(create.name());
        yield create.ifNotExists() && getCatalog().containsName(name)
            ? createSkip(
                "CREATE TABLE",
                SqlState.DUPLICATE_TABLE,
                "relation \"" + name + "\" already exists, skipping")
            : bindAddition(targets.requireRelation(create.parent()), name, create.range(), false);
      }
      case PartitionStatement.Attach(var parent, var name, var range) ->
          bindAddition(targets.requireRelation(parent), targets.requireRelation(name), range, true);
      case PartitionStatement.Detach detach -> {
        String parent = targets.requireRelation(detach.parent());
        String name = targets.requireRelation(detach.name());
        yield ObjectBinder.createChange(
            "ALTER TABLE", (catalog, _) -> Partitions.detachPartition(catalog, parent, name));
      }
      case PartitionStatement.AttachIndex(var parentIndex) -> {
        // Each partition has its part of every index already.
        IndexDescriptor index =
            IndexBinder.getIndex(getCatalog(), targets.requireRelation(parentIndex));
        var _ = Partitions.getParent(getCatalog(), getCatalog().getOwner(index).name());
        yield new BoundStatement.ObjectChange("ALTER INDEX", List.of());
      }
    };
  }

  private Catalog getCatalog() {
    return context.getNames().getCatalog();
  }

  private BoundStatement.SchemaChange bindAddition(
      String parentName,
      String name,
      PartitionStatement.@Nullable Range range,
      boolean replacesTable) {
    Span values = null;
    if (range != null) {
      // A rewrite of the table is waited for when the change is applied.
      TableDescriptor parent =
          getCatalog()
              .findTable(parentName)
              .filter(table -> table.layout().partitioning() != null)
              .orElseGet(() -> Partitions.getParent(getCatalog(), parentName));
      ColumnDescriptor column = parent.columns().get(parent.layout().sliceColumn());
      Bytes start = encodeBound(range.lower(), column);
      Bytes end = encodeBound(range.upper(), column);
      if (start.compareTo(end) >= 0) {
        throw new MuroException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "empty range bound specified for partition \"" + name + "\"");
      }
      values = new Span(start, end);
    }
    return new BoundStatement.AddPartition(
        parentName, new Partitioning.Partition(name, values), replacesTable);
  }

  private Bytes encodeBound(PartitionStatement.Bound bound, ColumnDescriptor column) {
    if (bound.value() == null) {
      return bound.isMax() ? Partitioning.MAX_VALUE : Partitioning.MIN_VALUE;
    }
    Expression expression =
        context
            .getBuilder()
            .coerceForAssignment(
                new ExpressionBinder(context, Scope.EMPTY, "partition bound")
                    .bindWithoutSubquery(bound.value()),
                column.type().toBaseType(),
                column.name());
    Object value =
        Expressions.evaluate(expression, requireNonNull(context.getTimeLiterals()).getSession());
    if (value == null) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound");
    }
    return KeyCodec.encode(value);
  }

  /** Binds CREATE INDEX. On a partition, it must repeat an index of the parent, as a dump does. */
  BoundStatement.SchemaChange bindIndex(Statement.CreateIndex create) {
    TablePartition partition = findPartition(create.table());
    if (partition == null) {
      return new BoundStatement.CreateIndex(
          new IndexBinder(context, create).bindIndex(), create.ifNotExists());
    }
    Statement.CreateIndex onParent =
        new Statement.CreateIndex(
            null,
            false,
            create.unique(),
            PartitionTargets.nameParent(context, partition),
            create.method(),
            create.columns(),
            create.includedColumns(),
            create.predicate());
    IndexDescriptor requested =
        getCatalog()
            .withTables(Map.of(partition.parent().id(), partition.parent().withShadow(null)))
            .createIndex(new IndexBinder(context, onParent).bindIndex())
            .getTable(partition.parent().id())
            .indexes()
            .getLast();
    return skipInheritedIndex(
        "CREATE INDEX",
        partition,
        partition.parent().indexes().stream()
            .filter(index -> describeKeys(index).equals(describeKeys(requested)))
            .findFirst());
  }

  private static List<?> describeKeys(IndexDescriptor index) {
    return Arrays.asList(
        index.columns(),
        index.descending(),
        index.unique(),
        index.expressions(),
        index.predicate());
  }

  /** Returns null unless {@code alter} names a partition, to which it can add an inherited key. */
  BoundStatement.@Nullable SchemaChange bindAlteration(Statement.AlterTable alter) {
    TablePartition partition = findPartition(alter.table());
    if (partition == null) {
      return null;
    }
    TableAction action = alter.actions().size() == 1 ? alter.actions().getFirst() : null;
    List<String> columns =
        switch (action) {
          case TableAction.AddConstraint(TableConstraint.PrimaryKey key) -> key.columns();
          case TableAction.AddConstraint(TableConstraint.Unique key) -> key.columns();
          case null, default ->
              throw SqlErrors.createUnsupported("ALTER TABLE of a partition instead of its table");
        };
    TableDescriptor parent = partition.parent();
    return skipInheritedIndex(
        "ALTER TABLE",
        partition,
        parent.findUniqueIndex(columns.stream().map(parent::getColumnIndex).toList()));
  }

  private @Nullable TablePartition findPartition(QualifiedName name) {
    return PartitionTargets.findPartition(context, name);
  }

  private static BoundStatement.SchemaChange skipInheritedIndex(
      String commandTag, TablePartition partition, Optional<IndexDescriptor> inherited) {
    IndexDescriptor index =
        inherited.orElseThrow(
            () -> SqlErrors.createUnsupported("an index of a partition that its table lacks"));
    return createSkip(
        commandTag,
        SqlState.SUCCESSFUL_COMPLETION,
        "partition \"%s\" has this index as a part of \"%s\", skipping"
            .formatted(partition.getName(), index.name()));
  }

  private static BoundStatement.SchemaChange createSkip(
      String commandTag, SqlState state, String message) {
    return ObjectBinder.createChange(
        commandTag,
        (catalog, notices) -> {
          notices.accept(new BoundStatement.Notice(state, message));
          return catalog;
        });
  }
}
