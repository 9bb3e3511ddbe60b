package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import org.jspecify.annotations.Nullable;

/** Fails what would miss a schema change of an advisory lock's previous holder. */
final class CatalogAtLock {
  private @Nullable CompiledStatement runningStatement;

  /** The catalog when the last lock was granted. */
  private Catalog granted = Catalog.EMPTY;

  void recordExecution(CompiledStatement statement) {
    runningStatement = statement;
  }

  /** The routines of the running statement go on after the grant. */
  void recordGrant(Catalog newest) {
    granted = newest;
    if (runningStatement != null && runningStatement.getBound().effects().callsRoutines()) {
      checkStatement(runningStatement);
    }
  }

  void checkStatement(CompiledStatement statement) {
    Catalog used = statement.getSchema().catalog();
    if (granted.version() > used.version()
        && !statement.getDependencies().areUnchanged(used, granted)) {
      throw new RetryTransactionException("the schema changed before an advisory lock was granted");
    }
  }
}
