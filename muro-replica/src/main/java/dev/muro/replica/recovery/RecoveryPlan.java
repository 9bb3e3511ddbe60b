package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.host.lifecycle.StoredReplica;
import java.util.List;

/**
 * The initial state of a new cluster.
 *
 * @param groups they partition all keys
 * @param losses the keys that may lack acknowledged commits
 * @param systemCommands applied to the group that owns the first key, if there are {@code losses}
 * @param details the application's part of the plan
 */
public record RecoveryPlan(
    Membership membership,
    List<Group> groups,
    List<Loss> losses,
    List<Bytes> systemCommands,
    Bytes details) {
  /**
   * A group of the new cluster. Its state starts at one node, and reaches the other voters by Raft.
   *
   * @param replica that state. Its last entry sets the voters, in a term that no other entry has
   * @param followers the other voters that keep their copies, which are prefixes of that state
   */
  public record Group(
      StoredReplica replica, NodeId sourceNode, Source source, List<NodeId> followers) {
    public List<Span> getSpans() {
      return replica.descriptor().spans();
    }
  }

  /** Where the source node gets a group's rows. */
  public sealed interface Source {
    CopySummary summary();
  }

  /** The node's own replica of {@code groupId} at {@code position}, cut to the group's keys. */
  public record LocalCopy(GroupId groupId, LogPosition position, CopySummary summary)
      implements Source {}

  /** The group starts without rows. */
  public record NoCopy() implements Source {
    @Override
    public CopySummary summary() {
      return CopySummary.NONE;
    }
  }

  /**
   * Keys that may lack commits above {@code closedTimestamp}, which is 0 if they may lack any.
   *
   * @param sharers the groups without a loss that took part in such commits
   */
  public record Loss(List<Span> spans, long closedTimestamp, List<Sharer> sharers) {}

  /**
   * The keys of a group that keeps its part of commits whose other part may be lost.
   *
   * @param undecidedCount how many of them it has only prepared; those abort if the other part is
   *     lost
   */
  public record Sharer(List<Span> spans, int undecidedCount) {}

  /** Returns the group that owns the first key, and with it the catalog. */
  public Group getSystemGroup() {
    return groups.stream()
        .filter(group -> group.replica().descriptor().containsKey(Span.SYSTEM.start()))
        .findFirst()
        .orElseThrow();
  }

  public RecoveryPlan withApplicationPart(List<Bytes> newSystemCommands, Bytes newDetails) {
    Invariants.check(
        newSystemCommands.isEmpty() || !losses.isEmpty(),
        "systemCommands need a loss, or followers would miss them");
    return new RecoveryPlan(membership, groups, losses, newSystemCommands, newDetails);
  }
}
