package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.TemporaryChanges;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks the privileges of one schema change, and locks the catalog unless the change can do
 * without that until the commit. Otherwise any role could block all migrations and revocations.
 *
 * @param binder binds the change to a catalog; it is called several times
 * @param isNested whether a routine makes the change
 */
record SchemaChangeLocker(
    NestedAccess access,
    Function<StoredCatalog, BoundStatement.SchemaChange> binder,
    boolean isNested) {

  /** Returns the changes of the transaction, to which this one can then be applied. */
  SchemaTransaction prepareChanges() {
    ReadWriteTransaction owner = access.owner();
    TransactionChanges changes = owner.catalog.getChanges();
    SchemaTransaction existing = owner.catalog.findChanges();
    if (existing != null && existing.isLocked()) {
      awaitLockHolders(existing.getSchema());
      return existing;
    }
    changes.setTemporarySchema(() -> SearchPath.of(getEvaluation()).temporarySchema());
    StoredCatalog cached = getCachedSchema();
    if (needsLock(cached)) {
      checkPermitted();
      awaitLockHolders(cached);
      return changes.lockCatalog(access.transaction(), isNested);
    }
    var _ = owner.awaitPrivilegeCatalog();
    checkPermitted();
    SchemaTransaction unlocked = changes.beginUnlocked(access.transaction(), isNested);
    return unlocked.getSchema().catalog().version() != cached.catalog().version()
            && needsLock(unlocked.getSchema())
        ? changes.lockCatalog(access.transaction(), isNested)
        : unlocked;
  }

  /** Precedes the catalog's lock if it can, so that other tables' changes do not wait too. */
  private void awaitLockHolders(StoredCatalog schema) {
    ExplicitLockWaits.awaitHoldersBefore(
        access.owner().services,
        access.transaction(),
        schema.catalog(),
        () -> binder.apply(schema));
  }

  /**
   * A migration relies on the lock to order it with its other instances, even if a statement fails
   * or has no effect. PostgreSQL takes no lock for the DROP of a missing relation.
   */
  private boolean needsLock(StoredCatalog schema) {
    Catalog catalog = schema.catalog();
    try {
      BoundStatement.SchemaChange change = binder.apply(schema);
      if (commitsAtOnce(change)) {
        return true;
      }
      TemporaryChanges effect =
          TemporaryChanges.findBetween(
              catalog, access.owner().services.schemaChanger().predictCatalog(change, catalog));
      return effect == null
          || (effect.schemas().isEmpty()
              && !(change instanceof BoundStatement.DropTable
                  || change instanceof BoundStatement.DropView
                  || createsTemporaryTable(change, catalog))
              && canMigrate(catalog));
    } catch (MuroException _) {
      return canMigrate(catalog);
    }
  }

  private static boolean createsTemporaryTable(
      BoundStatement.SchemaChange change, Catalog catalog) {
    return (change instanceof BoundStatement.CreateTableAs filled ? filled.creation() : change)
            instanceof BoundStatement.CreateTable create
        && Schemas.isTemporary(catalog, create.definition().name());
  }

  /** Returns whether the commit follows {@code change}, which evaluates nothing for any row. */
  private boolean commitsAtOnce(BoundStatement.SchemaChange change) {
    return !isNested
        && access.owner().options.singleStatement()
        && switch (change) {
          case BoundStatement.CreateTable _,
              BoundStatement.CreateView _,
              BoundStatement.ObjectChange _,
              BoundStatement.DropTable _,
              BoundStatement.DropView _,
              BoundStatement.DropSchemas _ ->
              true;
          default -> false;
        };
  }

  /** Returns whether the current role owns or may create a permanent object. */
  private boolean canMigrate(Catalog catalog) {
    AccessControl control = AccessControl.of(catalog);
    int roleId = CurrentRole.getId(getEvaluation());
    Set<Integer> groupIds = control.collectGroups(roleId, true);
    return control.isSuperuser(roleId)
        || SecuredObject.collectObjects(catalog).stream()
            .anyMatch(
                object ->
                    (groupIds.contains(control.getAcl(object).ownerId())
                            && !Schemas.isTemporary(catalog, object.name()))
                        || (object.kind().listPrivileges().contains(Privilege.CREATE)
                            && control.hasPrivilege(roleId, object, Privilege.CREATE)));
  }

  /** Fails with 42501, without the catalog's lock, if the newest catalog denies the change. */
  private void checkPermitted() {
    CatalogStore store = access.owner().services.catalogStore();
    if (!AccessControl.of(store.getCache().getCatalog())
            .isSuperuser(CurrentRole.getId(getEvaluation()))
        && findDenial() != null) {
      store.refreshCache();
      MuroException denial = findDenial();
      if (denial != null) {
        throw denial;
      }
    }
  }

  /** Other errors depend on definitions, and so count only in the transaction's catalog. */
  private @Nullable MuroException findDenial() {
    try {
      StoredCatalog newest = getCachedSchema();
      BoundStatement.SchemaChange change = binder.apply(newest);
      if (change instanceof BoundStatement.CreateTableAs create
          && create.query() != null
          && !newest.catalog().containsName(create.creation().definition().name())) {
        create
            .query()
            .dependencies()
            .getRequirements()
            .checkRole(access.owner().createEvaluation(access.context()));
      }
      // The edits of roles and grants check their own privileges.
      if (change instanceof BoundStatement.ObjectChange objectChange) {
        Catalog edited = newest.catalog();
        for (CatalogEdit edit : objectChange.edits()) {
          edited = edit.applyTo(edited, _ -> {});
        }
      }
      return null;
    } catch (MuroException e) {
      return e.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE ? e : null;
    }
  }

  /** Returns the node's newest catalog with the transaction's temporary objects. */
  private StoredCatalog getCachedSchema() {
    StoredCatalog cached = access.owner().services.catalogStore().getCache().getCurrent();
    return cached.withCatalog(access.owner().catalog.getChanges().applyTo(cached.catalog()));
  }

  private EvaluationContext getEvaluation() {
    return access.context().getEvaluationContext();
  }
}
