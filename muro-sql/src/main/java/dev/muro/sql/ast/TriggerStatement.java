package dev.muro.sql.ast;

import dev.muro.catalog.Deferral;
import dev.muro.catalog.TriggerDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes the triggers of one table. */
public sealed interface TriggerStatement extends Statement.ObjectStatement {
  QualifiedName table();

  /**
   * CREATE [OR REPLACE] [CONSTRAINT] TRIGGER. The components are those of {@link
   * TriggerDescriptor}.
   */
  record Create(
      String name,
      QualifiedName table,
      boolean replace,
      boolean isBefore,
      boolean isRowLevel,
      List<TriggerDescriptor.Event> events,
      List<String> updateColumns,
      @Nullable Expr condition,
      QualifiedName function,
      List<String> arguments,
      @Nullable Deferral deferral)
      implements TriggerStatement {}

  /** DROP TRIGGER. */
  record Drop(String name, QualifiedName table, boolean ifExists) implements TriggerStatement {}

  /** ALTER TRIGGER ... RENAME TO. */
  record Rename(String name, QualifiedName table, String newName) implements TriggerStatement {}
}
