package dev.muro.engine;

import dev.muro.catalog.Schemas;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.engine.batch.BackgroundSession;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.Identifiers;
import dev.muro.types.SearchPath;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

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
   * Drops this node's unused schemas. The first member also drops those of removed nodes. Blocks.
   */
  public void dropUnusedSchemas(EngineServices services) {
    List<NodeId> members = topology.getNodeIds();
    for (String schema :
        Schemas.listTemporaryNames(services.catalogStore().getCache().getCatalog())) {
      NodeId owner =
          members.stream()
              .filter(node -> schema.startsWith(formatPrefix(node)))
              .findFirst()
              .orElse(members.getFirst());
      if (owner.equals(self) && !usedNames.contains(schema)) {
        dropSchema(schema, services);
      }
    }
  }

  private static void dropSchema(String schema, EngineServices services) {
    SqlEngine engine = new SqlEngine(services);
    PreparedStatement drop =
        engine.prepare(
            SqlParser.parseWithText("DROP SCHEMA " + Identifiers.quoteIfNeeded(schema) + " CASCADE")
                .getFirst(),
            List.of(),
            SearchPath.DEFAULT);
    EngineTransaction transaction =
        engine.begin(new TransactionOptions(false, false, true, false, Duration.ZERO, null));
    try {
      transaction
          .execute(
              drop,
              new BackgroundSession(
                  Settings.createDefaults(Map.of()), services.clock(), new Object[0]))
          .close();
    } catch (RuntimeException failure) {
      transaction.rollback();
      throw failure;
    }
    transaction.commit();
  }

  private static String formatPrefix(NodeId node) {
    return SearchPath.TEMPORARY_SCHEMA + "_" + node.value() + "_";
  }
}
