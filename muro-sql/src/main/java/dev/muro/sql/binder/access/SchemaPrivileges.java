package dev.muro.sql.binder.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKeySuspension;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Ownership;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.ProvisionalLogin;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.AccessChange.TargetKind;
import dev.muro.sql.ast.DomainStatement;
import dev.muro.sql.ast.PartitionStatement;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.ast.TriggerStatement;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
    // The text of a view needs no USAGE when it is read.

    if (change instanceof BoundStatement.CreateView create) {
      create.view().dependencies().forEach(this::checkUsageBeside);
    }
    switch (statement) {
      case Statement.CreateTable create -> {
        String name = checkCreate(create.name());
        if (!context.getCatalog().containsSettledName(name)) {
          checkReferences(create.constraints());
        }
      }
      case Statement.CreateSequence create -> {
        checkCreate(create.name());
        checkOwningTable(create.options());
      }
      case PartitionStatement partitioning -> checkPartitionChange(partitioning, change);
      case Statement.CreateComposite create -> checkStatement(create.attributes(), change);
      case Statement.Reindex reindex -> checkRelationOwner(reindex.name());
      case Statement.RenameIndex rename -> checkRelationOwner(rename.name());
      case Statement.CreateTableAs create -> checkStatement(create.table(), change);
      case Statement.CreateEnum create -> checkCreate(create.name());
      case DomainStatement.Create create -> checkCreate(create.name());
      case DomainStatement.Alter alter ->
          checkOwner(Statement.ObjectKind.TYPE, new Statement.ObjectName(alter.name(), null));
      case Statement.CreateTemporary create -> checkStatement(create.creation(), change);
      case Statement.CreateExtension _ ->
          checkCreate(new QualifiedName(SearchPath.USER_SCHEMA, ""));
      case Statement.DropExtensions _, Statement.CommentOnExtension _ ->
          checkOwner(SecuredObject.PUBLIC_SCHEMA);
      case TriggerStatement.Create _ -> checkTriggerCreation((BoundStatement.ObjectChange) change);
      case TriggerStatement alter -> checkRelationOwner(alter.table());
      case Statement.CreateRoutine _ -> checkRoutineCreation((BoundStatement.ObjectChange) change);
      case Statement.CreateView create -> {
        String name = ((BoundStatement.CreateView) change).view().name();
        checkCreateBeside(name);
        if (create.replace() && context.getCatalog().containsSettledName(name)) {
          checkOwner(SecuredObject.ofRelation(context.getCatalog(), name));
        }
      }
      case Statement.CreateIndex create -> {
        checkRelationOwner(create.table());
        checkCreateBeside(resolveRelation(create.table()));
      }
      case Statement.AlterSequence alter -> {
        checkRelationOwner(alter.name());
        checkOwningTable(alter.options());
      }
      case Statement.AlterTable alter -> {
        checkRelationOwner(alter.table());
        alter.actions().forEach(action -> checkAction(alter, action));
        if (alter.actions().stream().anyMatch(TableAction.RenameTable.class::isInstance)) {
          checkCreateBeside(resolveRelation(alter.table()));
        }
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
          drop.names().forEach(name -> findObject(drop.kind(), name).ifPresent(this::checkDrop));
      case Statement.DropTable drop -> checkRelationDrops(drop.names());
      case Statement.DropView drop -> checkRelationDrops(drop.names());
      case Statement.DropIndex drop -> checkRelationDrops(drop.names());
      case Statement.DropSchemas _ ->
          ((BoundStatement.DropSchemas) change)
              .names()
              .forEach(name -> checkOwner(SecuredObject.ofSchema(name)));
      case Statement.Truncate _ -> checkTruncate((BoundStatement.Truncate) change);
      // The first checks while it is applied, and the second skips other roles' tables.
      case Statement.ChangeAccess _, Statement.Maintenance _ -> {}
    }
  }

  /** Returns the stored name of the new object {@code name}. */
  private String checkCreate(QualifiedName name) {
    String storedName = context.binding().getNames().resolveNewName(name);
    checkCreateBeside(storedName);
    return storedName;
  }

  private void checkCreateBeside(String storedName) {
    String schema = Schemas.getSchema(context.getCatalog(), storedName);
    boolean isTemporary = SearchPath.isTemporarySchema(schema);
    context
        .getAccess()
        .checkPrivilege(
            context.getRoleId(),
            isTemporary ? SecuredObject.DATABASE : SecuredObject.ofSchema(schema),
            isTemporary ? Privilege.TEMPORARY : Privilege.CREATE);
  }

  private void checkUsageBeside(String storedName) {
    String schema = Schemas.getSchema(context.getCatalog(), storedName);
    if (!SearchPath.isTemporarySchema(schema)) {
      context
          .getAccess()
          .checkPrivilege(context.getRoleId(), SecuredObject.ofSchema(schema), Privilege.USAGE);
    }
  }

  /** The schema's owner may drop any object. */
  private void checkDrop(SecuredObject object) {
    AccessControl access = context.getAccess();
    if (!access.hasPrivilegesOf(
        context.getRoleId(),
        access
            .getAcl(SecuredObject.ofSchema(Schemas.getSchema(context.getCatalog(), object.name())))
            .ownerId())) {
      checkOwner(object);
    }
  }

  private void checkRelationDrops(List<QualifiedName> names) {
    names.forEach(name -> findRelation(name).ifPresent(this::checkDrop));
  }

  private String resolveRelation(QualifiedName name) {
    return context.binding().getNames().resolveRelation(name).name();
  }

  private Optional<SecuredObject> findRelation(QualifiedName name) {
    return Optional.of(resolveRelation(name))
        .filter(context.getCatalog()::containsSettledName)
        .map(storedName -> SecuredObject.ofRelation(context.getCatalog(), storedName));
  }

  private void checkRelationOwner(QualifiedName name) {
    findRelation(name).ifPresent(this::checkOwner);
  }

  private void checkOwner(Statement.ObjectKind kind, Statement.ObjectName name) {
    findObject(kind, name).ifPresent(this::checkOwner);
  }

  private Optional<SecuredObject> findObject(Statement.ObjectKind kind, Statement.ObjectName name) {
    return switch (kind) {
      case TABLE, VIEW, INDEX, SEQUENCE, COLUMN, CONSTRAINT, TRIGGER -> findRelation(name.name());
      case DOMAIN -> findObject(Statement.ObjectKind.TYPE, name);
      case FUNCTION, PROCEDURE, TYPE, SCHEMA ->
          new ObjectResolver(context).findObject(TargetKind.valueOf(kind.name()), name);
    };
  }

  private void checkOwner(SecuredObject object) {
    if (object.kind() != SecuredObject.Kind.SCHEMA) {
      checkUsageBeside(object.name());
    }
    context.getAccess().checkOwner(context.getRoleId(), object);
  }

  private void checkOwningTable(SequenceOptions options) {
    if (options.ownedBy() != null && !options.ownedBy().isEmpty()) {
      checkRelationOwner(QualifiedName.ofColumnOwner(options.ownedBy()));
    }
  }

  /** A replacement is the last routine of the resulting catalog. */
  private void checkRoutineCreation(BoundStatement.ObjectChange change) {
    Catalog catalog = context.getCatalog();
    RoutineDescriptor routine =
        change
            .edits()
            .getFirst()
            .applyTo(catalog, _ -> {})
            .listObjects(RoutineDescriptor.class)
            .getLast();
    String signature = routine.getSignature();
    if (routine.boundBody() != null) {
      routine.boundBody().dependencies().forEach(this::checkUsageBeside);
    }
    checkCreateBeside(signature);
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
    checkUsageBeside(trigger.tableName());
    checkUsageBeside(trigger.getFunctionSignature());
    access.checkPrivilege(
        context.getRoleId(), SecuredObject.ofTable(trigger.tableName()), Privilege.TRIGGER);
    access.checkPrivilege(
        context.getRoleId(),
        new SecuredObject(SecuredObject.Kind.FUNCTION, trigger.getFunctionSignature()),
        Privilege.EXECUTE);
  }

  private void checkAction(Statement.AlterTable alter, TableAction action) {
    switch (action) {
      case TableAction.AddColumn add -> checkReferences(add.constraints());
      case TableAction.AddConstraint add -> checkReferences(List.of(add.constraint()));
      case TableAction.SetTriggerMode set when set.includesKeys() -> checkNoKeyTriggers(alter);
      default -> {}
    }
  }

  /** Only a superuser may suspend or resume a foreign key, even one that {@code alter} adds. */
  private void checkNoKeyTriggers(Statement.AlterTable alter) {
    Catalog catalog = context.getCatalog();
    Stream<TableConstraint> added =
        alter.actions().stream()
            .flatMap(
                action ->
                    switch (action) {
                      case TableAction.AddColumn add -> add.constraints().stream();
                      case TableAction.AddConstraint add -> Stream.of(add.constraint());
                      default -> Stream.empty();
                    })
            .map(each -> each instanceof TableConstraint.NotValid(var inner) ? inner : each);
    if (added.anyMatch(TableConstraint.ForeignKey.class::isInstance)
        || catalog
            .findTable(resolveRelation(alter.table()))
            .filter(table -> ForeignKeySuspension.hasKeyTriggers(catalog, table))
            .isPresent()) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: the foreign keys of table \"%s\" are system triggers"
              .formatted(alter.table().name()));
    }
  }

  private void checkReferences(List<TableConstraint> constraints) {
    for (TableConstraint constraint : constraints) {
      if (constraint instanceof TableConstraint.NotValid(TableConstraint inner)) {
        checkReferences(List.of(inner));
      } else if (constraint instanceof TableConstraint.ForeignKey key) {
        context
            .getCatalog()
            .findTable(resolveRelation(key.referencedTable()))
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
    checkUsageBeside(table.name());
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
    truncate.tableNames().forEach(this::checkUsageBeside);
    truncate
        .tableNames()
        .forEach(
            name ->
                checkTruncatedTable(
                    TablePartition.find(catalog, name)
                        .map(TablePartition::parent)
                        .orElseGet(() -> catalog.getTable(name)),
                    truncate));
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

  private void checkPartitionChange(
      PartitionStatement statement, BoundStatement.SchemaChange change) {
    switch (statement) {
      case PartitionStatement.CreateParent create -> checkStatement(create.creation(), change);
      case PartitionStatement.Create create -> {
        checkCreate(create.name());
        checkRelationOwner(create.parent());
      }
      case PartitionStatement.Attach attach ->
          List.of(attach.parent(), attach.name()).forEach(this::checkRelationOwner);
      case PartitionStatement.Detach detach -> checkRelationOwner(detach.parent());
      case PartitionStatement.AttachIndex attach -> checkRelationOwner(attach.parentIndex());
    }
  }
}
