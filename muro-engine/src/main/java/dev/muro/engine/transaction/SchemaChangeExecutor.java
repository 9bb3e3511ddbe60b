package dev.muro.engine.transaction;

import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.engine.EngineServices;
import dev.muro.engine.ProcedureExecutor;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.schema.SchemaChanger;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.ast.SubscriptionStatement;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.CurrentRole;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one schema statement of {@code owner}: online if it can, and else in its transaction. */
record SchemaChangeExecutor(
    ReadWriteTransaction owner, CompiledStatement statement, StatementContext context) {
  /**
   * Runs the statement, a schema change or the call of a system procedure. {@code
   * transactionSource} supplies a locking transaction.
   */
  StatementResult executeStatement(Supplier<KvTransaction> transactionSource) {
    if (!(statement.getAction() instanceof BoundStatement.Call call)) {
      return StatementResult.ofTag(
          executeChange((BoundStatement.SchemaChange) statement.getAction(), transactionSource));
    }
    ProcedureExecutor procedures = owner.services.procedures();
    if (statement.getSyntax() instanceof SubscriptionStatement change) {
      return procedures.changeSubscription(change, context, owner.options.singleStatement());
    }
    return procedures
        .findSchemaChange(call, context)
        .map(change -> StatementResult.ofTag(executeChange(change, transactionSource)))
        .orElseGet(() -> procedures.callProcedure(call, context, owner.options.singleStatement()));
  }

  /** Returns the command tag. */
  private String executeChange(
      BoundStatement.SchemaChange change, Supplier<KvTransaction> transactionSource) {
    EngineServices services = owner.services;
    boolean isSingleStatement = owner.options.singleStatement();
    try {
      if (change instanceof BoundStatement.Maintenance maintenance) {
        services.statistics().analyzeTables(selectOwnTables(maintenance.tableNames()));
      } else if (isSingleStatement
          && SchemaChanger.canRunOnline(change)
          && prefersOnlineRewrite(change)) {
        awaitLockHolders();
        services.schemaChanger().changeOnline(this::bindChange, change.getCommandTag(), context);
      } else if (isSingleStatement
          && services
              .schemaChanger()
              .detachesLargeChildren(change, statement.getSchema().catalog())) {
        owner.catalog.unpinCatalog();
        awaitLockHolders();
        services
            .schemaChanger()
            .detachChildrenOnline(this::bindChange, change.getCommandTag(), context);
        throw new RetryTransactionException("tables were stored with the removed ones");
      } else {
        OptionalLong rowCount = applyChange(transactionSource.get());
        if (rowCount.isPresent()) {
          return "SELECT " + rowCount.getAsLong();
        }
      }
      return change.getCommandTag();
    } catch (RewriteInProgressException e) {
      throw awaitRewrite(owner, e, isSingleStatement ? change : null);
    }
  }

  /** Waits only for the present holders, since an online change admits new ones while it runs. */
  private void awaitLockHolders() {
    StoredCatalog cached = owner.services.catalogStore().getCache().getCurrent();
    KvTransaction waiter = owner.services.client().begin(KvClient.ANY_SCHEMA_VERSION, null);
    try {
      ExplicitLockWaits.awaitHoldersBefore(
          owner.services, waiter, cached.catalog(), () -> bindChange(cached));
    } finally {
      waiter.rollback();
    }
  }

  private OptionalLong applyChange(KvTransaction transaction) {
    try {
      return new NestedAccess(owner, transaction, context).applyChange(this::bindChange);
    } finally {
      // Only now, since the change is bound again after a wait for the catalog's lock.
      owner.catalog.getChanges().recordStatement(statement.getBound());
    }
  }

  /**
   * Ends {@code owner}, waits for the rewrite of {@code conflict}, and returns the error that
   * replays it.
   */
  static MuroException awaitRewrite(
      ReadWriteTransaction owner,
      RewriteInProgressException conflict,
      BoundStatement.@Nullable SchemaChange standaloneChange) {
    // The rewrite needs the catalog's lock to go on.
    owner.rollback();
    owner.services.rewrites().awaitConflictingJob(conflict.getRewriteId(), standaloneChange);
    return new RetryTransactionException(conflict.getMessage());
  }

  /** Returns true with the catalog unpinned, since a rewrite commits in transactions of its own. */
  private boolean prefersOnlineRewrite(BoundStatement.SchemaChange change) {
    if (owner
        .services
        .schemaChanger()
        .affectsOnlySmallIdleTables(change, statement.getSchema().catalog())) {
      return false;
    }
    owner.catalog.unpinCatalog();
    return true;
  }

  private List<String> selectOwnTables(List<String> tableNames) {
    AccessControl access = AccessControl.of(statement.getSchema().catalog());
    int roleId = CurrentRole.getId(context.getEvaluationContext());
    List<String> ownNames = new ArrayList<>();
    for (String name : tableNames) {
      if (access.hasPrivilegesOf(roleId, access.getAcl(SecuredObject.ofTable(name)).ownerId())) {
        ownNames.add(name);
      } else {
        context.reportNotice("01000", "skipping \"" + name + "\": only its owner can analyze it");
      }
    }
    return ownNames;
  }

  private BoundStatement.SchemaChange bindChange(StoredCatalog locked) {
    return statement.getAction() instanceof BoundStatement.Call call
        ? owner.services.procedures().findSchemaChange(call, context).orElseThrow()
        : statement.bindChange(locked, context.getEvaluationContext());
  }
}
