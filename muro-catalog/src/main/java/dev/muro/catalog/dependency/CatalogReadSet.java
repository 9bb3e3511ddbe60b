package dev.muro.catalog.dependency;

import dev.muro.catalog.Catalog;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The dependencies that a transaction must validate, each with the catalog in which it was looked
 * up. Not thread-safe.
 */
public final class CatalogReadSet {
  /** Beyond either limit, a read counts as one of its whole catalog, which takes no memory. */
  private static final int MAX_CATALOG_COUNT = 4;

  private static final int MAX_DEPENDENCIES_PER_CATALOG = 8192;

  private record Reads(Catalog catalog, Set<Dependency> dependencies) {}

  private final Map<Long, Reads> readsByVersion = new TreeMap<>();

  /** The lowest version that was read whole, or {@link Long#MAX_VALUE} if none was. */
  private long wholeVersion = Long.MAX_VALUE;

  /** Adds {@code dependencies}, which were looked up in the committed {@code catalog}. */
  public void addReads(Catalog catalog, Collection<Dependency> dependencies) {
    if (dependencies.isEmpty()) {
      return;
    }
    Reads reads =
        readsByVersion.computeIfAbsent(
            catalog.version(), _ -> new Reads(catalog, new LinkedHashSet<>()));
    reads.dependencies().addAll(dependencies);
    if (readsByVersion.size() > MAX_CATALOG_COUNT
        || reads.dependencies().size() > MAX_DEPENDENCIES_PER_CATALOG) {
      addWholeCatalog(catalog);
    }
  }

  /** Adds a read that every later version invalidates. */
  public void addWholeCatalog(Catalog catalog) {
    readsByVersion.remove(catalog.version());
    wholeVersion = Math.min(wholeVersion, catalog.version());
  }

  public boolean isEmpty() {
    return readsByVersion.isEmpty() && wholeVersion == Long.MAX_VALUE;
  }

  /** Returns whether every lookup has the same outcome in the committed catalog {@code newest}. */
  public boolean isUnchangedIn(Catalog newest) {
    return wholeVersion >= newest.version()
        && readsByVersion.values().stream()
            .allMatch(
                reads ->
                    reads.catalog().version() == newest.version()
                        || new Dependencies(reads.dependencies())
                            .areUnchanged(reads.catalog(), newest));
  }

  /** Makes all lookups so far count as those of {@code newer}, if that gives the same outcomes. */
  public boolean tryAdvanceTo(Catalog newer) {
    if (!isUnchangedIn(newer)) {
      return false;
    }
    List<Reads> earlier = List.copyOf(readsByVersion.values());
    readsByVersion.clear();
    earlier.forEach(reads -> addReads(newer, reads.dependencies()));
    return true;
  }
}
