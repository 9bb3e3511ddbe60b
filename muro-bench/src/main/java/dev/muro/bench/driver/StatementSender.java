package dev.muro.bench.driver;

import dev.muro.bench.cluster.FailoverConnection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.List;

/** Sends SQL with {@code ?} placeholders, either prepared or with its values in the text. */
record StatementSender(FailoverConnection connection, boolean usesLiterals) {
  /** Returns the executed statement, which is positioned at its first result. */
  Statement sendStatement(String sql, List<?> values) throws SQLException {
    if (usesLiterals) {
      Statement statement = connection.getSimpleStatement();
      statement.execute(formatLiterals(sql, values));
      return statement;
    }
    PreparedStatement statement = connection.prepare(sql);
    for (int index = 0; index < values.size(); index++) {
      statement.setObject(index + 1, values.get(index));
    }
    statement.execute();
    return statement;
  }

  /** Replaces each question mark of {@code sql} by the next of {@code values}, as psycopg2 does. */
  static String formatLiterals(String sql, List<?> values) {
    StringBuilder text = new StringBuilder();
    int position = 0;
    for (Object value : values) {
      int placeholder = sql.indexOf('?', position);
      text.append(sql, position, placeholder)
          .append(
              switch (value) {
                case String string -> "'" + string.replace("'", "''") + "'";
                case OffsetDateTime time -> "'" + time.toInstant() + "'::timestamptz";
                default -> value;
              });
      position = placeholder + 1;
    }
    return text.append(sql, position, sql.length()).toString();
  }
}
