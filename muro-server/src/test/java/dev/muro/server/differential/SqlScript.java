package dev.muro.server.differential;

import java.util.ArrayList;
import java.util.List;

/**
 * Runs scripts. Each line is a request for {@link SqlClient}, followed by a line with {@code "-> "}
 * and PostgreSQL's answer. {@code #} starts a comment. An expected error may be abbreviated.
 */
public final class SqlScript {
  static final String ANSWER_PREFIX = "-> ";

  private SqlScript() {}

  /** Returns {@code script} with the answers of {@code client}. */
  static List<String> recordAnswers(List<String> script, SqlClient client) {
    List<String> recorded = new ArrayList<>();
    for (String line : script) {
      if (!line.startsWith(ANSWER_PREFIX)) {
        recorded.add(line);
        if (!line.isBlank() && !line.startsWith("#")) {
          recorded.add(ANSWER_PREFIX + client.runRequest(line));
        }
      }
    }
    return recorded;
  }

  /**
   * Returns the requests of {@code text} twice: as transactions that are known whole, and then each
   * in a transaction block. An indented line continues a request.
   */
  public static List<String> repeatInBlocks(String text) {
    List<String> script = text.replace("\n  ", " ").lines().toList();
    List<String> requests = new ArrayList<>(script);
    script.stream()
        .filter(line -> !line.startsWith("#"))
        .forEach(line -> requests.addAll(List.of("BEGIN", line, "COMMIT")));
    return requests;
  }

  /** Runs {@code requests} on both servers, and describes each answer that differs. */
  public static List<String> compareServers(
      List<String> requests, SqlClient postgres, SqlClient muro) {
    return findDifferences(recordAnswers(requests, postgres), muro);
  }

  /** Runs {@code script}, and describes each answer of {@code client} that differs. */
  public static List<String> findDifferences(List<String> script, SqlClient client) {
    List<String> differences = new ArrayList<>();
    for (int index = 1; index < script.size(); index++) {
      if (script.get(index).startsWith(ANSWER_PREFIX)) {
        String request = script.get(index - 1);
        String expected = script.get(index).substring(ANSWER_PREFIX.length());
        String actual = client.runRequest(request);
        if (!(expected.contains("error ")
            ? actual.startsWith(expected)
            : actual.equals(expected))) {
          differences.add(
              "line %d: %s%n  expected: %s%n  actual:   %s %s%n"
                  .formatted(index, request, expected, actual, client.getLastErrorMessage()));
        }
      }
    }
    return differences;
  }
}
