package dev.muro.schema.store;

import dev.muro.common.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Commits the version of a change that has failed after its fences. The first request that a fence
 * rejects does that too, but those of a revocation reject hardly any. Until then, no group can
 * confirm privileges in an outage of the system group.
 */
public final class AbandonedFences {
  private final CatalogStore store;
  private final Supplier<CompletableFuture<Long>> highestVersionSource;
  private volatile long previousVersion;

  /** {@code highestVersionSource} gives that of the fences in the groups that this node leads. */
  public AbandonedFences(
      CatalogStore store, Supplier<CompletableFuture<Long>> highestVersionSource) {
    this.store = store;
    this.highestVersionSource = highestVersionSource;
  }

  /** Acts on a fence that the previous call has seen too. Blocks. */
  public void commitFencedVersion() {
    long version = Futures.await(highestVersionSource.get());
    boolean isUnchanged = version == previousVersion;
    previousVersion = version;
    // A larger gap means an outdated cache, or a lost catalog that only a recovery may replace.
    if (isUnchanged && version == store.getCache().getCatalog().version() + 1) {
      store.awaitVersion(version);
    }
  }
}
