package dev.muro.txn.state;

import dev.muro.common.Codec;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Response;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema versions below which a group rejects requests for some of its keys. Immutable.
 *
 * @param fences in ascending order of version
 */
public record SchemaFences(List<Fence> fences) {
  static final SchemaFences NONE = new SchemaFences(List.of());
  static final Codec<SchemaFences> CODEC = Codec.ofStored(SchemaFences.class);

  /**
   * Beyond this, the oldest fences become one over all keys, which only a very old transaction
   * meets.
   */
  private static final int MAX_FENCE_COUNT = 64;

  /** Requests for {@code spans} must have at least {@code schemaVersion}. */
  public record Fence(long schemaVersion, List<Span> spans) {
    /** Returns whether a request of {@code requestVersion} for {@code ranges} is rejected. */
    public boolean rejectsRequest(List<KeyRange> ranges, long requestVersion) {
      return requestVersion < schemaVersion
          && spans.stream()
              .map(KeyRange::ofSpan)
              .anyMatch(span -> ranges.stream().anyMatch(span::overlaps));
    }
  }

  /** Returns the rejection of a request for {@code ranges}, or null if its version suffices. */
  public @Nullable Response findRejection(List<KeyRange> ranges, long schemaVersion) {
    for (int index = fences.size() - 1;
        index >= 0 && schemaVersion < fences.get(index).schemaVersion();
        index--) {
      if (fences.get(index).rejectsRequest(ranges, schemaVersion)) {
        return new Response.StaleSchema(fences.get(index).schemaVersion());
      }
    }
    return null;
  }

  /** Returns these fences and {@code added}. */
  public SchemaFences addFences(List<Fence> added) {
    NavigableMap<Long, List<Span>> spansByVersion = new TreeMap<>();
    Stream.concat(fences.stream(), added.stream())
        .filter(fence -> !fence.spans().isEmpty())
        .forEach(
            fence -> spansByVersion.merge(fence.schemaVersion(), fence.spans(), SpanSets::union));
    while (spansByVersion.size() > MAX_FENCE_COUNT) {
      spansByVersion.pollFirstEntry();
      spansByVersion.put(spansByVersion.firstKey(), List.of(Span.ALL));
    }
    return new SchemaFences(
        spansByVersion.entrySet().stream()
            .map(entry -> new Fence(entry.getKey(), entry.getValue()))
            .toList());
  }
}
