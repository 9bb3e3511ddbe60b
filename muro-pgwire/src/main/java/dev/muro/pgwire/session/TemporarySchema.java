package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.Engine;
import org.jspecify.annotations.Nullable;

/**
 * The name of a session's temporary schema. A DISCARD takes effect when its transaction commits.
 */
final class TemporarySchema {
  private final Engine engine;
  private @Nullable String name;

  /** The schema that a rollback restores. */
  private @Nullable String discardedName;

  TemporarySchema(Engine engine) {
    this.engine = engine;
  }

  @Nullable String findName() {
    return name;
  }

  void createSchema() {
    if (name == null) {
      name = engine.allocateTemporarySchema();
    }
  }

  void discardSchema() {
    if (discardedName == null) {
      discardedName = name;
    } else {
      releaseName(name);
    }
    name = null;
  }

  boolean isDiscardPending() {
    return discardedName != null;
  }

  void commitDiscard() {
    releaseName(discardedName);
    discardedName = null;
  }

  void undoDiscard() {
    if (discardedName != null) {
      releaseName(name);
      name = discardedName;
      discardedName = null;
    }
  }

  void close() {
    discardSchema();
    commitDiscard();
  }

  private void releaseName(@Nullable String unusedName) {
    if (unusedName != null) {
      engine.discardTemporarySchema(unusedName);
    }
  }
}
