package dev.muro.sql;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.common.MuroException;
import java.util.stream.Stream;

/** The error of a statement that has not run, with the lookups that have led to it. */
public final class BindException extends MuroException {
  private static final long serialVersionUID = 1L;

  private final transient Catalog catalog;
  private final transient Dependencies dependencies;

  /** Creates an error with the SQLSTATE and the message of {@code cause}. */
  public BindException(MuroException cause, Catalog catalog, Dependencies dependencies) {
    super(cause.getSqlState(), cause.getMessage(), cause);
    this.catalog = catalog;
    this.dependencies = dependencies;
  }

  /** Returns the catalog in which the names were looked up. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns whether another catalog may avoid this error, unlike a shortage or cancellation. */
  public boolean dependsOnCatalog() {
    return !dependencies.getEntries().isEmpty()
        && Stream.of("53", "57").noneMatch(getSqlState().getCode()::startsWith);
  }

  /** Returns whether a lookup has met a change that is newer than {@code earlier}. */
  public boolean showsChangeSince(Catalog earlier) {
    return catalog.version() > earlier.version() && !dependencies.areUnchanged(earlier, catalog);
  }

  public Dependencies getDependencies() {
    return dependencies;
  }
}
