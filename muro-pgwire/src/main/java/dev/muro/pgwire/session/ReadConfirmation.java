package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.Engine;
import dev.muro.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/**
 * Applies a session's {@code muro.confirm_reads} to the engine. While it is off, that costs no
 * call.
 */
final class ReadConfirmation {
  private final Engine engine;
  private boolean isEnabled;

  /** Whether a majority has confirmed the schema since the arrival of the pending messages. */
  private boolean isSchemaConfirmed;

  ReadConfirmation(Engine engine) {
    this.engine = engine;
  }

  /** Follows {@link Engine#startBatch}. */
  void startBatch() {
    isEnabled = false;
    isSchemaConfirmed = false;
  }

  /**
   * Precedes each message for {@code syntax}. If {@code confirmsReads}, it may block, and fail with
   * 57P03.
   */
  void prepareStep(@Nullable Statement syntax, boolean confirmsReads) {
    if (confirmsReads != isEnabled) {
      isEnabled = confirmsReads;
      engine.setReadConfirmation(confirmsReads);
    }
    if (confirmsReads && PortalExecutor.usesEngine(syntax)) {
      if (!isSchemaConfirmed) {
        engine.refreshSchema();
      }
      // The messages after a COPY arrive later.
      isSchemaConfirmed = !(syntax instanceof Statement.CopyFrom);
    }
  }
}
