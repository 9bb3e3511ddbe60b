package dev.muro.engine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.MemoryUse;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.statement.StatementFile;
import dev.muro.engine.statement.UnboundStatement;
import dev.muro.engine.transaction.ReadOnlyTransaction;
import dev.muro.engine.transaction.ReadWriteTransaction;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.spill.SpillingRowList;
import dev.muro.pgwire.engine.AdvisoryLockHolder;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.ReplicationSession;
import dev.muro.pgwire.engine.RowStore;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.pgwire.engine.SpilledText;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.BindException;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.parser.SqlParser;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the statements of sessions and begins their transactions. */
public final class SqlEngine implements Engine {

  private static final String CLASS_LOADING_QUERY =
      """
      SELECT a % 2, count(*), sum(b * 1.5) FROM generate_series(1, 9) a
      JOIN generate_series(1, 9) b ON a = b WHERE a > 1 GROUP BY 1 ORDER BY 1
      """;

  private final EngineServices services;

  public SqlEngine(EngineServices services) {
    this.services = services;
  }

  /**
   * Loads the classes that parse, bind and plan. Otherwise the first statements of all sessions
   * wait for that, and neither a cancellation nor their deadline for 57P03 ends the wait.
   */
  public void loadStatementClasses() {
    SourceStatement query = SqlParser.parseWithText(CLASS_LOADING_QUERY).getFirst();
    var _ =
        new CompiledStatement(
                services,
                new UnboundStatement(query, List.of(), SearchPath.DEFAULT),
                StoredCatalog.EMPTY)
            .getPlan(false, EvaluationContext.EMPTY);
  }

  @Override
  public PreparedStatement prepare(
      SourceStatement source, List<SqlType> declaredParameterTypes, SearchPath searchPath) {
    UnboundStatement statement = new UnboundStatement(source, declaredParameterTypes, searchPath);
    StoredCatalog cached = services.catalogStore().getCache().getCurrent();
    try {
      return new CompiledStatement(services, statement, cached);
    } catch (BindException e) {
      if (!e.dependsOnCatalog()) {
        throw e;
      }
      // Another node may have just created what the statement names.
      try {
        services.catalogStore().refreshCache();
      } catch (GroupUnavailableException unavailable) {
        // The cache may be old, or empty after the loss of the disk, so it proves no name absent.

        throw new MuroException(
            unavailable.getSqlState(),
            unavailable.getMessage()
                + ", which belong to the catalog; in the cached catalog, "
                + e.getMessage(),
            unavailable);
      }
      StoredCatalog refreshed = services.catalogStore().getCache().getCurrent();
      Catalog catalog = refreshed.catalog();
      if (catalog.version() == cached.catalog().version()) {
        throw e;
      }
      return new CompiledStatement(services, statement, refreshed);
    }
  }

  @Override
  public @Nullable SpilledText trySpillText(String text) {
    MemoryLedger ledger = services.controls().memory();
    return ledger.getReservedBytes(MemoryUse.SESSIONS) < ledger.getUseLimitBytes() / 4
        ? null
        : StatementFile.tryWrite(services.queries().getTaskService().getMemoryPool(), text);
  }

  @Override
  public UnaryOperator<String> createIdentifierResolver() {
    return new LongNames(services.catalogStore().getCache().getCatalog())::resolveIdentifier;
  }

  @Override
  public void awaitCurrentSchema() {
    Futures.await(
        services.client().applyDeadline(services.leases().catalog().findRequiredVersion()));
  }

  @Override
  public CachedRoles awaitRoles() {
    return new PrivilegeSource(services).awaitRoles();
  }

  @Override
  public void startBatch(Cancellation cancellation) {
    services.client().startStatement(cancellation);
  }

  @Override
  public void setReadConfirmation(boolean isRequired) {
    services.client().setReadConfirmation(isRequired);
  }

  @Override
  public void refreshSchema() {
    services.catalogStore().refreshCache();
  }

  @Override
  public long getSchemaVersion() {
    return services.catalogStore().getCache().getCatalog().version();
  }

  @Override
  public EngineTransaction begin(TransactionOptions options) {
    return options.readOnly()
        ? new ReadOnlyTransaction(services, options)
        : new ReadWriteTransaction(services, options);
  }

  @Override
  public AdvisoryLockHolder createLockHolder(int processId, Runnable lossListener) {
    return services.advisoryLocks().createHolder(processId, lossListener);
  }

  @Override
  public ReplicationSession createReplicationSession(int processId) {
    return services
        .feed()
        .createSession(processId, () -> new PrivilegeSource(services).awaitCatalog(false, true));
  }

  @Override
  public String allocateTemporarySchema() {
    return services.temporarySchemas().allocateName();
  }

  @Override
  public void discardTemporarySchema(String schema) {
    services.temporarySchemas().releaseName(schema);
  }

  @Override
  public RowStore createRowStore() {
    MemoryAccount memory = new MemoryAccount(services.queries().getTaskService().getMemoryPool());
    SpillingRowList rows = new SpillingRowList(memory, CancellationScope::checkCancellation, 1);
    return new RowStore() {
      @Override
      public List<@Nullable Object[]> getRows() {
        return rows;
      }

      @Override
      public void close() {
        memory.close();
      }
    };
  }

  @Override
  public AuditLog getAuditLog() {
    return services.auditLog();
  }

  @Override
  public SessionDirectory getSessionDirectory() {
    return services.sessions();
  }
}
