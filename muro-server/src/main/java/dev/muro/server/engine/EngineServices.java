package dev.muro.server.engine;

import dev.muro.common.Clock;
import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.planner.QueryEngine;
import dev.muro.planner.statistics.StatisticsService;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.replica.GroupDirectory;
import dev.muro.server.admin.SystemProcedures;
import dev.muro.server.schema.CatalogStore;
import dev.muro.server.schema.RewriteService;
import dev.muro.server.schema.SchemaChanger;
import dev.muro.sql.plan.SystemView;
import dev.muro.table.KeyHints;
import dev.muro.txn.api.KvClient;
import java.util.List;

/** The parts of a node that statements use. */
public record EngineServices(
    Clock clock,
    ResourceControls controls,
    KvClient client,
    GroupDirectory directory,
    CatalogStore catalogStore,
    SchemaChanger schemaChanger,
    RewriteService rewrites,
    QueryEngine queries,
    StatementRegistry statements,
    StatisticsService statistics,
    KeyHints hints,
    SystemProcedures procedures,
    SessionDirectory sessions,
    List<SystemView> systemViews) {}
