package dev.muro.backup;

import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
import dev.muro.common.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The order in which a restore imports a snapshot's files. A checkpoint counts files in this order,
 * so it must not change between releases.
 */
final class ImportOrder {
  private record RankedFile(int rank, DataFile file) {}

  private ImportOrder() {}

  /**
   * Returns the files of rows by their digests, which spreads them over the leaders. The segments
   * follow, and thus the catalog, which tells each node to seal their rows. The {@code groups} take
   * turns, and each gets its segments in key order, so that none is cut by a later one.
   */
  static List<DataFile> sortFiles(List<DataFile> files, List<Manifest.Group> groups) {
    NavigableMap<Bytes, Integer> groupIndexes = new TreeMap<>(Map.of(Bytes.EMPTY, 0));
    for (int index = 0; index < groups.size(); index++) {
      for (var span : groups.get(index).spans()) {
        groupIndexes.put(span.start(), index);
      }
    }
    Map<Integer, Integer> segmentCounts = new HashMap<>();
    List<RankedFile> ranked = new ArrayList<>();
    for (DataFile file :
        files.stream().sorted(Comparator.comparing(each -> each.span().start())).toList()) {
      int groupIndex = groupIndexes.floorEntry(file.span().start()).getValue();
      ranked.add(
          new RankedFile(
              file.isSegment() ? segmentCounts.merge(groupIndex, 1, Integer::sum) : 0, file));
    }
    return ranked.stream()
        .sorted(Comparator.comparingInt(RankedFile::rank).thenComparing(each -> each.file().name()))
        .map(RankedFile::file)
        .toList();
  }
}
