package dev.muro.server.status;

import dev.muro.planner.workload.StatementSummary;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Defines {@code muro.statements}. */
final class StatementView {
  /** Bounds a node's response; its other statements account for little time. */
  private static final int MAX_STATEMENTS_PER_NODE = 200;

  record Row(String siteName, StatementSummary summary) {}

  private StatementView() {}

  static ViewDefinition<Row> defineStatements(AdminService admin) {
    return new ViewDefinition<>("statements", () -> listRows(admin))
        .addColumn(
            "fingerprint",
            SqlType.TEXT,
            row -> HexFormat.of().toHexDigits(row.summary().fingerprint()))
        .addColumn("site", SqlType.TEXT, Row::siteName)
        .addColumn("query", SqlType.TEXT, row -> row.summary().normalizedText())
        .addColumn("calls", SqlType.INT8, row -> row.summary().executionCount())
        .addColumn("row_count", SqlType.INT8, row -> row.summary().rowCount())
        .addColumn("total_ms", SqlType.FLOAT8, row -> row.summary().elapsedNanos() / 1e6)
        .addColumn(
            "mean_ms",
            SqlType.FLOAT8,
            row -> row.summary().elapsedNanos() / 1e6 / row.summary().executionCount())
        .addColumn(
            "predicted_ms",
            SqlType.FLOAT8,
            row -> row.summary().predicted().responseSeconds() * 1e3)
        .addColumn(
            "mean_wan_bytes",
            SqlType.FLOAT8,
            row ->
                row.summary().measuredCount() == 0
                    ? null
                    : (double) row.summary().wideAreaBytes() / row.summary().measuredCount())
        .addColumn(
            "predicted_wan_bytes",
            SqlType.FLOAT8,
            row -> row.summary().predicted().wideAreaBytes());
  }

  private static List<Row> listRows(AdminService admin) {
    List<Row> rows = new ArrayList<>();
    admin
        .listStatementsBySite(MAX_STATEMENTS_PER_NODE)
        .value()
        .forEach(
            (site, summaries) -> summaries.forEach(summary -> rows.add(new Row(site, summary))));
    return rows;
  }
}
