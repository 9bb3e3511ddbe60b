package dev.muro.server.admin;

import dev.muro.allocator.AllocatorControl;
import dev.muro.backup.BackupService;
import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.MuroException;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.engine.ProcedureExecutor;
import dev.muro.engine.batch.BatchService;
import dev.muro.jobs.JobService;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.PlacementStore;
import dev.muro.sql.ast.SubscriptionStatement;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.SystemProcedure;
import dev.muro.subscription.SubscriptionService;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The procedures of the schema {@code muro}. Thread-safe. */
public final class SystemProcedures implements ProcedureExecutor {
  private final Map<SystemProcedure, ProcedureDefinition> definitions = new LinkedHashMap<>();
  private final Supplier<SubscriptionService> subscriptions;

  public SystemProcedures(
      ClusterTopology topology,
      GroupDirectory directory,
      AllocatorControl control,
      CatalogStore catalogStore,
      JobService jobs,
      Supplier<BatchService> batches,
      Supplier<SubscriptionService> subscriptions,
      SliceProcedures slices,
      BackupService backups,
      PlacementStore placements,
      SequenceAllocator sequences) {
    this.subscriptions = subscriptions;
    Supplier<Catalog> catalog =
        () -> {
          catalogStore.refreshCache();
          return catalogStore.getCache().getCatalog();
        };
    Stream.of(
            JobProcedures.defineProcedures(jobs, batches),
            slices.defineProcedures(),
            BackupProcedures.defineProcedures(backups),
            new PolicyProcedures(topology, control, placements, catalog).defineProcedures(),
            new RecoveryProcedures(catalogStore, sequences, catalog).defineProcedures(),
            new DryRunProcedures(topology, control, catalog).defineProcedures(),
            new MoveProcedures(
                    topology, directory, control, catalog, catalogStore::checkSystemGroupWritable)
                .defineProcedures())
        .flatMap(List::stream)
        .forEach(definition -> definitions.put(definition.toSystemProcedure(), definition));
  }

  @Override
  public List<SystemProcedure> listProcedures() {
    return List.copyOf(definitions.keySet());
  }

  @Override
  public Optional<BoundStatement.SchemaChange> findSchemaChange(
      BoundStatement.Call call, StatementContext context) {
    return Objects.requireNonNull(definitions.get(call.procedure()))
        .findSchemaChange(call.arguments(), context);
  }

  @Override
  public StatementResult callProcedure(
      BoundStatement.Call call, StatementContext context, boolean aloneInTransaction) {
    checkAlone("CALL muro." + call.procedure().name(), aloneInTransaction);
    ProcedureDefinition definition = Objects.requireNonNull(definitions.get(call.procedure()));
    return StatementResult.ofAppliedChange(definition.runBody(call.arguments(), context), "CALL");
  }

  @Override
  public StatementResult changeSubscription(
      SubscriptionStatement statement, StatementContext context, boolean aloneInTransaction) {
    checkAlone(statement.getCommandTag(), aloneInTransaction);
    subscriptions.get().applyStatement(statement, context);
    return StatementResult.ofAppliedChange(List.of(), statement.getCommandTag());
  }

  private static void checkAlone(String command, boolean aloneInTransaction) {
    if (!aloneInTransaction) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION, command + " cannot run inside a transaction block");
    }
  }

  static MuroException createInvalidArgument(String message) {
    return new MuroException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  static SiteId resolveSite(ClusterTopology topology, String name) {
    return topology.getSites().stream()
        .filter(site -> topology.getSiteName(site).equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_OBJECT, "site \"" + name + "\" does not exist"));
  }
}
