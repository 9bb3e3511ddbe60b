package dev.muro.txn.server.read;

import dev.muro.common.AddedField;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.lease.ReadLeaseHolder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a replica can serve without its leader: timestamps that are closed, proofs of their age, and
 * a read lease. All of it comes from polls. After a restart, the closed timestamp in the log and a
 * sample from the {@link FreshnessArchive} stand in until the first poll is answered.
 */
public final class LocalCopy {
  private static final int MAX_SAMPLE_COUNT = 64;

  /**
   * A saved sample is this much older than the newest, so that groups whose logged closed
   * timestamps are a few seconds apart still share a timestamp.
   */
  private static final long SAVED_SAMPLE_AGE_NANOS = 5000 * Timeouts.MILLISECOND;

  /**
   * Every commit acknowledged before {@code sentNanos} has a timestamp up to {@code timestamp}.
   *
   * @param epochNanos the physical time at {@code sentNanos}, or 0 if it was unknown
   * @param timestampsAhead whether timestamps were ahead of physical time
   */
  public record FreshnessSample(
      long sentNanos,
      long timestamp,
      @AddedField long epochNanos,
      @AddedField boolean timestampsAhead) {
    FreshnessSample shiftSentNanos(long shiftNanos) {
      return new FreshnessSample(sentNanos + shiftNanos, timestamp, epochNanos, timestampsAhead);
    }

    FreshnessSample raiseTimestamp(long minimum) {
      return new FreshnessSample(
          sentNanos, Math.max(timestamp, minimum), epochNanos, timestampsAhead);
    }
  }

  /** A poll's answer that becomes a sample when its index is applied and its prepares resolved. */
  private record PendingSample(long sentNanos, long epochNanos, long index) {}

  private final GroupContext group;
  private final NodeServices node;
  private final ReadLeaseHolder leaseHolder;

  /** Oldest first. Old samples are thinned, so that they reach far back. */
  private final List<FreshnessSample> samples = new ArrayList<>();

  private long closedTimestamp;
  private Response.@Nullable Closed pendingClosed;
  private @Nullable PendingSample pendingSample;

  private boolean discarded;

  public LocalCopy(GroupContext group) {
    this.group = group;
    this.node = group.node();
    this.leaseHolder = new ReadLeaseHolder(group);
  }

  /** Returns the handler for the answer to a poll that is sent now. */
  public Consumer<Response.Closed> startPoll() {
    long sentNanos = node.getMonotonicNanos();
    long epochNanos = node.getClock().getPhysicalTime();
    Consumer<Response.Closed> leaseHandler = leaseHolder.startPoll();
    return answer -> {
      if (pendingSample == null) {
        pendingSample = new PendingSample(sentNanos, epochNanos, answer.index());
      }
      node.getClock().recordPeerTimestamp(answer.timestamp());
      leaseHandler.accept(answer);
      recordClosed(answer);
    };
  }

  /** Records a closed timestamp, which takes effect when its index is applied. */
  void recordClosed(Response.Closed closed) {
    if (group.replica().getAppliedIndex() >= closed.index()) {
      closedTimestamp = Math.max(closedTimestamp, closed.timestamp());
    } else if (pendingClosed == null) {
      pendingClosed = closed;
    }
    catchUp();
  }

