package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import org.jspecify.annotations.Nullable;

/** The error of a value that a {@link DomainType} rejects. */
public final class DomainViolationException extends MuroException {
  private final @Nullable String constraintName;

  /** Creates the error of the check {@code constraintName}, or of NOT NULL if that is null. */
  public DomainViolationException(String domainName, @Nullable String constraintName) {
    super(
        constraintName == null ? SqlState.NOT_NULL_VIOLATION : SqlState.CHECK_VIOLATION,
        constraintName == null
            ? "domain " + domainName + " does not allow null values"
            : "value for domain %s violates check constraint \"%s\""
                .formatted(domainName, constraintName));
    this.constraintName = constraintName;
  }

  public @Nullable String getConstraintName() {
    return constraintName;
  }
}
