package dev.muro.subscription;

import static java.util.Objects.requireNonNull;

import dev.muro.backup.SecretCipher;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * A replication connection to the source of a subscription. Its methods block, and fail with the
 * source's SQLSTATE. Only {@link #close} is thread-safe.
 */
final class SourceConnection implements AutoCloseable {
  /** The longest silence of a source that should answer at once. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A new slot waits for the source's running transactions, and a filtered COPY for its next row.
   */
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

  /** These make the text of values exact, and make row security an error instead of a filter. */
  private static final String SESSION_SETUP =
      "SET datestyle = ISO; SET intervalstyle = postgres; SET extra_float_digits = 3; SET search_path = '';"
          + " SET row_security = off; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0;"
          + " SET standard_conforming_strings = on";

  private static final String PUBLISHED_TABLES =
      """
      pg_catalog.pg_publication_tables p JOIN pg_catalog.pg_namespace n ON n.nspname = p.schemaname
      JOIN pg_catalog.pg_class c ON c.relnamespace = n.oid AND c.relname = p.tablename
      """;

  private final Connection connection;

  /** A call of the driver. */
  @FunctionalInterface
  interface Call<T extends @Nullable Object> {
    T run() throws SQLException;
  }

  /** The tables that were published at a moment after {@code lsn}. */
  record PublishedTables(long lsn, Map<Integer, Subscription.TableName> namesByOid) {}

  /** The query for the published rows of a table, and the names of its columns. */
  record PublishedRows(List<String> columnNames, String query) {}

  /** Connects. Without {@code application_name}, the source shows {@code subscriptionName}. */
  SourceConnection(String subscriptionName, ConnectionString target, SecretCipher secrets) {
    Map<String, String> parameters = target.parameters();
    String host = requireNonNull(parameters.get("host"));
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setServerNames(new String[] {host.contains(":") ? "[" + host + "]" : host});
    source.setPortNumbers(new int[] {Integer.parseInt(parameters.getOrDefault("port", "5432"))});
    source.setUser(parameters.get("user"));
    source.setDatabaseName(parameters.getOrDefault("dbname", parameters.get("user")));
    source.setPassword(secrets.decryptValue(target.encryptedPassword()));
    source.setApplicationName(parameters.getOrDefault("application_name", subscriptionName));
    source.setConnectTimeout(Integer.parseInt(parameters.getOrDefault("connect_timeout", "10")));
    source.setSocketTimeout((int) RESPONSE_TIMEOUT.toSeconds());
    source.setOptions(parameters.get("options"));
    source.setSslMode(parameters.get("sslmode"));
    source.setSslRootCert(parameters.get("sslrootcert"));
    source.setTcpKeepAlive(true);
    source.setReplication("database");
    source.setAssumeMinServerVersion("10");
    source.setPreferQueryMode(PreferQueryMode.SIMPLE);
    connection = callSource(source::getConnection);
    try {
      runCommand(SESSION_SETUP);
    } catch (MuroException e) {
      close();
      throw e;
    }
  }

  /** Runs {@code call}, and translates its error. */
  static <T extends @Nullable Object> T callSource(Call<T> call) {
    try {
      return call.run();
    } catch (SQLException e) {
      SqlState state =
          Stream.of(SqlState.values())
              .filter(candidate -> candidate.getCode().equals(e.getSQLState()))
              .findFirst()
              .orElse(SqlState.CONNECTION_FAILURE);
      // A job's 57014 and 57P03 are about this cluster.
      throw new MuroException(
          state.getCode().startsWith("57") ? SqlState.CONNECTION_FAILURE : state,
          "the subscription's source has failed: " + e.getMessage());
    }
  }

  static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String quoteLiteral(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  private static String quoteLiterals(List<String> texts) {
    return texts.stream().map(SourceConnection::quoteLiteral).collect(Collectors.joining(", "));
  }

  static String formatLsn(long lsn) {
    return LogSequenceNumber.valueOf(lsn).asString();
  }

  static long parseLsn(@Nullable String text) {
    if (text == null || !text.matches("\\p{XDigit}{1,8}/\\p{XDigit}{1,8}")) {
      throw new MuroException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid LSN \"" + text + "\"");
    }
    return LogSequenceNumber.valueOf(text).asLong();
  }

