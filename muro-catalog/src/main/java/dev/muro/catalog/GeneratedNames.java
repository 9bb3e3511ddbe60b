package dev.muro.catalog;

import dev.muro.types.format.TextFormat;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;

/** PostgreSQL's names for the constraints, indexes and sequences that a statement does not name. */
public final class GeneratedNames {
  private static final int MAX_NAME_BYTES = 63;

  private GeneratedNames() {}

  /** Returns a name such as accounts_iban_key, or accounts_iban_key1 if that {@code isTaken}. */
  public static String chooseName(
      String table, List<String> columns, String suffix, Predicate<String> isTaken) {
    String name = joinNames(table, String.join("_", columns), suffix);
    for (int number = 1; isTaken.test(name); number++) {
      name = joinNames(table, String.join("_", columns), suffix + number);
    }
    return name;
  }

  /** Releases up to 0.3.0 generated names that are longer than any {@code identifier}. */
  public static boolean matchesIdentifier(String storedName, String identifier) {
    return storedName.equals(identifier)
        || (storedName.startsWith(identifier)
            && TextFormat.truncateUtf8(storedName, MAX_NAME_BYTES).equals(identifier));
  }

  /** Returns each identifier for which {@link #matchesIdentifier} holds with {@code storedName}. */
  static List<String> listIdentifiers(String storedName) {
    return List.of(storedName, TextFormat.truncateUtf8(storedName, MAX_NAME_BYTES));
  }

  /** Shortens the longer of {@code table} and {@code columns} until the result fits. */
  private static String joinNames(String table, String columns, String suffix) {
    int availableBytes = MAX_NAME_BYTES - suffix.length() - (columns.isEmpty() ? 1 : 2);
    int tableBytes =
        Math.min(
            countBytes(table),
            Math.max(Math.ceilDiv(availableBytes, 2), availableBytes - countBytes(columns)));
    return TextFormat.truncateUtf8(table, tableBytes)
        + (columns.isEmpty()
            ? ""
            : "_" + TextFormat.truncateUtf8(columns, availableBytes - tableBytes))
        + "_"
        + suffix;
  }

  private static int countBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }
}
