package dev.muro.schema.rewrite;

import dev.muro.common.CancellationScope;
import dev.muro.schema.store.CatalogStore;
import java.time.Duration;
import java.util.List;

/** Announces and awaits the catalog versions that a change fences with before its commit. */
public final class FencedVersions {
  private final RewriteContext context;

  FencedVersions(RewriteContext context) {
    this.context = context;
  }

  /**
   * Starts to commit the fenced {@code version}, and waits for up to 2 s. That commit can be queued
   * behind a change that waits for the caller, which no deadlock detector sees.
   */
  public void awaitVersionBriefly(long version) {
    CatalogStore store = context.store();
    store.startVersionCommit(version);
    for (int count = 0; count < 100 && store.getCache().getCatalog().version() < version; count++) {
      CancellationScope.checkCancellation();
      context.sleepFor(Duration.ofMillis(20));
    }
  }

  /** Makes the reachable nodes record that a change may fence with {@code version}. Blocks. */
  public void announceVersion(long version) {
    context.countTransactions(new RewriteProtocol.AnnounceFence(version, List.of()));
  }
}