  /** Returns the rows of the first result of {@code sql}, as text. */
  private List<List<@Nullable String>> runCommand(String sql) {
    return callSource(
        () -> {
          try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            List<List<@Nullable String>> rows = new ArrayList<>();
            ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
            while (result != null && result.next()) {
              List<@Nullable String> row = new ArrayList<>();
              while (row.size() < result.getMetaData().getColumnCount()) {
                row.add(result.getString(row.size() + 1));
              }
              rows.add(row);
            }
            return rows;
          }
        });
  }

  private void allowLongWaits() {
    callSource(
        () -> {
          connection.setNetworkTimeout(Runnable::run, (int) LONG_TIMEOUT.toMillis());
          return true;
        });
  }

  /** Returns the tables of {@code publications}, or fails with 42704 if one of these is absent. */
  PublishedTables listTables(List<String> publications) {
    long lsn = fetchCurrentLsn();
    List<String> absentNames = new ArrayList<>(publications);
    runCommand("SELECT pubname FROM pg_catalog.pg_publication")
        .forEach(row -> absentNames.remove(row.getFirst()));
    if (!absentNames.isEmpty()) {
      throw new MuroException(
          SqlState.UNDEFINED_OBJECT,
          "publication \"" + absentNames.getFirst() + "\" does not exist at the source");
    }
    Map<Integer, Subscription.TableName> namesByOid = new LinkedHashMap<>();
    for (List<@Nullable String> row :
        runCommand(
            "SELECT c.oid, n.nspname, c.relname FROM %s WHERE p.pubname IN (%s) ORDER BY 2, 3"
                .formatted(PUBLISHED_TABLES, quoteLiterals(publications)))) {
      namesByOid.put(
          Integer.parseUnsignedInt(requireNonNull(row.getFirst())),
          new Subscription.TableName(requireNonNull(row.get(1)), requireNonNull(row.get(2))));
    }
    return new PublishedTables(lsn, namesByOid);
  }

  /** Fails with 55000 if the slot has discarded commits from {@code lsn} on. */
  void checkSlotPosition(String slotName, long lsn) {
    for (List<@Nullable String> row :
        runCommand(
            "SELECT confirmed_flush_lsn FROM pg_catalog.pg_replication_slots WHERE slot_name = "
                + quoteLiteral(slotName))) {
      if (row.getFirst() != null && parseLsn(row.getFirst()) > lsn) {
        throw new MuroException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "slot \"%s\" begins at %s, after the applied LSN %s, so changes may be missing; create the subscription again"
                .formatted(slotName, row.getFirst(), formatLsn(lsn)));
      }
    }
  }

  /** Describes what {@code publications} send of {@code listed}, or fails with 42P01 if nothing. */
  PublishedRows describeRows(Subscription.Table listed, List<String> publications) {
    Subscription.TableName table = listed.name();
    boolean hasFilters = callSource(() -> connection.getMetaData().getDatabaseMajorVersion()) >= 15;
    List<List<@Nullable String>> columns =
        runCommand(
            """
            SELECT a.attname, c.relkind = 'p', %s FROM %s
            JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid
            WHERE p.pubname IN (%s) AND c.oid = %s AND p.schemaname = %s AND p.tablename = %s
              AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = '' AND %s
            ORDER BY a.attnum
            """
                .formatted(
                    hasFilters ? "coalesce(p.rowfilter, 'true')" : "'true'",
                    PUBLISHED_TABLES,
                    quoteLiterals(publications),
                    Integer.toUnsignedString(listed.sourceOid()),
                    quoteLiteral(table.schema()),
                    quoteLiteral(table.name()),
                    hasFilters ? "a.attname = ANY (p.attnames)" : "true"));
    if (columns.isEmpty()) {
      throw new MuroException(
          SqlState.UNDEFINED_TABLE,
          "the source no longer publishes table "
              + table
              + "; run ALTER SUBSCRIPTION ... REFRESH PUBLICATION");
    }
    List<String> names =
        columns.stream().map(row -> requireNonNull(row.getFirst())).distinct().toList();
    return new PublishedRows(
        names,
        "SELECT %s FROM %s %s WHERE %s"
            .formatted(
                names.stream()
                    .map(SourceConnection::quoteIdentifier)
                    .collect(Collectors.joining(", ")),
                "t".equals(columns.getFirst().get(1)) ? "" : "ONLY",
                table.toSql(),
                columns.stream()
                    .map(row -> "(" + row.getLast() + ")")
                    .distinct()
                    .collect(Collectors.joining(" OR "))));
  }

  void createSlot(String name) {
    allowLongWaits();
    runCommand(
        "CREATE_REPLICATION_SLOT " + quoteIdentifier(name) + " LOGICAL pgoutput NOEXPORT_SNAPSHOT");
  }

  /** Waits until no consumer uses the slot, and drops it. Does nothing if it is absent. */
  void dropSlot(String name) {
    try {
      runCommand("DROP_REPLICATION_SLOT " + quoteIdentifier(name) + " WAIT");
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.UNDEFINED_OBJECT) {
        throw e;
      }
    }
  }

  /** Begins a transaction that sees exactly the commits before the returned LSN. */
  long beginSnapshot() {
    allowLongWaits();
    runCommand("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
    String slotName = "muro_copy_" + UUID.randomUUID().toString().replace("-", "");
    return parseLsn(
        runCommand(
                "CREATE_REPLICATION_SLOT " + slotName + " TEMPORARY LOGICAL pgoutput USE_SNAPSHOT")
            .getFirst()
            .get(1));
  }

  /** Passes each line of {@code rows} to {@code sink}, in the text format of COPY. */
  void copyRows(PublishedRows rows, Consumer<byte[]> sink) {
    CopyOut output =
        callSource(
            () ->
                connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (" + rows.query() + ") TO STDOUT"));
    Call<byte @Nullable []> reader = output::readFromCopy;
    for (byte[] line = callSource(reader); line != null; line = callSource(reader)) {
      sink.accept(line);
    }
  }

  /** Returns an LSN that is after every commit which the source has acknowledged as durable. */
  long fetchCurrentLsn() {
    return parseLsn(runCommand("IDENTIFY_SYSTEM").getFirst().get(2));
  }

  /** Starts to receive the commits from {@code lsn} on. No other command can follow. */
  PGReplicationStream openStream(String slotName, List<String> publications, long lsn) {
    String names =
        publications.stream()
            .map(SourceConnection::quoteIdentifier)
            .collect(Collectors.joining(","));
    return callSource(
        () ->
            connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(quoteIdentifier(slotName))
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", names.replace("'", "''"))
                .withStartPosition(LogSequenceNumber.valueOf(lsn))
                // The driver would confirm commits that are received but not applied.
                .withAutomaticFlush(false)
                .start());
  }

  /** Closes the socket, which also fails a call that another thread is blocked in. */
  @Override
  public void close() {
    callSource(
        () -> {
          connection.abort(Runnable::run);
          return true;
        });
  }
}
