package dev.muro.exec.distributed;

import dev.muro.exec.exchange.PageTotal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How many pages and rows were sent on each channel, by partition. Not thread-safe. */
public record PageCounts(Map<Integer, List<PageTotal>> totalsByChannel) {
  static PageCounts createEmpty() {
    return new PageCounts(new TreeMap<>());
  }

  /** Returns the total of {@code partition}. A channel that is not partitioned has only 0. */
  PageTotal getTotal(int channelId, int partition) {
    List<PageTotal> totals = totalsByChannel.getOrDefault(channelId, List.of());
    return partition >= 0 && partition < totals.size() ? totals.get(partition) : PageTotal.ZERO;
  }

  long countRows(int channelId) {
    return totalsByChannel.getOrDefault(channelId, List.of()).stream()
        .mapToLong(PageTotal::rowCount)
        .sum();
  }

  void addTotal(int channelId, int partition, PageTotal total) {
    List<PageTotal> totals = totalsByChannel.computeIfAbsent(channelId, _ -> new ArrayList<>());
    while (totals.size() <= partition) {
      totals.add(PageTotal.ZERO);
    }
    totals.set(partition, totals.get(partition).add(total));
  }

  void addAll(PageCounts other) {
    other.totalsByChannel.forEach(
        (channelId, totals) -> {
          for (int partition = 0; partition < totals.size(); partition++) {
            addTotal(channelId, partition, totals.get(partition));
          }
        });
  }
}
