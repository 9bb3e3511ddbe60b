package dev.muro.server.differential;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** Runs samples of sqllogictest files on PostgreSQL and on Muro, and compares the answers. */
public final class SqlLogicRunner {
  private static final Pattern CREATED_RELATION = Pattern.compile("CREATE (TABLE|VIEW) (\\w+)");

  /** How Muro's answer to a query relates to PostgreSQL's. */
  public enum Outcome {
    EQUAL,
    FAILED_IN_POSTGRES,
    FAILED_ONLY_IN_MURO,
    WRONG_ANSWER
  }

  private record Request(String sql, boolean isQuery) {}

  private final SqlClient postgres;
  private final SqlClient muro;
  private final BiConsumer<Outcome, String> listener;

  /** Creates a runner that reports each query's outcome and a description to {@code listener}. */
  public SqlLogicRunner(SqlClient postgres, SqlClient muro, BiConsumer<Outcome, String> listener) {
    this.postgres = postgres;
    this.muro = muro;
    this.listener = listener;
  }

  /**
   * Runs all statements of {@code file} and up to {@code maxQueryCount} random queries, then drops
   * its tables.
   */
  public void runFile(String file, int maxQueryCount, Random random) {
    List<Request> requests = parseRequests(file);
    long remainingCount = requests.stream().filter(Request::isQuery).count();
    int neededCount = maxQueryCount;
    Deque<String> cleanup = new ArrayDeque<>();
    for (Request request : requests) {
      if (!request.isQuery()) {
        CREATED_RELATION
            .matcher(request.sql())
            .results()
            .forEach(
                match ->
                    cleanup.push(
                        "DROP %s IF EXISTS %s CASCADE".formatted(match.group(1), match.group(2))));
        runStatement(request.sql());
      } else if (random.nextLong(remainingCount--) < neededCount) {
        neededCount--;
        runQuery(request.sql());
      }
    }
    cleanup.stream().distinct().forEach(this::runStatement);
  }

  private void runStatement(String sql) {
    if (!postgres.runRequest(sql).startsWith("error") && muro.runRequest(sql).startsWith("error")) {
      listener.accept(Outcome.FAILED_ONLY_IN_MURO, sql + " -> " + muro.getLastErrorMessage());
    }
  }

  private void runQuery(String sql) {
    String expected = postgres.runRequest(sql);
    if (expected.startsWith("error")) {
      listener.accept(Outcome.FAILED_IN_POSTGRES, sql);
      return;
    }
    String actual = muro.runRequest(sql);
    Outcome difference =
        actual.startsWith("error") ? Outcome.FAILED_ONLY_IN_MURO : Outcome.WRONG_ANSWER;
    listener.accept(
        actual.equals(expected) ? Outcome.EQUAL : difference,
        sql + " -> expected " + expected + " but got " + actual + " " + muro.getLastErrorMessage());
  }

  private static List<Request> parseRequests(String file) {
    List<Request> requests = new ArrayList<>();
    for (String block : file.replace("\r", "").split("\n\n+", -1)) {
      List<String> lines =
          block
              .lines()
              .filter(line -> !line.startsWith("#"))
              .takeWhile(line -> !line.equals("----"))
              .toList();
      boolean isSkipped =
          lines.stream()
              .anyMatch(
                  line ->
                      line.startsWith("skipif postgresql")
                          || (line.startsWith("onlyif") && !line.startsWith("onlyif postgresql")));
      List<String> body =
          lines.stream()
              .dropWhile(line -> line.matches("(skipif|onlyif|hash-threshold) .*"))
              .toList();
      if (!isSkipped && body.size() > 1) {
        String sql = String.join(" ", body.subList(1, body.size()));
        boolean isOrdered = body.getFirst().contains("nosort") && sql.contains("ORDER BY");
        requests.add(
            new Request(
                isOrdered ? sql + " " + SqlClient.ORDERED : sql,
                body.getFirst().startsWith("query")));
      }
    }
    return requests;
  }
}
