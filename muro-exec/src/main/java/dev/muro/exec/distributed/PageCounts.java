package dev.muro.exec.distributed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How many pages were sent on each channel, by partition. Not thread-safe. */
public record PageCounts(Map<Integer, List<Integer>> countsByChannel) {
  static PageCounts createEmpty() {
    return new PageCounts(new TreeMap<>());
  }

  /** Returns the count of {@code partition}. A channel that is not partitioned has only 0. */
  int getCount(int channelId, int partition) {
    List<Integer> counts = countsByChannel.getOrDefault(channelId, List.of());
    return partition >= 0 && partition < counts.size() ? counts.get(partition) : 0;
  }

  void addCount(int channelId, int partition, int count) {
    List<Integer> counts = countsByChannel.computeIfAbsent(channelId, _ -> new ArrayList<>());
    while (counts.size() <= partition) {
      counts.add(0);
    }
    counts.set(partition, Math.addExact(counts.get(partition), count));
  }

  void addAll(PageCounts other) {
    other.countsByChannel.forEach(
        (channelId, counts) -> {
          for (int partition = 0; partition < counts.size(); partition++) {
            addCount(channelId, partition, counts.get(partition));
          }
        });
  }
}