  /** Puts into effect what waited for the applied index. */
  public void catchUp() {
    leaseHolder.catchUp();
    long appliedIndex = group.replica().getAppliedIndex();
    if (pendingClosed != null && appliedIndex >= pendingClosed.index()) {
      closedTimestamp = Math.max(closedTimestamp, pendingClosed.timestamp());
      pendingClosed = null;
    }
    PendingSample pending = pendingSample;
    if (pending == null
        || appliedIndex < pending.index()
        || group.state().getPrepares().stream()
            .anyMatch(prepare -> prepare.getIndex() <= pending.index())) {
      return;
    }
    pendingSample = null;
    samples.add(
        new FreshnessSample(
            pending.sentNanos(),
            group.getLimits().lastCommitTimestamp(),
            pending.epochNanos(),
            node.getClock().areTimestampsAhead()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      for (int index = MAX_SAMPLE_COUNT / 2 - 1; index > 0; index -= 2) {
        samples.remove(index);
      }
    }
  }

  public List<FreshnessSample> listSamples() {
    return List.copyOf(samples);
  }

  /** Adopts the samples that the parent of this new group had at their split. */
  public void inheritSamples(List<FreshnessSample> parentSamples) {
    samples.addAll(parentSamples);
  }

  /** Makes the samples cover a merged group, whose last commit was at {@code timestamp}. */
  public void raiseSamples(long timestamp) {
    samples.replaceAll(sample -> sample.raiseTimestamp(timestamp));
  }

  public long getClosedTimestamp() {
    return Math.max(closedTimestamp, group.getLimits().closedTimestamp());
  }

  /** Returns the sample that is most useful after a restart, or null if there is none. */
  @Nullable FreshnessSample chooseSampleToSave() {
    FreshnessSample chosen = samples.isEmpty() ? null : samples.getFirst();
    for (FreshnessSample sample : samples) {
      if (samples.getLast().sentNanos() - sample.sentNanos() >= SAVED_SAMPLE_AGE_NANOS
          && sample.timestamp() <= group.getLimits().closedTimestamp()) {
        chosen = sample;
      }
    }
    // The next process does not know of the suspensions that this one has seen.
    return chosen == null
        ? null
        : chosen.shiftSentNanos(node.getMonotonicNanos() - getUpperBoundNanos(chosen));
  }

  /** Adds a sample of the previous process, unless polls have given newer ones. */
  void restoreSample(FreshnessSample sample) {
    if (samples.isEmpty()) {
      samples.add(sample);
    }
  }

  /** Marks the replica as closed: the store may no longer hold its keys. */
  public void discard() {
    discarded = true;
    leaseHolder.close();
  }

  public boolean isDiscarded() {
    return discarded;
  }

  public ReadLeaseHolder getLeaseHolder() {
    return leaseHolder;
  }

  /** Returns whether {@code timestamp} has every commit that is older than the given staleness. */
  public boolean isWithinStaleness(long timestamp, long maxStalenessNanos) {
    return samples.stream()
        .anyMatch(
            sample -> sample.timestamp() <= timestamp && getAgeNanos(sample) <= maxStalenessNanos);
  }

  /** Returns the closed timestamps that are within the given staleness, or null if none is. */
  public Response.@Nullable StaleBounds findStaleBounds(long maxStalenessNanos) {
    long closed = getClosedTimestamp();
    List<FreshnessSample> usable =
        samples.stream()
            .filter(sample -> sample.timestamp() <= closed)
            .filter(sample -> getAgeNanos(sample) <= maxStalenessNanos)
            .toList();
    if (usable.isEmpty()) {
      return null;
    }
    long lowest = Math.max(usable.getFirst().timestamp(), group.getLimits().collectionThreshold());
    return lowest > closed
        ? null
        : new Response.StaleBounds(
            lowest,
            closed,
            listAgeProofs(usable),
            usable.getLast().timestampsAhead(),
            group.replica().getDescriptor().generation(),
            group.state().getFences().getHighestVersion());
  }

  /** Takes the newest and the oldest sample, and doubles the distance between the others. */
  private List<Response.AgeProof> listAgeProofs(List<FreshnessSample> usable) {
    List<Response.AgeProof> proofs = new ArrayList<>();
    for (int distance = 0; distance < usable.size(); distance++) {
      if (Integer.bitCount(distance) <= 1 || distance == usable.size() - 1) {
        FreshnessSample sample = usable.get(usable.size() - 1 - distance);
        proofs.add(new Response.AgeProof(sample.timestamp(), getAgeNanos(sample)));
      }
    }
    return proofs;
  }

  /** Answers with the time of the newest sample that the request's timestamp covers. */
  public Response findSnapshotTime(Request.GetSnapshotTime request) {
    if (KeyOwnership.ownsAll(group.replica().getDescriptor(), request.listRanges())) {
      for (FreshnessSample sample : samples.reversed()) {
        if (sample.timestamp() <= request.timestamp() && sample.epochNanos() != 0) {
          return new Response.SnapshotTime(sample.epochNanos());
        }
      }
    }
    return new Response.Unavailable();
  }

  private long getAgeNanos(FreshnessSample sample) {
    return Timeouts.addDriftMargin(getUpperBoundNanos(sample) - sample.sentNanos());
  }

  private long getUpperBoundNanos(FreshnessSample sample) {
    // The limit keeps the margin from overflowing after extreme jumps of the wall clock.
    return Math.min(node.getMonotonicUpperBoundNanos(sample.sentNanos()), Long.MAX_VALUE / 2);
  }
}
