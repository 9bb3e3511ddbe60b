package dev.muro.pgwire.engine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.AccessControl;

/**
 * The roles and grants that a node knows.
 *
 * @param isCurrent false if {@code access} may lack a change that has returned
 */
public record CachedRoles(AccessControl access, boolean isCurrent) {
  public static final CachedRoles BOOTSTRAP_ONLY =
      new CachedRoles(AccessControl.of(Catalog.EMPTY), true);
}
