package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.GeneratedNames;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Partitions;
import dev.muro.catalog.ReplicaIdentity;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.PartitionTargets;
import dev.muro.sql.plan.BoundStatement;
import java.util.List;

/** Binds ALTER TABLE ... REPLICA IDENTITY, of a table or a partition. */
record ReplicaIdentityBinder(BindContext context) {
  BoundStatement.SchemaChange bindChange(QualifiedName target, TableAction.SetReplicaIdentity set) {
    TablePartition partition = PartitionTargets.findPartition(context, target);
    String name =
        partition == null
            ? context.getNames().resolveUtilityTarget(target).name()
            : partition.getName();
    return ObjectBinder.createChange(
        "ALTER TABLE",
        (catalog, _) -> {
          TableDescriptor table = Partitions.describeRelation(catalog, name);
          return new ReplicaIdentity(
                  name,
                  set.kind(),
                  set.indexName() == null
                      ? List.of()
                      : resolveIndexColumns(catalog, table, set.indexName()))
              .addTo(catalog);
        });
  }

  private static List<Integer> resolveIndexColumns(
      Catalog catalog, TableDescriptor table, String indexName) {
    String storedName = Schemas.toSiblingName(catalog, table.name(), indexName);
    IndexDescriptor index =
        table.indexes().stream()
            .filter(candidate -> GeneratedNames.matchesIdentifier(candidate.name(), storedName))
            .findFirst()
            .orElseThrow(
                () ->
                    new MuroException(
                        catalog.containsName(storedName)
                            ? SqlState.WRONG_OBJECT_TYPE
                            : SqlState.UNDEFINED_OBJECT,
                        "table \"%s\" has no index \"%s\"".formatted(table.name(), indexName)));
    if (index.unique() && !index.isPlain()) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use partial or expression index \"" + indexName + "\" as replica identity");
    }
    if (!index.unique()
        || !index.columns().stream().allMatch(column -> table.columns().get(column).notNull())) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "index \"%s\" must be unique, on NOT NULL columns, to be a replica identity"
              .formatted(indexName));
    }
    return index.columns();
  }
}
