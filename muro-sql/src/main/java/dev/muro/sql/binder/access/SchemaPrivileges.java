package dev.muro.sql.binder.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Ownership;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.ProvisionalLogin;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.sql.ast.AccessChange.TargetKind;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.ast.TriggerStatement;
import dev.muro.sql.plan.BoundStatement;
import java.util.List;

/**
 * Checks that the current role may run a schema statement. An object that does not exist fails the
 * statement later.
 */
public record SchemaPrivileges(AccessContext context) {
  /**
   * Fails with 42501 unless the role may run {@code statement}, whose bound form is {@code change}.
   */
  public void checkStatement(
      Statement.SchemaStatement statement, BoundStatement.SchemaChange change) {
    ProvisionalLogin.checkSession(context.session().getSettings(), context::getCatalog);
    if (context.getAccess().isSuperuser(context.getRoleId())) {
      return;
    }
    switch (statement) {
      case Statement.CreateTable create -> {
        checkCreate();
        if (!context.getCatalog().containsSettledName(create.name().name())) {
          checkReferences(create.constraints());
        }
      }
      case Statement.CreateSequence create -> {
        checkCreate();
        checkOwningTable(create.options());
      }
      case Statement.CreateEnum _ -> checkCreate();
      case Statement.Reindex reindex -> checkRelationOwner(reindex.name());
      case Statement.RenameIndex rename -> checkRelationOwner(rename.name());
      case Statement.CreateTableAs create -> checkStatement(create.table(), change);
      case Statement.CreateExtension _ -> checkCreate();
      case Statement.DropExtensions _, Statement.CommentOnExtension _ ->
          checkOwner(SecuredObject.PUBLIC_SCHEMA);
      case TriggerStatement.Create _ -> checkTriggerCreation((BoundStatement.ObjectChange) change);
      case TriggerStatement alter -> checkRelationOwner(alter.table());
      case Statement.CreateRoutine _ -> checkRoutineCreation((BoundStatement.ObjectChange) change);
      case Statement.CreateView create -> {
        checkCreate();
        if (create.replace()) {
          checkRelationOwner(create.name());
        }
      }
      case Statement.CreateIndex create -> {
        checkRelationOwner(create.table());
        checkCreate();
      }
      case Statement.AlterSequence alter -> {
        checkRelationOwner(alter.name());
        checkOwningTable(alter.options());
      }
      case Statement.AlterTable alter -> {
        checkRelationOwner(alter.table());
        alter.actions().forEach(this::checkAction);
      }
      case Statement.IfTableExists alter -> checkStatement(alter.alteration(), change);
      case Statement.SetTableParameters alter -> {
        checkRelationOwner(alter.table());
        checkInferredParent(change);
      }
      case Statement.AddEnumLabel add ->
          checkOwner(Statement.ObjectKind.TYPE, new Statement.ObjectName(add.name(), null));
      case Statement.Comment comment -> checkOwner(comment.kind(), comment.name());
      case Statement.DropObjects drop ->
          checkDrop(() -> drop.names().forEach(name -> checkOwner(drop.kind(), name)));
      case Statement.DropTable drop ->
          checkDrop(() -> drop.names().forEach(this::checkRelationOwner));
      case Statement.DropView drop ->
          checkDrop(() -> drop.names().forEach(this::checkRelationOwner));
      case Statement.DropIndex drop ->
          checkDrop(() -> drop.names().forEach(this::checkRelationOwner));
      case Statement.Truncate _ -> checkTruncate((BoundStatement.Truncate) change);
      // The first checks while it is applied, and the second skips other roles' tables.
      case Statement.ChangeAccess _, Statement.Maintenance _ -> {}
    }
  }

  private void checkCreate() {
    context
        .getAccess()
        .checkPrivilege(context.getRoleId(), SecuredObject.PUBLIC_SCHEMA, Privilege.CREATE);
  }

  /** The schema's owner may drop any object. */
  private void checkDrop(Runnable ownerCheck) {
    AccessControl access = context.getAccess();
    if (!access.hasPrivilegesOf(
        context.getRoleId(), access.getAcl(SecuredObject.PUBLIC_SCHEMA).ownerId())) {
      ownerCheck.run();
    }
  }

  /** Ignores the qualifier, so that no way of naming a user's relation avoids the check. */
  private void checkRelationOwner(QualifiedName name) {
    if (context.getCatalog().containsSettledName(name.name())) {
      checkOwner(SecuredObject.ofRelation(context.getCatalog(), name.name()));
    }
  }

