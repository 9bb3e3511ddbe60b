package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TriggeredActions;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The privileges that one bound statement needs. Thread-safe. */
public final class Requirements {
  public static final Requirements NONE = new Requirements(Catalog.EMPTY, List.of());

  private record Approval(Catalog catalog, Set<Integer> roleIds) {}

  private final Catalog boundCatalog;
  private final List<Requirement> entries;
  private final boolean hasOnlyBootstrapViews;

  /**
   * The roles that have passed under the last catalog, so that a repeated execution costs one
   * lookup.
   */
  private volatile @Nullable Approval approval;

  public Requirements(Catalog boundCatalog, Collection<Requirement> entries) {
    this.boundCatalog = boundCatalog;
    AccessControl boundAccess = AccessControl.of(boundCatalog);
    this.entries = List.copyOf(entries);
    this.hasOnlyBootstrapViews =
        entries.stream()
            .flatMap(entry -> Stream.ofNullable(entry.viewName()))
            .allMatch(
                name ->
                    boundAccess.getAcl(SecuredObject.ofTable(name)).ownerId()
                        == CurrentRole.BOOTSTRAP_ID);
  }

  public List<Requirement> getEntries() {
    return entries;
  }

  /** Returns what the owner of its table needs for the referential action {@code reference}. */
  public static Requirements ofAction(Catalog catalog, TriggeredActions.Reference reference) {
    String tableName = reference.source().name();
    SecuredObject table = SecuredObject.ofTable(tableName);
    List<Requirement> entries = new ArrayList<>();
    if (!Schemas.isTemporary(catalog, tableName)) {
      entries.add(
          new Requirement(
              null,
              SecuredObject.ofSchema(Schemas.getSchema(catalog, tableName)),
              Privilege.USAGE,
              Requirement.ANY_COLUMN));
    }
    reference
        .key()
        .columns()
        .forEach(column -> entries.add(new Requirement(null, table, Privilege.SELECT, column)));
    reference
        .assignedColumns()
        .forEach(column -> entries.add(new Requirement(null, table, Privilege.UPDATE, column)));
    if (reference.assignedColumns().isEmpty()) {
      entries.add(new Requirement(null, table, Privilege.DELETE, Requirement.ANY_COLUMN));
    }
    reference
        .listRoutines(catalog)
        .forEach(
            routine ->
                entries.add(
                    new Requirement(
                        null,
                        SecuredObject.of(routine),
                        Privilege.EXECUTE,
                        Requirement.ANY_COLUMN)));
    return new Requirements(catalog, entries);
  }

  /**
   * Fails with 42501 unless the current role of {@code context}, which has an {@link Authorizer},
   * meets them all. May block.
   */
  public void checkRole(EvaluationContext context) {
    if (!entries.isEmpty()) {
      int roleId = CurrentRole.getId(context);
      if (needsGrants(roleId)) {
        checkRole(roleId, context.getAttachment(Authorizer.class));
      }
    }
  }

  /**
   * Fails with 42501 unless {@code roleId} meets them all. The bootstrap user waits for {@code
   * authorizer} only for another role's view.
   */
  public void checkRole(int roleId, Authorizer authorizer) {
    if (needsGrants(roleId)) {
      authorizer.checkGrants(catalog -> checkInCatalog(roleId, catalog));
    }
  }

  private boolean needsGrants(int roleId) {
    return !entries.isEmpty() && !(roleId == CurrentRole.BOOTSTRAP_ID && hasOnlyBootstrapViews);
  }

  @SuppressWarnings("ReferenceEquality") // Each catalog has one instance.
  private void checkInCatalog(int roleId, Catalog catalog) {
    Approval last = approval;
    if (last == null || last.catalog() != catalog) {
      last = new Approval(catalog, ConcurrentHashMap.newKeySet());
      approval = last;
    }
    if (!last.roleIds().contains(roleId)) {
      AccessControl access = AccessControl.of(catalog);
      ObjectHistory history =
          catalog == boundCatalog ? null : new ObjectHistory(boundCatalog, catalog);
      for (Requirement entry : entries) {
        if (!(history == null
            ? entry.isMet(roleId, access, access)
            : history.isMet(entry, roleId))) {
          throw AccessControl.createDenial(entry.object());
        }
      }
      last.roleIds().add(roleId);
    }
  }
}
