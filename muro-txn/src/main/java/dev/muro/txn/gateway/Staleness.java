package dev.muro.txn.gateway;

import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ProvenAge;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The age that a stale snapshot promises, and the spans for which a copy has proven it. A proof
 * holds for the keys, so it outlasts the splits, merges, moves and restarts in which copies lose
 * their own. Confined to the node loop, except for the getters of final fields.
 */
final class Staleness {
  private static final int MAX_PROBE_ROUND_COUNT = 4;

  private final NodeServices node;
  private final long timestamp;
  private final long beganNanos;
  private final long oldestAllowedNanos;
  private final long epochNanos;
  private final List<CopyBounds> openingAnswers;
  private final List<Span> spans;

  private final List<GroupDescriptor> provenGroups = new ArrayList<>();
  private int probeRoundCount;

  /** The age at {@link #beganNanos}. */
  private volatile ProvenAge initialAge = ProvenAge.ZERO;

  /**
   * Creates the state of a snapshot of {@code spans} at {@code timestamp}.
   *
   * @param maxStalenessNanos its highest permitted age at the monotonic time {@code beganNanos}
   * @param epochNanos see {@link FixedSnapshot#getEpochNanos}
   */
  Staleness(
      NodeServices node,
      List<Span> spans,
      long timestamp,
      long beganNanos,
      long maxStalenessNanos,
      long epochNanos,
      List<CopyBounds> openingAnswers) {
    this.node = node;
    this.spans = spans;
    this.timestamp = timestamp;
    this.beganNanos = beganNanos;
    this.oldestAllowedNanos = beganNanos - maxStalenessNanos;
    this.epochNanos = epochNanos;
    this.openingAnswers = openingAnswers;
    recordProofs(openingAnswers, beganNanos);
  }

  long getEpochNanos() {
    return epochNanos;
  }

  /** Thread-safe. */
  ProvenAge getProvenAge() {
    ProvenAge age = initialAge;
    // The limit keeps the margin from overflowing after extreme jumps of the wall clock.
    long elapsedNanos =
        Math.min(node.getMonotonicUpperBoundNanos(beganNanos) - beganNanos, Long.MAX_VALUE / 2);
    return age.raiseBound(age.bound().plusNanos(Timeouts.addDriftMargin(elapsedNanos)));
  }

  /** The bound counts from the snapshot's start, and a replica measures from now. */
  long getMaxStalenessNanos() {
    return node.getMonotonicNanos() - oldestAllowedNanos;
  }

  /** Implements {@link FixedSnapshot#isAheadOfCopies}. Thread-safe. */
  boolean isAheadOfCopies(List<Span> readSpans) {
    return openingAnswers.stream()
        .filter(answer -> answer.bounds().closed() < timestamp)
        .flatMap(answer -> answer.group().spans().stream())
        .anyMatch(span -> readSpans.stream().anyMatch(span::overlaps));
  }

  boolean isProvenFor(List<KeyRange> ranges) {
    return provenGroups.stream().anyMatch(group -> KeyOwnership.ownsAll(group, ranges))
        || listUnprovenSpans(ranges.stream().map(KeyRange::toSpan).toList()).isEmpty();
  }

  /**
   * Asks for the missing proofs, such as those of other sites, while the copies still have them.
   */
  void requestProofs() {
    if (probeRoundCount < MAX_PROBE_ROUND_COUNT) {
      var _ = collectProofs();
    }
  }

  /**
   * Makes one round of {@link #requestProofs}. The result is false if a group has answered without
   * a proof although its majority is reachable, so that only a fresh snapshot can read it.
   */
  CompletableFuture<Boolean> collectProofs() {
    probeRoundCount++;
    long sentNanos = node.getMonotonicNanos();
    List<GroupRoute> answered = new ArrayList<>();
    return CopyBounds.probeCopies(
            node, listUnprovenSpans(spans), getMaxStalenessNanos(), false, answered::add)
        .thenApply(
            answers -> {
              recordProofs(answers, sentNanos);
              return answered.stream()
                  .filter(node::reachesMajority)
                  .allMatch(route -> provenGroups.contains(route.descriptor()));
            });
  }

  private List<Span> listUnprovenSpans(List<Span> candidates) {
    return SpanSets.subtract(
        SpanSets.normalize(candidates),
        SpanSets.normalize(
            provenGroups.stream().flatMap(group -> group.spans().stream()).toList()));
  }

  private void recordProofs(List<CopyBounds> answers, long sentNanos) {
    ProvenAge age = initialAge;
    long elapsedNanos = Timeouts.subtractDriftMargin(sentNanos - beganNanos);
    for (CopyBounds answer : answers) {
      // In another generation, the copy may own other keys than the gateway's layout says.
      if (answer.bounds().generation() == answer.group().generation()
          && answer.bounds().lowest() <= timestamp) {
        provenGroups.add(answer.group());
        age =
            age.raiseBound(
                Duration.ofNanos(answer.bounds().findAgeNanos(timestamp) - elapsedNanos));
      }
    }
    initialAge = new ProvenAge(age.bound(), listUnprovenSpans(spans).isEmpty());
  }
}
