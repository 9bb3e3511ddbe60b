package dev.muro.server.differential;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Field;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.Tuple;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * A pgjdbc session that describes the whole answer to a request in one line.
 *
 * <p>A request is sent as a simple query, unless it has parameters, which are written {@code
 * {{value}}} and have no declared type. Braces directly after a quote start an array literal
 * instead. The data of a COPY follows {@code " <<< "}, with {@code <LF>} and {@code <TAB>}. Rows
 * are sorted unless the request contains {@link #ORDERED}.
 */
public final class SqlClient implements AutoCloseable {
  static final String ORDERED = "/* ordered */";

  private static final Pattern PARAMETER = Pattern.compile("(?<!')\\{\\{(.*?)}}");
  private static final int MAX_ROWS_TEXT_LENGTH = 400;

  /** The OIDs from here on differ between servers. */
  private static final int FIRST_USER_OID = 16_384;

  private final BaseConnection connection;
  private String lastErrorMessage = "";
  private boolean showsNoticeText;

  /** Connects to the database {@code muro} on a loopback port. */
  public SqlClient(int port, String password) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:%d/muro?preferQueryMode=extendedForPrepared";
    connection =
        DriverManager.getConnection(url.formatted(port), "muro", password)
            .unwrap(BaseConnection.class);
    runRequest("SET TimeZone = 'UTC'");
  }

  /** Returns the columns, rows, command tags, notices and error of {@code request}. */
  public String runRequest(String request) {
    AnswerCollector answer = new AnswerCollector(request.contains(ORDERED));
    lastErrorMessage = "";
    try {
      String[] parts = request.split(" <<< ", 2);
      if (parts.length == 2) {
        String data = parts[1].replace("<LF>", "\n").replace("<TAB>", "\t");
        return "COPY " + connection.getCopyAPI().copyIn(parts[0], new StringReader(data));
      }
      if (request.startsWith("COPY") && request.contains(" TO STDOUT")) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        return connection.getCopyAPI().copyOut(request, output)
            + " "
            + output.toString(StandardCharsets.ISO_8859_1);
      }
      executeQuery(request, answer);
    } catch (SQLException e) {
      lastErrorMessage = e.getMessage();
      answer.parts.add(formatError(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return String.join("; ", answer.parts);
  }

  /** Returns the rows of {@code sql} in text format. */
  public List<List<String>> readRows(String sql) {
    AnswerCollector answer = new AnswerCollector(true);
    try {
      executeQuery(sql, answer);
    } catch (SQLException e) {
      throw new IllegalStateException("query failed: " + sql, e);
    }
    return answer.rows;
  }

  /** Adds the message of each notice to the answers. */
  public void showNoticeText() {
    showsNoticeText = true;
  }

  public String getLastErrorMessage() {
    return lastErrorMessage;
  }

  private void executeQuery(String request, AnswerCollector answer) throws SQLException {
    List<String> values = PARAMETER.matcher(request).results().map(m -> m.group(1)).toList();
    QueryExecutor executor = connection.getQueryExecutor();
    Query query =
        executor.createQuery(PARAMETER.matcher(request).replaceAll("?"), false, !values.isEmpty())
            .query;
    ParameterList parameters = query.createParameterList();
    for (int index = 0; index < values.size(); index++) {
      parameters.setStringParameter(index + 1, values.get(index), Oid.UNSPECIFIED);
    }
    int flags =
        QueryExecutor.QUERY_ONESHOT
            | QueryExecutor.QUERY_SUPPRESS_BEGIN
            | QueryExecutor.QUERY_BOTH_ROWS_AND_STATUS
            | (values.isEmpty() ? QueryExecutor.QUERY_EXECUTE_AS_SIMPLE : 0);
    executor.execute(query, parameters, answer, 0, 0, flags);
  }

  private static String formatError(SQLException error) {
    if (!(error instanceof PSQLException reported && reported.getServerErrorMessage() != null)
        && !error.getSQLState().startsWith("08")) {
      throw new IllegalStateException(
          "the driver refused the request before the server saw it", error);
    }
    String text = "error " + error.getSQLState();
    if (error instanceof PSQLException failure && error.getSQLState().startsWith("23")) {
      ServerErrorMessage fields = failure.getServerErrorMessage();
      text +=
          " table=%s column=%s constraint=%s detail=%s"
              .formatted(
                  fields.getTable(),
                  fields.getColumn(),
                  fields.getConstraint(),
                  fields.getDetail());
    }
    return text.replace("\n", "<LF>");
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private final class AnswerCollector extends ResultHandlerBase {
    private final boolean ordered;
    private final List<String> parts = new ArrayList<>();
    private List<List<String>> rows = List.of();

    AnswerCollector(boolean ordered) {
      this.ordered = ordered;
    }

    @Override
    public void handleResultRows(
        Query query, Field[] fields, List<Tuple> tuples, ResultCursor cursor) {
      rows = tuples.stream().map(AnswerCollector::decodeRow).toList();
      List<String> lines = new ArrayList<>(rows.stream().map(r -> String.join("|", r)).toList());
      if (!ordered) {
        lines.sort(null);
      }
      String text = lines.toString().replace("\n", "<LF>");
      if (text.length() > MAX_ROWS_TEXT_LENGTH) {
        text = "[hash %08x]".formatted(text.hashCode());
      }
      parts.add(
          Arrays.stream(fields)
              .map(
                  field ->
                      field.getColumnLabel()
                          + ":"
                          + (field.getOID() < FIRST_USER_OID ? field.getOID() : "user")
                          + (field.getMod() < 0 ? "" : "/" + field.getMod()))
              .collect(joining(" ", "(", ") " + text)));
    }

    private static List<String> decodeRow(Tuple tuple) {
      return IntStream.range(0, tuple.fieldCount())
          .mapToObj(tuple::get)
          .map(value -> value == null ? "NULL" : new String(value, StandardCharsets.UTF_8))
          .toList();
    }

    @Override
    public void handleCommandStatus(String status, long updateCount, long insertOid) {
      parts.add(status);
    }

    @Override
    public void handleWarning(SQLWarning warning) {
      parts.add(
          "notice " + warning.getSQLState() + (showsNoticeText ? " " + warning.getMessage() : ""));
    }
  }
}
