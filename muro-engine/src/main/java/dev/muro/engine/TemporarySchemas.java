package dev.muro.engine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.LostParents;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.engine.batch.BackgroundSql;
import dev.muro.types.Identifiers;
import dev.muro.types.SearchPath;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Names the temporary schemas of this node's sessions, and drops those of ended ones. Thread-safe.
 */
public final class TemporarySchemas {
  private final NodeId self;
  private final ClusterTopology topology;
  private final Set<String> usedNames = ConcurrentHashMap.newKeySet();

  public TemporarySchemas(NodeId self, ClusterTopology topology) {
    this.self = self;
    this.topology = topology;
  }

  String allocateName() {
    String name = formatPrefix(self) + Long.toHexString(new SecureRandom().nextLong());
    usedNames.add(name);
    return name;
  }

  void releaseName(String name) {
    usedNames.remove(name);
  }

  /**
   * Drops this node's unused schemas. The first member also drops those of removed nodes. Throws
   * the first failure after it has tried them all. Blocks.
   */
  public void dropUnusedSchemas(EngineServices services) {
    List<NodeId> members = topology.getNodeIds();
    RuntimeException firstFailure = null;
    for (String schema :
        Schemas.listTemporaryNames(services.catalogStore().getCache().getCatalog())) {
      NodeId owner =
          members.stream()
              .filter(node -> schema.startsWith(formatPrefix(node)))
              .findFirst()
              .orElse(members.getFirst());
      try {
        if (owner.equals(self)
            && !usedNames.contains(schema)
            && !detachForeignChildren(schema, services)) {
          new BackgroundSql(services)
              .executeChange(
                  "DROP SCHEMA " + Identifiers.quoteIfNeeded(schema) + " CASCADE",
                  new SearchPath(SearchPath.DEFAULT.schemas(), schema));
        }
      } catch (RuntimeException failure) {
        firstFailure = firstFailure == null ? failure : firstFailure;
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  /**
   * Returns whether an earlier release has clustered another schema's table under one of {@code
   * schema}, and starts to cluster it by its own key. That rewrite is online, since the table can
   * exceed the size of a transaction.
   */
  private static boolean detachForeignChildren(String schema, EngineServices services) {
    Catalog catalog = services.catalogStore().getCache().getCatalog();
    Predicate<TableDescriptor> isMember =
        table -> Schemas.getSchema(catalog, table.name()).equals(schema);
    List<TableDescriptor> children = new ArrayList<>();
    for (TableDescriptor table : catalog.tables().values()) {
      TableDescriptor parent = catalog.findParent(table);
      TableDescriptor root = catalog.findRoot(table);
      // A descendant that kept its path would have to look up its parent's rows.
      if (parent != null
          && (isMember.test(parent)
              || (isMember.test(root) && LostParents.hasUnknownSuffixes(root)))
          && !isMember.test(table)) {
        children.add(table);
      }
    }
    if (!children.isEmpty() && children.stream().noneMatch(TableDescriptor::isBeingRewritten)) {
      LayoutChange change =
          new LayoutChange.ReclusterTables(
              children.stream()
                  .map(table -> new LayoutChange.Recluster(table.name(), null, List.of()))
                  .toList());
      var _ =
          Futures.await(services.rewrites().startRewrite(change, "its parent table is dropped"));
    }
    return !children.isEmpty();
  }

  private static String formatPrefix(NodeId node) {
    return SearchPath.TEMPORARY_SCHEMA + "_" + node.value() + "_";
  }
}
