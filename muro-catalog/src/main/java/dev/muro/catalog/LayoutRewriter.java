package dev.muro.catalog;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts, observes and cancels online rewrites from any node. Thread-safe, and never blocks. */
public interface LayoutRewriter {
  /**
   * Records a job for {@code change}, which then runs to its end whichever nodes fail.
   *
   * @return the job's identifier; fails with 55006 if another job rewrites one of its tables, and
   *     with 22023 if the change is invalid
   */
  CompletableFuture<Long> startRewrite(LayoutChange change, String reason);

  /** Returns the running and the recently finished jobs, as this node's catalog has them. */
  List<RewriteJob> listRewrites();

  /** Makes the job undo itself. The result is false if it is past its last reversible phase. */
  CompletableFuture<Boolean> cancelRewrite(long rewriteId);
}
