package dev.muro.backup;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.common.Bytes;
import dev.muro.storage.mvcc.KeyVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Writes the net effect of archived versions. */
record ChangeReplayer(BackupRepository repository, Consumer<KeyVersion> sink) {
  /**
   * Writes each key's newest version above {@code afterTimestamp}, up to {@code timestamp}. Only
   * overlapping files are in memory together, so a round that contains a large load needs no more
   * than a small one.
   */
  void replayFiles(List<DataFile> files, long afterTimestamp, long timestamp) {
    NavigableMap<Bytes, KeyVersion> newestVersions = new TreeMap<>();
    for (DataFile file :
        files.stream().sorted(Comparator.comparing(each -> each.span().start())).toList()) {
      Map<Bytes, KeyVersion> finalVersions = newestVersions.headMap(file.span().start());
      finalVersions.values().forEach(sink);
      finalVersions.clear();
      repository.readVersions(
          file,
          version -> {
            if (version.timestamp() > afterTimestamp && version.timestamp() <= timestamp) {
              newestVersions.merge(
                  version.key(),
                  version,
                  (first, second) -> first.timestamp() > second.timestamp() ? first : second);
            }
          });
    }
    newestVersions.values().forEach(sink);
  }
}
