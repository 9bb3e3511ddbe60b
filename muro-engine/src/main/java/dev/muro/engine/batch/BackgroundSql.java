package dev.muro.engine.batch;

import dev.muro.engine.EngineServices;
import dev.muro.engine.SqlEngine;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.CurrentRole;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs single statements of the engine itself, as the bootstrap role. All methods block. */
public record BackgroundSql(EngineServices services) {
  /** Runs and commits {@code sql}, which has no parameters. */
  public void executeChange(String sql, SearchPath path) {
    var _ = execute(sql, path, /* isReadOnly= */ false, List.of(), new Object[0]);
  }

  /** Returns the first row of {@code query}, or null if it has none. */
  public @Nullable Object @Nullable [] readFirstRow(
      String query, List<SqlType> parameterTypes, @Nullable Object[] parameters) {
    return execute(query, SearchPath.DEFAULT, /* isReadOnly= */ true, parameterTypes, parameters);
  }

  private @Nullable Object @Nullable [] execute(
      String sql,
      SearchPath path,
      boolean isReadOnly,
      List<SqlType> parameterTypes,
      @Nullable Object[] parameters) {
    SqlEngine engine = new SqlEngine(services);
    PreparedStatement statement =
        engine.prepare(SqlParser.parseWithText(sql).getFirst(), parameterTypes, path);
    EngineTransaction transaction =
        engine.begin(
            new TransactionOptions(isReadOnly, isReadOnly, true, false, Duration.ZERO, null));
    Settings settings = Settings.createDefaults(CurrentRole.addBootstrapIdentity(Map.of()));
    @Nullable Object[] row;
    try (StatementResult result =
        transaction.execute(
            statement, new BackgroundSession(settings, services.clock(), parameters))) {
      row = isReadOnly ? result.fetchRow() : null;
      row = row == null ? null : row.clone();
    } catch (RuntimeException failure) {
      transaction.rollback();
      throw failure;
    }
    transaction.commit();
    return row;
  }
}
