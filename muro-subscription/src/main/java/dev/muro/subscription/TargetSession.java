package dev.muro.subscription;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.access.AccessControl;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.SqlEngine;
import dev.muro.engine.batch.BackgroundSession;
import dev.muro.engine.transaction.ReadWriteTransaction;
import dev.muro.jobs.JobRecord;
import dev.muro.pgwire.copy.CopyInputParser;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.session.FailureKind;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SqlParser;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the statements of a subscription in this cluster, as its owner. Not thread-safe. */
final class TargetSession {
  private static final int MAX_STATEMENT_COUNT = 512;
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final EngineServices services;
  private final SqlEngine engine;
  private final Settings settings;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  /** The running attempt, or the last one. */
  private @Nullable ReadWriteTransaction transaction;

  TargetSession(SubscriptionContext context, JobRecord job) {
    services = context.services();
    engine = new SqlEngine(services);
    int ownerId = Subscription.of(job).ownerId();
    settings =
        Settings.createDefaults(
            Map.of(
                SessionValues.SUBSCRIPTION, job.name(),
                SessionValues.USER_ID, Integer.toString(ownerId),
                SessionValues.ROLE_ID, Integer.toString(ownerId),
                SessionValues.USER,
                    AccessControl.of(context.getCachedCatalog()).getRoleName(ownerId, Map.of()),
                SearchPath.SETTING_NAME, ""));
  }

  Map<String, String> getSettings() {
    return settings.getValues();
  }

  /**
   * Commits what {@code body} executes, and repeats it after a conflict. With {@code isSingleCopy},
   * that is one call of {@link #copyRows}.
   */
  void runTransaction(boolean isSingleCopy, Runnable body) {
    transaction = null;
    for (int attemptCount = 1; ; attemptCount++) {
      ReadWriteTransaction attempt =
          new ReadWriteTransaction(
              services,
              new TransactionOptions(
                  false,
                  false,
                  isSingleCopy,
                  !isSingleCopy && attemptCount == 1,
                  Duration.ZERO,
                  transaction));
      transaction = attempt;
      try {
        try {
          body.run();
          attempt.runDeferredTriggers();
        } catch (RuntimeException e) {
          rollBack(attempt, e);
          throw e;
        }
        attempt.commit();
        return;
      } catch (MuroException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT
            || !(e.getSqlState() == SqlState.LOCK_NOT_AVAILABLE
                || FailureKind.of(e).permitsReplay(attempt.hasDeferredChecks()))) {
          throw e;
        }
      }
    }
  }

  private static void rollBack(ReadWriteTransaction attempt, RuntimeException failure) {
    try {
      if (failure instanceof MuroException error && FailureKind.of(error) == FailureKind.DATA) {
        // An error that results from inconsistent reads must not stop the subscription.
        attempt.confirmReads();
      }
    } finally {
      attempt.rollback();
    }
  }

  /**
   * Executes {@code sql} with one text array per element of {@code columns}. Returns how many rows
   * it has changed or returned.
   */
  long executeStatement(String sql, List<List<@Nullable String>> columns) {
    PreparedStatement statement = prepareStatement(sql, columns.size());
    Object[] parameters = columns.stream().map(SqlArray::of).toArray();
    try (StatementResult result =
        requireNonNull(transaction).execute(statement, createContext(parameters))) {
      long rowCount = 0;
      while (result.fetchRow() != null) {
        rowCount++;
      }
      String count = result.getCommandTag().substring(result.getCommandTag().lastIndexOf(' ') + 1);
      return count.matches("[0-9]++") ? Long.parseLong(count) : rowCount;
    }
  }

  /** Executes {@code sql}, a COPY FROM STDIN, on the chunks that {@code input} passes on. */
  void copyRows(String sql, Consumer<Consumer<ByteBuffer>> input) {
    PreparedStatement statement = prepareStatement(sql, 0);
    BackgroundSession context = createContext(new Object[0]);
    CopyInputParser parser =
        CopyInputParser.create(
            (Statement.CopyFrom) SqlParser.parse(sql).getFirst(),
            requireNonNull(transaction).beginCopy(statement, context),
            context.getEvaluationContext());
    input.accept(parser::acceptChunk);
    parser.finish();
  }

  /** Passes the running transaction to {@code access}, for keys that belong to no table. */
  <T> T accessKeys(Function<KvTransaction, T> access) {
    return requireNonNull(transaction)
        .accessKeys(prepareStatement("SELECT", 0), createContext(new Object[0]), access);
  }

  private PreparedStatement prepareStatement(String sql, int parameterCount) {
    if (statements.size() >= MAX_STATEMENT_COUNT) {
      statements.clear();
    }
    return statements.compute(
        sql,
        (_, cached) ->
            cached != null && cached.isCurrent()
                ? cached
                : engine.prepare(
                    SqlParser.parseWithText(sql).getFirst(),
                    Collections.nCopies(parameterCount, SqlType.TEXT.getArrayType()),
                    settings.getSearchPath()));
  }

  private BackgroundSession createContext(Object[] parameters) {
    return new BackgroundSession(settings, services.clock(), parameters);
  }
}
