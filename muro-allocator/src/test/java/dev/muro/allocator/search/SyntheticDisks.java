package dev.muro.allocator.search;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * The file systems of a {@link SyntheticCluster}. Besides the live bytes of its nodes, each holds
 * other files, the temporary output of compactions, and dropped copies that await a compaction.
 */
final class SyntheticDisks {
  /** The store's limit for level 0, which a compaction writes again before it deletes any file. */
  private static final long MAX_COMPACTION_BYTES = 5L << 29;

  private static final int MIN_COMPACTION_SECONDS = 30;
  private static final int MAX_COMPACTION_SECONDS = 120;
  private static final int DROPPED_COPY_SECONDS = 60;

  private record Compaction(int startSecond, int endSecond, long outputBytes) {}

  private record DroppedCopy(long fileSystemId, int endSecond, long sizeBytes) {}

  final long totalBytes;

  long minFreeBytes = Long.MAX_VALUE;
  private final ClusterTopology topology;
  private final int nodesPerFileSystem;
  private final Map<Long, Long> otherBytes = new HashMap<>();
  private final long defaultOtherBytes;
  private final Random random = new Random(1);
  private final Map<NodeId, Long> liveBytes = new HashMap<>();
  private final Map<NodeId, Long> uncompactedBytes = new HashMap<>();
  private final Map<NodeId, Compaction> compactions = new HashMap<>();
  private final List<DroppedCopy> droppedCopies = new ArrayList<>();

  SyntheticDisks(
      ClusterTopology topology, int nodesPerFileSystem, long totalBytes, long otherBytes) {
    this.topology = topology;
    this.nodesPerFileSystem = nodesPerFileSystem;
    this.totalBytes = totalBytes;
    this.defaultOtherBytes = otherBytes;
  }

  long getFileSystemId(NodeId node) {
    return topology.getNodeIds().indexOf(node) / nodesPerFileSystem;
  }

  /** Sets the bytes of the other programs' files on the file system of {@code node}. */
  void setOtherBytes(NodeId node, long sizeBytes) {
    otherBytes.put(getFileSystemId(node), sizeBytes);
  }

  /** Advances to {@code nowSecond}, and returns the free bytes by file system. */
  Map<Long, Long> measureFreeBytes(Map<NodeId, Long> liveBytesByNode, int nowSecond) {
    Map<Long, Long> freeBytes = new HashMap<>();
    List<NodeId> nodes = topology.getNodeIds();
    for (int index = 0; index < nodes.size(); index++) {
      NodeId node = nodes.get(index);
      long id = index / nodesPerFileSystem;
      long bytes = liveBytesByNode.getOrDefault(node, 0L);
      long growthBytes = bytes - liveBytes.getOrDefault(node, 0L);
      liveBytes.put(node, bytes);
      if (growthBytes < 0) {
        droppedCopies.add(new DroppedCopy(id, nowSecond + DROPPED_COPY_SECONDS, -growthBytes));
      }
      uncompactedBytes.merge(node, Math.max(0, growthBytes), Long::sum);
      freeBytes.putIfAbsent(id, totalBytes - otherBytes.getOrDefault(id, defaultOtherBytes));
      freeBytes.merge(id, -bytes - advanceCompaction(node, bytes, nowSecond), Long::sum);
    }
    droppedCopies.removeIf(copy -> copy.endSecond() <= nowSecond);
    droppedCopies.forEach(
        copy -> freeBytes.merge(copy.fileSystemId(), -copy.sizeBytes(), Long::sum));
    freeBytes.replaceAll((_, bytes) -> Math.max(0, bytes));
    freeBytes.values().forEach(bytes -> minFreeBytes = Math.min(minFreeBytes, bytes));
    return freeBytes;
  }

  /** Returns the bytes that the running compaction of {@code node} has written. */
  private long advanceCompaction(NodeId node, long storeBytes, int nowSecond) {
    Compaction compaction = compactions.get(node);
    if (compaction == null || compaction.endSecond() <= nowSecond) {
      boolean isDue = uncompactedBytes.put(node, 0L) > 0;
      compaction =
          new Compaction(
              nowSecond,
              nowSecond
                  + (isDue ? random.nextInt(MIN_COMPACTION_SECONDS, MAX_COMPACTION_SECONDS) : 1),
              Math.min(storeBytes, MAX_COMPACTION_BYTES));
      compactions.put(node, compaction);
    }
    return compaction.outputBytes()
        * (nowSecond - compaction.startSecond())
        / (compaction.endSecond() - compaction.startSecond());
  }
}
