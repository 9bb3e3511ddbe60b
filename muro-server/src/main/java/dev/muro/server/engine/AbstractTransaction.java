package dev.muro.server.engine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.replica.GroupRoute;
import dev.muro.server.schema.OpenTransactions;
import dev.muro.server.schema.StoredCatalog;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.StaleSchemaException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all transactions share: one catalog version, and the errors that clients get. */
abstract sealed class AbstractTransaction implements EngineTransaction
    permits ReadOnlyTransaction, ReadWriteTransaction {
  final EngineServices services;
  final TransactionOptions options;

  /** The catalog of the first statement, with the changes of this transaction. */
  @Nullable StoredCatalog schema;

  /**
   * Makes rewrites wait for this transaction; null if a fence would only cause an unnoticed replay.
   */
  private OpenTransactions.@Nullable Registration registration;

  AbstractTransaction(EngineServices services, TransactionOptions options) {
    this.services = services;
    // Each attempt has a write buffer, so a chain of replays must not stay reachable.
    this.options = options.withoutPreviousAttempt();
  }

  /** Returns {@code prepared}, bound to this transaction's catalog. */
  final CompiledStatement pinSchema(PreparedStatement prepared) {
    CompiledStatement statement = (CompiledStatement) prepared;
    if (schema == null && options.singleStatement()) {
      schema = statement.getSchema();
    }
    return statement.rebind(schema == null ? registerTransaction() : schema);
  }

  /**
   * Moves this transaction, which has read nothing yet, to the newest catalog, and keeps rewrites
   * from fencing that.
   */
  final StoredCatalog registerTransaction() {
    if (registration == null) {
      registration = services.rewrites().getOpenTransactions().register(options.readOnly());
    }
    schema = registration.getSchema();
    return schema;
  }

  /** Keeps only the rewrites of {@code spans} waiting for this registered transaction. */
  final void restrictRegistration(List<Span> spans) {
    Objects.requireNonNull(registration, "registration").restrictToSpans(spans);
  }

  /** Passes the registration to {@code update}, if there is one. */
  final void updateRegistration(Consumer<OpenTransactions.Registration> update) {
    if (registration != null) {
      update.accept(registration);
    }
  }

  final void unregisterTransaction() {
    if (registration != null) {
      registration.close();
    }
  }

  final StatementResult createResult(
      CompiledStatement statement, long startedAtNanos, ResultCursor cursor) {
    // The session fetches nothing from CALL or DO, whose read-only cursor runs on demand.
    boolean hasUnfetchedRow = statement.getResultColumns().isEmpty();
    while (hasUnfetchedRow) {
      hasUnfetchedRow = cursor.nextRow() != null;
    }
    return new StatementResult() {
      private long rowCount;
      private boolean isRecorded;

      @Override
      public @Nullable Object @Nullable [] fetchRow() {
        try {
          @Nullable Object[] row = cursor.nextRow();
          if (row == null) {
            recordExecution();
          } else {
            rowCount++;
          }
          return row;
        } catch (MuroException e) {
          throw translateError(e);
        }
      }

      @Override
      public String getCommandTag() {
        return statement.formatCommandTag(cursor.getAffectedRowCount());
      }

      @Override
      public void close() {
        cursor.close();
        recordExecution();
      }

      private void recordExecution() {
        if (!isRecorded) {
          isRecorded = true;
          statement.recordExecution(
              services.clock().getMonotonicNanos() - startedAtNanos,
              Math.max(rowCount, cursor.getAffectedRowCount()),
              cursor.getWideAreaBytes());
        }
      }
    };
  }

  /** Turns a failure of the key-value layer into one in the terms of SQL. May block. */
  MuroException translateError(MuroException error) {
    return switch (error) {
      case StaleSchemaException stale -> {
        // The schema change may be waiting for this transaction's locks.
        rollback();
        services.catalogStore().awaitVersion(stale.getMinimumVersion());
        yield new RetryTransactionException(stale.getMessage());
      }
      case GroupUnavailableException unavailable -> nameFragments(unavailable);
      default -> error;
    };
  }

  private MuroException nameFragments(GroupUnavailableException error) {
    GroupRoute route = services.directory().getLayout().findGroup(error.getGroupId());
    List<Span> groupSpans = route == null ? List.of() : route.descriptor().spans();
    Catalog catalog = services.catalogStore().getCache().getCatalog();
    List<String> tableNames =
        catalog.tables().values().stream()
            .filter(
                table ->
                    table.listSpans().stream()
                        .anyMatch(span -> groupSpans.stream().anyMatch(span::overlaps)))
            .map(TableDescriptor::name)
            .toList();
    String owners = tableNames.isEmpty() ? "the catalog" : String.join(", ", tableNames);
    return new MuroException(
        error.getSqlState(), error.getMessage() + ", which belong to " + owners, error);
  }
}
