package dev.muro.engine;

import dev.muro.common.Clock;
import dev.muro.common.resource.ResourceControls;
import dev.muro.engine.advisory.AdvisoryLockService;
import dev.muro.engine.copy.FirstLoadLayout;
import dev.muro.engine.feed.FeedService;
import dev.muro.engine.transaction.SnapshotConflicts;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.planner.QueryEngine;
import dev.muro.planner.statistics.StatisticsService;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.SchemaChanger;
import dev.muro.schema.lease.CatalogLeases;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.store.CatalogStore;
import dev.muro.sql.plan.SystemView;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.KvClient;
import dev.muro.types.ClusterAccess;
import java.util.List;

/** The parts of a node that statements use. */
public record EngineServices(
    Clock clock,
    ResourceControls controls,
    KvClient client,
    GroupDirectory directory,
    CatalogStore catalogStore,
    CatalogLeases leases,
    SchemaChanger schemaChanger,
    RewriteService rewrites,
    FirstLoadLayout firstLoads,
    QueryEngine queries,
    StatementRegistry statements,
    StatisticsService statistics,
    KeyHints hints,
    ProcedureExecutor procedures,
    SessionDirectory sessions,
    AdvisoryLockService advisoryLocks,
    TemporarySchemas temporarySchemas,
    SnapshotConflicts snapshotConflicts,
    AuditLog auditLog,
    ClusterAccess cluster,
    FeedService feed,
    List<SystemView> systemViews) {}
