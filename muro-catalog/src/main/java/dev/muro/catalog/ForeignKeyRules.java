package dev.muro.catalog;

import dev.muro.common.AddedField;
import java.util.List;

/**
 * The clauses of a foreign key after its referenced columns.
 *
 * @param deleteColumns the column list of ON DELETE SET NULL or SET DEFAULT; empty for all columns
 * @param isNotValid whether older rows may violate the key
 * @param creationNumber orders the actions of the keys that reference one table; 0 for a key from
 *     before protocol version 9
 */
public record ForeignKeyRules(
    ReferentialAction onUpdate,
    ReferentialAction onDelete,
    List<Integer> deleteColumns,
    boolean isNotValid,
    @AddedField long creationNumber) {
  public static final ForeignKeyRules DEFAULT =
      new ForeignKeyRules(
          ReferentialAction.NO_ACTION, ReferentialAction.NO_ACTION, List.of(), false);

  /** Creates the rules of a key that {@link Constraints#numberNewForeignKeys} has yet to see. */
  public ForeignKeyRules(
      ReferentialAction onUpdate,
      ReferentialAction onDelete,
      List<Integer> deleteColumns,
      boolean isNotValid) {
    this(onUpdate, onDelete, deleteColumns, isNotValid, 0);
  }

  ForeignKeyRules withCreationNumber(long number) {
    return new ForeignKeyRules(onUpdate, onDelete, deleteColumns, isNotValid, number);
  }

  public boolean changesRows() {
    return onUpdate.changesRows() || onDelete.changesRows();
  }
}
