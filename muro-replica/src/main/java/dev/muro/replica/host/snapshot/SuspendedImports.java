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
  private final Map<GroupId, Area> areas = new LinkedHashMap<>();

  /** Finds the areas of the previous process, and so blocks. */
  SuspendedImports(NodeContext context) {
    this.context = context;
    context
        .store()
        .listImports()
        .forEach(id -> addArea(new GroupId(id), CompletableFuture.completedFuture(null)));
  }

  /** Records an area that is unused once {@code released} completes. */
  void addArea(GroupId groupId, CompletableFuture<?> released) {
    areas.put(groupId, new Area(context.getNowNanos(), released));
  }

  /**
   * Gives the area of {@code groupId} to a transfer, which may use it once the future completes.
   */
  CompletableFuture<?> takeArea(GroupId groupId) {
    Area area = areas.remove(groupId);
    return area == null ? CompletableFuture.completedFuture(null) : area.released;
  }

  /**
   * Deletes the areas that are old, whose space is needed, or whose groups do not include this
   * node.
   */
  void discardUnneeded(AdminClient admin) {
    areas.forEach(
        (groupId, area) -> {
          if (area.busy) {
            return;
          }
          area.busy = true;
          boolean useless =
              context.getNowNanos() - area.suspendedNanos > RETENTION_NANOS
                  || context.diskSpace().get() != DiskSpace.AVAILABLE
                  || context.directory().isMerged(groupId);
          if (useless) {
            discardArea(groupId, area);
          } else {
            context
                .loop()
                .onComplete(
                    admin.checkMembership(groupId),
                    (membership, failure) -> {
                      area.busy =
                          failure == null
                              && !membership.member()
                              && area.equals(areas.get(groupId));
                      if (area.busy) {
                        discardArea(groupId, area);
                      }
                    });
          }
        });
  }

  private void discardArea(GroupId groupId, Area area) {
    area.released =
        area.released.thenCompose(
            _ ->
                context
                    .background()
                    .runCleanup(() -> context.store().openImport(groupId.value()).discard()));
    context.loop().detach(area.released.thenRun(() -> areas.remove(groupId, area)));
  }
}
