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
 * @param skipsChecks whether DISABLE TRIGGER ALL of the referencing table is in effect, so that new
 *     references are not checked
 * @param skipsActions whether that of the referenced table is, so that the removal of a key has no
 *     check and no action
 * @param wasSuspended whether either has ever been in effect, so that any row may violate the key
 * @param declaredColumns the referencing columns in the order of their declaration; empty if that
 *     is the key's order
 */
public record ForeignKeyRules(
    ReferentialAction onUpdate,
    ReferentialAction onDelete,
    List<Integer> deleteColumns,
    boolean isNotValid,
    @AddedField long creationNumber,
    @AddedField boolean skipsChecks,
    @AddedField boolean skipsActions,
    @AddedField boolean wasSuspended,
    @AddedField List<Integer> declaredColumns) {
  public static final ForeignKeyRules DEFAULT =
      new ForeignKeyRules(
          ReferentialAction.NO_ACTION, ReferentialAction.NO_ACTION, List.of(), false);

  /** Creates the rules of a key that {@link Constraints#numberNewForeignKeys} has yet to see. */
  public ForeignKeyRules(
      ReferentialAction onUpdate,
      ReferentialAction onDelete,
      List<Integer> deleteColumns,
      boolean isNotValid) {
    this(onUpdate, onDelete, deleteColumns, isNotValid, 0, false, false, false, List.of());
  }

  ForeignKeyRules withCreationNumber(long number) {
    return new ForeignKeyRules(
        onUpdate,
        onDelete,
        deleteColumns,
        isNotValid,
        number,
        skipsChecks,
        skipsActions,
        wasSuspended,
        declaredColumns);
  }

  ForeignKeyRules withDeclaredColumns(List<Integer> columns) {
    return new ForeignKeyRules(
        onUpdate,
        onDelete,
        deleteColumns,
        isNotValid,
        creationNumber,
        skipsChecks,
        skipsActions,
        wasSuspended,
        columns);
  }

  ForeignKeyRules toValidated() {
    return new ForeignKeyRules(
        onUpdate,
        onDelete,
        deleteColumns,
        false,
        creationNumber,
        skipsChecks,
        skipsActions,
        wasSuspended,
        declaredColumns);
  }

  ForeignKeyRules withSuspension(boolean newSkipsChecks, boolean newSkipsActions) {
    return new ForeignKeyRules(
        onUpdate,
        onDelete,
        deleteColumns,
        isNotValid,
        creationNumber,
        newSkipsChecks,
        newSkipsActions,
        wasSuspended || newSkipsChecks || newSkipsActions,
        declaredColumns);
  }

  /** Returns whether new rows are checked, although stored rows may lack their parent. */
  public boolean mayHaveOrphans() {
    return (isNotValid || wasSuspended) && !skipsChecks;
  }

  public boolean isSuspended() {
    return skipsChecks || skipsActions;
  }

  public boolean changesRows() {
    return onUpdate.changesRows() || onDelete.changesRows();
  }
}
