package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Set;

/** Keeps the values of constrained tables out of the errors that the system group stores. */
public final class JobFailures {
  /** The classes of SQLSTATE whose messages name only objects and limits. */
  private static final Set<String> CLASSES_WITHOUT_VALUES =
      Set.of("0A", "23", "40", "53", "54", "55", "57", "XX");

  private static final String EXPLANATION =
      "a job stores no values of a table with a placement constraint";

  private JobFailures() {}

  /** Returns {@code error} without the texts that can quote a row. */
  public static MuroException omitRowValues(MuroException error) {
    if (error instanceof ConstraintViolationException violation) {
      return new ConstraintViolationException(
          violation.getSqlState(),
          violation.getMessage(),
          "The row is omitted: " + EXPLANATION + ".",
          violation.getTableName(),
          violation.getObjectName());
    }
    String code = error.getSqlState().getCode();
    return CLASSES_WITHOUT_VALUES.contains(code.substring(0, 2))
            || error.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE
        ? error
        : new MuroException(
            error.getSqlState(),
            error.getCode(),
            "a row has caused the error %s, whose message is omitted: %s"
                .formatted(error.getCode(), EXPLANATION),
            null);
  }

  /** The same, if {@code table} has allowed sites in {@code catalog}. */
  public static MuroException omitRowValues(
      MuroException error, Catalog catalog, TableDescriptor table) {
    return TablePlacement.findEffective(catalog, table)
            .filter(placement -> !placement.allowedSites().isEmpty())
            .isPresent()
        ? omitRowValues(error)
        : error;
  }
}
