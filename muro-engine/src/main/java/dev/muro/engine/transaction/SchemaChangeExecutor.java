package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.schema.SchemaChanger;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.CurrentRole;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs one schema statement of {@code owner}: online if it can, and else under the catalog's lock.
 */
record SchemaChangeExecutor(
    ReadWriteTransaction owner, CompiledStatement statement, StatementContext context) {
  /**
   * Runs {@code change}, the statement's action. {@code transactionSource} supplies a locking
   * transaction.
   */
  void executeChange(
      BoundStatement.SchemaChange change, Supplier<KvTransaction> transactionSource) {
    EngineServices services = owner.services;
    boolean isSingleStatement = owner.options.singleStatement();
    try {
      if (change instanceof BoundStatement.Maintenance maintenance) {
        services.statistics().analyzeTables(selectOwnTables(maintenance.tableNames()));
      } else if (isSingleStatement
          && SchemaChanger.canRunOnline(change)
          && prefersOnlineRewrite(change)) {
        services.schemaChanger().changeOnline(this::bindChange, change.getCommandTag(), context);
      } else {
        applyInTransaction(transactionSource.get());
      }
    } catch (RewriteInProgressException e) {
      // The rewrite needs the catalog's lock to go on.
      owner.rollback();
      services.rewrites().awaitConflictingJob(e.getRewriteId(), isSingleStatement ? change : null);
      throw new RetryTransactionException(e.getMessage());
    }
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

  private void applyInTransaction(KvTransaction transaction) {
    SchemaTransaction changes = owner.catalog.lockCatalog(transaction);
    Catalog before = changes.getSchema().catalog();
    BoundStatement.SchemaChange change = bindChange(changes.getSchema());
    TransactionTriggers triggers = owner.getTriggers();
    if (change instanceof BoundStatement.Truncate truncate) {
      triggers.truncateTables(truncate, changes, () -> changes.applyChange(change, context));
    } else {
      changes.applyChange(change, context);
    }
    triggers.checkNoPendingChecks(before, changes.getSchema().catalog());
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
    return statement.bindChange(locked, context.getEvaluationContext());
  }
}
