package dev.muro.replica.host.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminClient;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The staging areas that interrupted transfers have left, until one resumes or they are useless.
 */
final class SuspendedImports {
  /** Covers a restart of the sender and a failover, and bounds the waste without a leader. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(300);

  private static final class Area {
    final long suspendedNanos;
    CompletableFuture<?> released;
    boolean busy;

    Area(long suspendedNanos, CompletableFuture<?> released) {
      this.suspendedNanos = suspendedNanos;
      this.released = released;
    }
  }

  private final NodeContext context;
  private final Map<Long, Area> areas = new LinkedHashMap<>();

  /** Finds the areas of the previous process, and so blocks. */
  SuspendedImports(NodeContext context) {
    this.context = context;
    context
        .store()
        .listImports()
        .forEach(id -> addArea(id, CompletableFuture.completedFuture(null)));
  }

  /** Records an area that is unused once {@code released} completes. */
  void addArea(long areaId, CompletableFuture<?> released) {
    areas.put(areaId, new Area(context.getNowNanos(), released));
  }

  /** Gives the area of {@code areaId} to a transfer, which may use it once the future completes. */
  CompletableFuture<?> takeArea(long areaId) {
    Area area = areas.remove(areaId);
    return area == null ? CompletableFuture.completedFuture(null) : area.released;
  }

  /**
   * Deletes the areas that are old, whose space is needed, or whose groups do not include this
   * node.
   */
  void discardUnneeded(AdminClient admin) {
    areas.forEach(
        (areaId, area) -> {
          if (area.busy) {
            return;
          }
          area.busy = true;
          boolean useless =
              context.getNowNanos() - area.suspendedNanos > RETENTION_NANOS
                  || context.diskSpace().get() != DiskSpace.AVAILABLE
                  || (areaId > 0 && context.directory().isMerged(new GroupId(areaId)));
          if (useless) {
            discardArea(areaId, area);
          } else if (areaId < 0) {
            // These files belong to no group.
            area.busy = false;
          } else {
            context
                .loop()
                .onComplete(
                    admin.checkMembership(new GroupId(areaId)),
                    (membership, failure) -> {
                      area.busy =
                          failure == null && !membership.member() && area.equals(areas.get(areaId));
                      if (area.busy) {
                        discardArea(areaId, area);
                      }
                    });
          }
        });
  }

  private void discardArea(long areaId, Area area) {
    area.released =
        area.released.thenCompose(
            _ ->
                context
                    .background()
                    .runCleanup(() -> context.store().openImport(areaId).discard()));
    context.loop().detach(area.released.thenRun(() -> areas.remove(areaId, area)));
  }
}
