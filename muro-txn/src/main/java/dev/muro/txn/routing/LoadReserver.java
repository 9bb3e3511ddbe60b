package dev.muro.txn.routing;

import dev.muro.common.ClusterFeature;
import dev.muro.common.GroupId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tells which leaders a gateway asks before it sends them a large commit. The loads of all sites
 * begin at one node, which could not even receive them. Confined to the node loop.
 */
public final class LoadReserver {
  /** For this long after a group has served a large commit at once, the next spares the trip. */
  private static final long EXEMPTION_NANOS = 5 * Timeouts.HOLD_NANOS;

  /** The trip is short beside sending a larger part, which a pause would repeat. */
  private static final long MAX_EXEMPT_BYTES = 2 << 20;

  private final NodeServices node;
  private final Map<GroupId, Long> exemptionEndNanos = new HashMap<>();

  LoadReserver(NodeServices node) {
    this.node = node;
  }

  /** Returns whether a commit of {@code writes} is so large that some part may need to ask. */
  public static boolean isLarge(List<Write> writes) {
    return writes instanceof PackedWrites packed
        && packed.getSizeBytes() > CallOptions.MAX_FOREGROUND_COMMIT_BYTES;
  }

  /** Returns the requests that should precede the commit of {@code writes}. */
  public List<Request.ReserveLoad> listRequests(
      List<Write> writes, Supplier<TransactionId> transaction, long startTimestamp) {
    if (!isLarge(writes) || !node.isActive(ClusterFeature.LOAD_RESERVATIONS)) {
      return List.of();
    }
    long nowNanos = node.getMonotonicNanos();
    exemptionEndNanos.values().removeIf(endNanos -> endNanos <= nowNanos);
    List<Request.ReserveLoad> requests = new ArrayList<>();
    Map<GroupId, CommitPart> parts =
        KeyOwnership.partitionCommit(
            node.getLayout(), new CommitPart(writes, List.of(), List.of()));
    parts.forEach(
        (group, part) -> {
          long sizeBytes = SortedWrites.computeSizeBytes(part.writes());
          // The parts of a global index are small, but all sites send them to the same leaders.
          if ((isLarge(part.writes()) || LoadThrottle.isLoad(part.writes(), parts.size()))
              && (sizeBytes > MAX_EXEMPT_BYTES || !exemptionEndNanos.containsKey(group))) {
            requests.add(
                new Request.ReserveLoad(
                    group,
                    part.writes().getFirst().key(),
                    transaction.get(),
                    startTimestamp,
                    part.writes().size(),
                    sizeBytes));
          }
        });
    return requests;
  }

  /** Records that a large commit in {@code groups} has ended after {@code durationNanos}. */
  public void recordCommit(Set<GroupId> groups, boolean isCommitted, long durationNanos) {
    if (isCommitted && durationNanos < Timeouts.HOLD_NANOS) {
      long endNanos = node.getMonotonicNanos() + EXEMPTION_NANOS;
      groups.forEach(group -> exemptionEndNanos.put(group, endNanos));
    } else {
      exemptionEndNanos.keySet().removeAll(groups);
    }
  }
}
