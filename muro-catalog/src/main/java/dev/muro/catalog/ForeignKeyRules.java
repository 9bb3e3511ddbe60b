package dev.muro.catalog;

import java.util.List;

/**
 * The clauses of a foreign key after its referenced columns.
 *
 * @param deleteColumns the column list of ON DELETE SET NULL or SET DEFAULT; empty for all columns
 * @param isNotValid whether older rows may violate the key
 */
public record ForeignKeyRules(
    ReferentialAction onUpdate,
    ReferentialAction onDelete,
    List<Integer> deleteColumns,
    boolean isNotValid) {
  public static final ForeignKeyRules DEFAULT =
      new ForeignKeyRules(
          ReferentialAction.NO_ACTION, ReferentialAction.NO_ACTION, List.of(), false);

  public boolean changesRows() {
    return onUpdate.changesRows() || onDelete.changesRows();
  }
}
