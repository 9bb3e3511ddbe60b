package dev.muro.txn.api;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** The keys of a request are fenced above the request's schema version. Nothing was applied. */
public final class StaleSchemaException extends MuroException {
  private static final long serialVersionUID = 1L;

  private final long minimumVersion;

  /** Creates the failure for a group that requires {@code minimumVersion}. */
  public StaleSchemaException(long minimumVersion) {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "the schema changed concurrently: version " + minimumVersion + " or later is required");
    this.minimumVersion = minimumVersion;
  }

  /** Returns the lowest schema version that the group accepts. */
  public long getMinimumVersion() {
    return minimumVersion;
  }
}
