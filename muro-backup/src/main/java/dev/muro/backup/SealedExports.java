package dev.muro.backup;

import dev.muro.backup.repository.DataFile;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.SealedRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The data files that this process has exported from column segments alone. While the same segments
 * hold their keys, a later snapshot shares them without reading those rows again. Thread-safe.
 */
final class SealedExports {
  /** About 200 GB of rows. The files of dropped rows stay until this clears them. */
  private static final int MAX_FILE_COUNT = 50_000;

  /** The part of a segment that a data file holds. A store never reuses a path while it is open. */
  private record Source(Path segment, Span range) {}

  private record Export(DataFile file, List<Source> sources, long newestTimestamp) {}

  /** By the first key of the file. */
  private final Map<Bytes, Export> exports = new ConcurrentHashMap<>();

  /**
   * Records {@code file}, whose keys have no version above {@code newestTimestamp} in {@code view}.
   */
  void recordFile(StoreView view, DataFile file, long newestTimestamp) {
    List<Source> sources = findSources(view, file.span());
    if (sources != null) {
      if (exports.size() >= MAX_FILE_COUNT) {
        exports.clear();
      }
      exports.put(file.span().start(), new Export(file, sources, newestTimestamp));
    }
  }

  /** Returns a file with the first rows of {@code span} in {@code view} at {@code timestamp}. */
  @Nullable DataFile findFile(StoreView view, Span span, long timestamp) {
    Export export = exports.get(span.start());
    return export != null
            && span.contains(export.file().span())
            && export.newestTimestamp() <= timestamp
            && export.sources().equals(findSources(view, export.file().span()))
        ? export.file()
        : null;
  }

  /** Returns null unless segments have exactly the entries of {@code span}. */
  private static @Nullable List<Source> findSources(StoreView view, Span span) {
    List<Source> sources = new ArrayList<>();
    for (Span rest = VersionCodec.getNewestRange(span); !rest.isEmpty(); ) {
      SealedRange sealed = view.findSealedRange(rest);
      if (sealed == null || !sealed.isExact() || !sealed.range().start().equals(rest.start())) {
        return null;
      }
      sources.add(new Source(sealed.file().getPath(), sealed.range()));
      rest = new Span(sealed.range().end(), rest.end());
    }
    return sources;
  }
}
