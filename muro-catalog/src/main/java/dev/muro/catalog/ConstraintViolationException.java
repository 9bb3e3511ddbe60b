package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import org.jspecify.annotations.Nullable;

/** An error of class 23, with the fields by which clients tell constraints apart. */
public final class ConstraintViolationException extends MuroException {
  private final String detail;
  private final String tableName;
  private final String objectName;

  /**
   * Creates the error of a constraint of {@code tableName}.
   *
   * @param objectName the column for NOT NULL, otherwise the constraint
   */
  public ConstraintViolationException(
      SqlState sqlState, String message, String detail, String tableName, String objectName) {
    super(sqlState, message);
    this.detail = detail;
    this.tableName = tableName;
    this.objectName = objectName;
  }

  public String getDetail() {
    return detail;
  }

  public String getTableName() {
    return tableName;
  }

  public String getObjectName() {
    return objectName;
  }

  public @Nullable String getColumnName() {
    return getSqlState() == SqlState.NOT_NULL_VIOLATION ? objectName : null;
  }

  public @Nullable String getConstraintName() {
    return getSqlState() == SqlState.NOT_NULL_VIOLATION ? null : objectName;
  }
}