  private void checkOwner(Statement.ObjectKind kind, Statement.ObjectName name) {
    switch (kind) {
      case TABLE, VIEW, INDEX, SEQUENCE, COLUMN, CONSTRAINT, TRIGGER ->
          checkRelationOwner(name.name());
      case FUNCTION, PROCEDURE, TYPE, SCHEMA ->
          new ObjectResolver(context)
              .findObject(TargetKind.valueOf(kind.name()), name)
              .ifPresent(this::checkOwner);
    }
  }

  private void checkOwner(SecuredObject object) {
    context.getAccess().checkOwner(context.getRoleId(), object);
  }

  private void checkOwningTable(SequenceOptions options) {
    if (options.ownedBy() != null && !options.ownedBy().isEmpty()) {
      checkRelationOwner(QualifiedName.ofColumnOwner(options.ownedBy()));
    }
  }

  /** A replacement is the last routine of the resulting catalog. */
  private void checkRoutineCreation(BoundStatement.ObjectChange change) {
    checkCreate();
    Catalog catalog = context.getCatalog();
    String signature =
        change
            .edits()
            .getFirst()
            .applyTo(catalog, _ -> {})
            .listObjects(RoutineDescriptor.class)
            .getLast()
            .getSignature();
    catalog.findRoutine(signature).map(SecuredObject::of).ifPresent(this::checkOwner);
  }

  private void checkTriggerCreation(BoundStatement.ObjectChange change) {
    TriggerDescriptor trigger =
        change
            .edits()
            .getFirst()
            .applyTo(context.getCatalog(), _ -> {})
            .listObjects(TriggerDescriptor.class)
            .getLast();
    AccessControl access = context.getAccess();
    access.checkPrivilege(
        context.getRoleId(), SecuredObject.ofTable(trigger.tableName()), Privilege.TRIGGER);
    access.checkPrivilege(
        context.getRoleId(),
        new SecuredObject(SecuredObject.Kind.FUNCTION, trigger.getFunctionSignature()),
        Privilege.EXECUTE);
  }

  private void checkAction(TableAction action) {
    switch (action) {
      case TableAction.AddColumn add -> checkReferences(add.constraints());
      case TableAction.AddConstraint add -> checkReferences(List.of(add.constraint()));
      case TableAction.RenameTable _ -> checkCreate();
      default -> {}
    }
  }

  private void checkReferences(List<TableConstraint> constraints) {
    for (TableConstraint constraint : constraints) {
      if (constraint instanceof TableConstraint.NotValid(TableConstraint inner)) {
        checkReferences(List.of(inner));
      } else if (constraint instanceof TableConstraint.ForeignKey key) {
        context
            .getCatalog()
            .findTable(key.referencedTable().name())
            .ifPresent(table -> checkReferencedColumns(table, key.referencedColumns()));
      }
    }
  }

  /**
   * An inferred path shows the order of the parent's rows, and makes their writers wait for the
   * child's locks.
   */
  private void checkInferredParent(BoundStatement.SchemaChange change) {
    if (change instanceof BoundStatement.SetLayout layout
        && layout.change() instanceof LayoutChange.Recluster recluster
        && recluster.parentTableName() != null) {
      context
          .getCatalog()
          .findTable(recluster.parentTableName())
          .ifPresent(table -> checkReferencedColumns(table, List.of()));
    }
  }

  private void checkReferencedColumns(TableDescriptor table, List<String> columns) {
    SecuredObject object = SecuredObject.ofTable(table.name());
    for (int index :
        columns.isEmpty()
            ? table.primaryKey()
            : columns.stream().map(table::getColumnIndex).toList()) {
      if (!context
          .getAccess()
          .hasPrivilege(
              context.getRoleId(),
              object,
              Privilege.REFERENCES,
              column -> column == index,
              false)) {
        throw AccessControl.createDenial(object);
      }
    }
  }

  private void checkTruncate(BoundStatement.Truncate truncate) {
    Catalog catalog = context.getCatalog();
    truncate.tableNames().forEach(name -> checkTruncatedTable(catalog.getTable(name), truncate));
    Catalog result = catalog.truncateTables(truncate.tableNames(), truncate.cascade());
    catalog.tables().values().stream()
        .filter(table -> !result.tables().containsKey(table.id()))
        .forEach(table -> checkTruncatedTable(table, truncate));
  }

  private void checkTruncatedTable(TableDescriptor table, BoundStatement.Truncate truncate) {
    SecuredObject object = SecuredObject.ofTable(table.name());
    context.getAccess().checkPrivilege(context.getRoleId(), object, Privilege.TRUNCATE);
    if (truncate.restartsIdentity()) {
      Ownership.listOwnedSequences(context.getCatalog(), object).forEach(this::checkOwner);
    }
  }
}
