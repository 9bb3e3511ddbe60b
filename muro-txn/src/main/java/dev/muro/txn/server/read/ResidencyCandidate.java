package dev.muro.txn.server.read;

import dev.muro.common.Span;
import dev.muro.storage.cache.CacheChunk;
import dev.muro.storage.cache.ResidentSpan;
import dev.muro.storage.cache.ResidentSpans;
import dev.muro.storage.mvcc.Mvcc;

/**
 * One key space's part of a group in one cache, or its tails of one shape, with the benefit and the
 * cost of its residency.
 */
final class ResidencyCandidate {
  final CacheTarget target;
  final ResidentSpans spans;
  final Span userSpan;
  final ResidentSpan span;

  /** The sampled point reads, with scans as several. It decays. */
  double sampleWeight;

  /** The same samples with a half-life of seconds. */
  double recentWeight;

  /** The weight that the leader has reported to its standby. It decays. */
  double standbyWeight;

  /** That weight on the scale of {@link #recentWeight}, with which it decays. */
  double recentStandbyWeight;

  /** The writes to the span. It decays like {@link #sampleWeight}. */
  double decayedWriteCount;

  int lastWriteCount;

  int unreportedSampleCount;

  /** The estimated size of the part that is not resident; 0 before the first chunk. */
  long remainingBytes;

  /** No chunk is read before this time. */
  long retryNanos = Long.MIN_VALUE;

  /** When a chunk last extended the span. */
  long lastChunkNanos = Long.MIN_VALUE;

  ResidencyCandidate(CacheTarget target, ResidentSpans spans, Span userSpan) {
    this.target = target;
    this.userSpan = userSpan;
    this.spans = spans;
    span = spans.addSpan(Mvcc.getStoreRanges(userSpan).getFirst());
  }

  double getWeight() {
    return Math.max(sampleWeight, standbyWeight);
  }

  double getWeightPerByte() {
    return scalePerByte(getWeight());
  }

  double scalePerByte(double weight) {
    return weight * target.getMissCost() / Math.max(1, span.getSizeBytes() + remainingBytes);
  }

  void appendChunk(CacheChunk chunk) {
    spans.appendChunk(span, chunk);
    remainingBytes = chunk.remainingBytes();
  }

  void evictBytes(long minBytes) {
    long previousBytes = span.getSizeBytes();
    spans.evictFromSpan(span, minBytes);
    remainingBytes += previousBytes - span.getSizeBytes();
  }
}
