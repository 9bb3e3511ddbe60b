package dev.muro.bench.bank;

import java.io.IOException;
import java.io.Writer;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Times the audits in DuckDB with all data in this process's memory: the limit of audit speed. */
public final class DuckDbAudits {
  /** The audits use no index, and building them would take most of the time. */
  private static final Pattern CONSTRAINTS =
      Pattern.compile(
          ", CHECK \\(.*?\\)|,\\s+PRIMARY KEY \\(.*?\\)| PRIMARY KEY| UNIQUE| REFERENCES \\w+");

  private DuckDbAudits() {}

  /**
   * Returns each audit's median time in seconds, by name.
   *
   * @param driverJar DuckDB's JDBC driver
   * @param scratchDirectory holds one table's text at a time
   * @throws SQLException also if an answer is wrong
   */
  public static Map<String, Double> measureAudits(
      Bank bank, Path driverJar, Path scratchDirectory, int repeatCount)
      throws IOException, SQLException {
    try (URLClassLoader loader = new URLClassLoader(new URL[] {driverJar.toUri().toURL()});
        Connection connection = connectInMemory(loader, driverJar);
        Statement statement = connection.createStatement()) {
      loadTables(bank, statement, scratchDirectory.resolve("duckdb-table.tsv"));
      List<Audit> audits = new ArrayList<>(Audit.createAll(bank));
      audits.add(Audit.createTrialBalance(bank));
      Map<String, Double> medianSeconds = new TreeMap<>();
      for (Audit audit : audits) {
        double[] seconds = new double[repeatCount];
        for (int index = 0; index < repeatCount; index++) {
          seconds[index] = timeAudit(audit, statement);
        }
        Arrays.sort(seconds);
        medianSeconds.put(audit.name(), seconds[repeatCount / 2]);
      }
      return medianSeconds;
    }
  }

  private static Connection connectInMemory(ClassLoader loader, Path driverJar)
      throws SQLException {
    for (Driver driver : ServiceLoader.load(Driver.class, loader)) {
      if (driver.acceptsURL("jdbc:duckdb:")) {
        return driver.connect("jdbc:duckdb:", new Properties());
      }
    }
    throw new IllegalArgumentException(driverJar + " is not DuckDB's JDBC driver");
  }

  private static void loadTables(Bank bank, Statement statement, Path file)
      throws IOException, SQLException {
    for (String definition : BankLoader.SCHEMA) {
      if (definition.startsWith("CREATE TABLE")) {
        statement.execute(CONSTRAINTS.matcher(definition).replaceAll(""));
      }
    }
    try {
      for (TableSources.TableSource table : new TableSources(bank).listTables()) {
        try (Writer writer = Files.newBufferedWriter(file)) {
          StringBuilder lines = new StringBuilder();
          for (int index = 0; index < table.indexCount(); index++) {
            lines.setLength(0);
            table.formatter().accept(lines, index);
            writer.append(lines);
          }
        }
        statement.execute(
            "COPY %s FROM '%s' (DELIMITER '\t', HEADER false)"
                .formatted(table.name(), file.toString().replace("'", "''")));
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static double timeAudit(Audit audit, Statement statement) throws SQLException {
    long startNanos = System.nanoTime();
    try (ResultSet rows = statement.executeQuery(audit.sql())) {
      List<String> formattedRows = Audit.formatRows(rows);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      if (!audit.matchesRows(formattedRows)) {
        throw new SQLException("in DuckDB, " + audit.describeDifference(formattedRows));
      }
      return seconds;
    }
  }
}
