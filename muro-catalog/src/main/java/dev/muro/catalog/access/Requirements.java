package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The privileges that one bound statement needs. Thread-safe. */
public final class Requirements {
  public static final Requirements NONE = new Requirements(Catalog.EMPTY, List.of());

  private record Approval(AccessControl access, Set<Integer> roleIds) {}

  private final AccessControl boundAccess;
  private final List<Requirement> entries;
  private final boolean hasOnlyBootstrapViews;

  /**
   * The roles that have passed under the last grants, so that a repeated execution costs one
   * lookup.
   */
  private volatile @Nullable Approval approval;

  public Requirements(Catalog boundCatalog, Collection<Requirement> entries) {
    this.boundAccess = AccessControl.of(boundCatalog);
    this.entries = List.copyOf(entries);
    this.hasOnlyBootstrapViews =
        entries.stream()
            .flatMap(entry -> Stream.ofNullable(entry.viewName()))
            .allMatch(
                name ->
                    boundAccess.getAcl(SecuredObject.ofTable(name)).ownerId()
                        == CurrentRole.BOOTSTRAP_ID);
  }

  /**
   * Fails with 42501 unless the current role of {@code context}, which has an {@link Authorizer},
   * meets them all. May block.
   */
  public void checkRole(EvaluationContext context) {
    if (!entries.isEmpty()) {
      checkRole(
          CurrentRole.getId(context),
          () -> context.getAttachment(Authorizer.class).awaitPrivilegeCatalog());
    }
  }

  /**
   * Fails with 42501 unless {@code roleId} meets them all. The bootstrap user waits for {@code
   * authorizer} only for another role's view.
   */
  @SuppressWarnings("ReferenceEquality") // Each catalog has one instance.
  public void checkRole(int roleId, Authorizer authorizer) {
    if (entries.isEmpty() || (roleId == CurrentRole.BOOTSTRAP_ID && hasOnlyBootstrapViews)) {
      return;
    }
    Catalog catalog = authorizer.awaitPrivilegeCatalog();
    AccessControl access = AccessControl.of(catalog);
    Approval last = approval;
    if (last == null || last.access() != access) {
      last = new Approval(access, ConcurrentHashMap.newKeySet());
      approval = last;
    }
    if (!last.roleIds().contains(roleId)) {
      for (Requirement entry : entries) {
        if (!isMet(entry, roleId, access)) {
          throw AccessControl.createDenial(entry.object());
        }
      }
      last.roleIds().add(roleId);
    }
  }

  /**
   * The newest grants decide. An old snapshot can read a dropped table, so a new object of that
   * name gives its owner no right to it.
   */
  private boolean isMet(Requirement entry, int roleId, AccessControl newest) {
    return entry.isMet(roleId, newest, newest)
        && (entry.isMet(roleId, newest, boundAccess)
            || Stream.concat(
                    Stream.of(entry.object()),
                    Stream.ofNullable(entry.viewName()).map(SecuredObject::ofTable))
                .allMatch(
                    object ->
                        newest.getAcl(object).ownerId() == boundAccess.getAcl(object).ownerId()));
  }
}
