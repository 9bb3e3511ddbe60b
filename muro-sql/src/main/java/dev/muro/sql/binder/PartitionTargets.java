package dev.muro.sql.binder;

import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.binder.query.Relation;
import dev.muro.types.NameString;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the relations whose rows a statement reads or writes, which can be partitions. */
public final class PartitionTargets {
  private PartitionTargets() {}

  /** Returns the partition {@code name}, or null if that names anything else. */
  public static @Nullable TablePartition findPartition(BindContext context, QualifiedName name) {
    NameResolver names = context.getNames();
    QualifiedName resolved = names.resolveRelation(name);
    TablePartition partition =
        NameResolver.isUserObject(resolved)
            ? TablePartition.find(names.getCatalog(), resolved.name()).orElse(null)
            : null;
    if (partition != null) {
      names.addDependency(new Dependency(Dependency.Kind.RELATION, partition.parent().name()));
      RowRewrite.checkNotLost(names.getCatalog(), partition.parent());
    }
    return partition;
  }

  /** Returns the table {@code name}, or for a partition its parent, restricted to its rows. */
  public static TableDescriptor resolveWrittenTable(BindContext context, QualifiedName name) {
    TablePartition partition = findPartition(context, name);
    return partition == null ? context.getNames().resolveTable(name) : partition.restrictParent();
  }

  /** As {@link #resolveWrittenTable}, with 3F000 for a missing schema. */
  public static TableDescriptor resolveUtilityTarget(BindContext context, QualifiedName name) {
    context.getNames().checkSchemaExists(name.schema());
    return resolveWrittenTable(context, name);
  }

  /**
   * Returns the conjuncts that restrict {@code scan}, a scan of its table, to the partition {@code
   * name}.
   */
  public static List<Expression> listConjuncts(
      BindContext context, QualifiedName name, Relation scan) {
    TablePartition partition = findPartition(context, name);
    return partition == null
        ? List.of()
        : Expressions.splitConjuncts(
            Expressions.replaceColumns(
                partition.createCondition(), column -> scan.columns().get(column.index())));
  }

  /** Returns the alias of {@code item}. A partition without one keeps its own name. */
  public static FromItem.@Nullable Alias chooseAlias(BindContext context, FromItem.Table item) {
    return item.alias() == null && findPartition(context, item.name()) != null
        ? new FromItem.Alias(item.name().name(), List.of())
        : item.alias();
  }

  public static QualifiedName nameParent(BindContext context, TablePartition partition) {
    NameString name = Schemas.splitName(context.getNames().getCatalog(), partition.parent().name());
    return new QualifiedName(name.schema(), name.name());
  }

  /** Returns the name of {@code item}, or fails with 0A000 for ONLY before a partitioned table. */
  public static QualifiedName requireName(BindContext context, FromItem.Table item) {
    if (item.isOnly()) {
      QualifiedName resolved = context.getNames().resolveRelation(item.name());
      if (NameResolver.isUserObject(resolved)
          && context
              .getNames()
              .getCatalog()
              .findTable(resolved.name())
              .map(table -> table.layout().partitioning())
              .isPresent()) {
        throw SqlErrors.createUnsupported("ONLY with a partitioned table");
      }
    }
    return item.name();
  }
}
