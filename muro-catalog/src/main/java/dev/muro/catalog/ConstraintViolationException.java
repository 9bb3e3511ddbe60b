package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.StoredNames;
import org.jspecify.annotations.Nullable;

/** An error of class 23, with the fields by which clients tell constraints apart. */
public final class ConstraintViolationException extends MuroException {
  private final String detail;
  private final String tableName;
  private final String objectName;
  private final String valueTableName;
  private transient @Nullable Object @Nullable [] row;

  /**
   * Creates the error of a constraint of {@code tableName}.
   *
   * @param objectName the column for NOT NULL, otherwise the constraint
   */
  public ConstraintViolationException(
      SqlState sqlState, String message, String detail, String tableName, String objectName) {
    this(sqlState, message, detail, tableName, objectName, tableName);
  }

  /** As above, if {@code detail} shows the values of the table {@code valueTableName}. */
  public ConstraintViolationException(
      SqlState sqlState,
      String message,
      String detail,
      String tableName,
      String objectName,
      String valueTableName) {
    super(sqlState, message);
    this.valueTableName = valueTableName;
    this.detail = detail;
    this.tableName = tableName;
    this.objectName = objectName;
  }

  /** Records the row that violates the constraint by itself, if any, and returns this error. */
  public ConstraintViolationException setRow(@Nullable Object @Nullable [] violatingRow) {
    row = violatingRow;
    return this;
  }

  public @Nullable Object @Nullable [] getRow() {
    return row;
  }

  public String getDetail() {
    return detail;
  }

  public String getTableName() {
    return tableName;
  }

  public String getValueTableName() {
    return valueTableName;
  }

  public String getObjectName() {
    return objectName;
  }

  public @Nullable String getColumnName() {
    return getSqlState() == SqlState.NOT_NULL_VIOLATION ? objectName : null;
  }

  /** Returns the constraint's name without its table's schema. */
  public @Nullable String getConstraintName() {
    String schema = StoredNames.split(tableName, _ -> true).schema();
    return getSqlState() == SqlState.NOT_NULL_VIOLATION || objectName.isEmpty()
        ? null
        : StoredNames.split(objectName, prefix -> prefix.equals(schema)).name();
  }
}
