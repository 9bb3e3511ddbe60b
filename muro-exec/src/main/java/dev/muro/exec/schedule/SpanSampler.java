package dev.muro.exec.schedule;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Describes the stored keys of a span. The answers affect only speed. */
@FunctionalInterface
public interface SpanSampler {
  /** The stored bytes of a span, and ascending keys that cut it into parts of about equal size. */
  record Sample(long sizeBytes, List<Bytes> keys) {}

  /** Samples at most {@code keyCount} keys of {@code span}, which lies in one group. */
  CompletableFuture<Sample> sampleSpan(Span span, int keyCount);

  /** Returns a sampler that asks the groups' leaders. */
  static SpanSampler of(GroupAdmin admin) {
    return (span, keyCount) ->
        admin
            .estimateSizes(List.of(span))
            .thenCombine(
                admin.sampleKeys(span, keyCount),
                (sizes, keys) -> new Sample(sizes.getFirst(), keys));
  }
}
