package dev.muro.sql.binder.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Role;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.AccessChange;
import dev.muro.sql.ast.AccessChange.RoleName;
import dev.muro.sql.ast.PublicationChange;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SessionValues;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The catalog that a statement about privileges changes, and the {@code session} that runs it. A
 * change is also applied for predictions, which discard its {@code notices}.
 */
public record AccessContext(
    BindContext binding, EvaluationContext session, Consumer<BoundStatement.Notice> notices) {
  /**
   * Returns the change that applies {@code statement}, with all checks, to the catalog of {@code
   * binding}.
   */
  public static BoundStatement.SchemaChange bindChange(
      Statement.ChangeAccess statement, BindContext binding) {
    EvaluationContext session = binding.getTimeLiterals().getSession();
    return new BoundStatement.ObjectChange(
        statement.commandTag(),
        List.of(
            (_, notices) ->
                new AccessContext(binding, session, notices).applyChange(statement.change())));
  }

  private Catalog applyChange(AccessChange accessChange) {
    return switch (accessChange) {
      case AccessChange.RoleChange change ->
          new RoleEditor(this).applyChange(change).storeIn(getCatalog());
      case PublicationChange change -> new PublicationEditor(this).applyChange(change);
      case AccessChange.CreateSchema change -> new SchemaEditor(this).createSchema(change);
      case AccessChange.RenameSchema change -> new SchemaEditor(this).renameSchema(change);
      case AccessChange.ObjectChange change -> new PrivilegeEditor(this).applyChange(change);
    };
  }

  Catalog getCatalog() {
    return binding.getNames().getCatalog();
  }

  AccessControl getAccess() {
    return AccessControl.of(getCatalog());
  }

  int getRoleId() {
    return CurrentRole.getId(session);
  }

  int getUserId() {
    return CurrentRole.parseId(session.getSettings(), SessionValues.USER_ID);
  }

  /** Returns the role that {@code role} denotes in {@code access}, or fails with 42704. */
  Role resolveRole(AccessControl access, RoleName role) {
    Map<String, String> settings = session.getSettings();
    return access.getRole(
        role.isKeyword()
            ? access.getRoleName(
                role.name().equals("session_user") ? getUserId() : getRoleId(), settings)
            : role.name(),
        settings);
  }

  void sendNotice(SqlState sqlState, String message) {
    notices.accept(new BoundStatement.Notice(sqlState, message));
  }

  static void checkPermitted(boolean isPermitted, String message) {
    if (!isPermitted) {
      throw new MuroException(SqlState.INSUFFICIENT_PRIVILEGE, message);
    }
  }
}
