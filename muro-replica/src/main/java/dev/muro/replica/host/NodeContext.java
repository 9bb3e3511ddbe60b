package dev.muro.replica.host;

import dev.muro.common.ClusterTopology;
import dev.muro.common.DiskBudget;
import dev.muro.common.DiskSpace;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.NodeId;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.admin.LoadPause;
import dev.muro.replica.host.admin.SpanSizeCache;
import dev.muro.replica.host.lifecycle.StoreFlusher;
import dev.muro.storage.Store;
import java.util.function.Supplier;

/** The services of a node that most classes of this package share. */
public record NodeContext(
    Environment environment,
    ClusterTopology topology,
    Store store,
    GossipDirectory directory,
    StoreFlusher flusher,
    BackgroundWork background,
    LoadPause loadPause,
    SpanSizeCache spanSizes,
    Supplier<DiskSpace> diskSpace,
    DiskBudget diskBudget) {

  public NodeId self() {
    return environment.nodeId();
  }

  public EventLoop loop() {
    return environment.loop();
  }

  public long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }

  public void schedule(long delayNanos, Runnable task) {
    environment.loop().schedule(delayNanos, task);
  }
}
