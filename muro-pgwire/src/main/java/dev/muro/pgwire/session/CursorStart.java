package dev.muro.pgwire.session;

import dev.muro.pgwire.settings.Settings;
import dev.muro.types.LiteralContext;
import dev.muro.types.SessionValues;

/** The state of the session when DECLARE started a query that writes nothing. */
record CursorStart(Settings settings, LiteralContext literals, long writeCount) {
  /**
   * Returns whether the settings have changed, and a new execution would read the same rows with
   * the same privileges.
   */
  boolean needsRestart(Settings current, long currentWriteCount) {
    return currentWriteCount == writeCount
        && !current.getValues().equals(settings.getValues())
        && current.getValue(SessionValues.ROLE_ID).equals(settings.getValue(SessionValues.ROLE_ID));
  }
}
