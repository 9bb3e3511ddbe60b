package dev.muro.replica;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica group owns and where it is stored. The group's own log orders its changes.
 *
 * @param generation rises with every change; both halves of a split get the next generation
 * @param spans the owned user keys: sorted, disjoint and not adjacent
 * @param voters the nodes that store a copy; during a membership change, the previous ones
 * @param readLeaseHolders the voters that may ask the leader for a read lease
 * @param mergedGroups the groups that were merged into this one, directly or not. They no longer
 *     exist, and this group owns their records
 * @param freeze if not null, the group serves nothing until its merge has succeeded or failed
 */
public record GroupDescriptor(
    GroupId groupId,
    long generation,
    List<Span> spans,
    List<NodeId> voters,
    List<NodeId> readLeaseHolders,
    List<GroupId> mergedGroups,
    @Nullable Freeze freeze) {
  /**
   * A pending merge. It succeeds or fails with the target's next change after {@code
   * targetGeneration}.
   *
   * @param handoffTimestamp at or above every timestamp that the frozen group has served
   */
  public record Freeze(GroupId targetId, long targetGeneration, long handoffTimestamp) {}

  /** The group that owns {@link Span#SYSTEM} after the bootstrap. */
  public static final GroupId SYSTEM_GROUP = new GroupId(1);

  /** The group that owns {@link Span#USER} after the bootstrap. */
  public static final GroupId INITIAL_USER_GROUP = new GroupId(2);

  public GroupDescriptor {
    spans = SpanSets.normalize(spans);
    voters = List.copyOf(voters);
    readLeaseHolders = List.copyOf(readLeaseHolders);
    mergedGroups = List.copyOf(mergedGroups);
  }

  /** Describes a group that has taken part in no merge. */
  public GroupDescriptor(
      GroupId groupId,
      long generation,
      List<Span> spans,
      List<NodeId> voters,
      List<NodeId> readLeaseHolders) {
    this(groupId, generation, spans, voters, readLeaseHolders, List.of(), null);
  }

  public boolean containsKey(Bytes key) {
    return SpanSets.findContaining(spans, key) != null;
  }

  /** Returns whether this group owns every key of {@code span}. */
  public boolean containsSpan(Span span) {
    Span owned = SpanSets.findContaining(spans, span.start());
    return owned != null && span.end().compareTo(owned.end()) <= 0;
  }

  /** Returns the next generation with {@code newSpans}. */
  public GroupDescriptor withSpans(List<Span> newSpans) {
    return new GroupDescriptor(
        groupId, generation + 1, newSpans, voters, readLeaseHolders, mergedGroups, freeze);
  }

  /** Returns the next generation with {@code newVoters}. Removed voters lose their read leases. */
  public GroupDescriptor withVoters(List<NodeId> newVoters) {
    List<NodeId> holders = readLeaseHolders.stream().filter(newVoters::contains).toList();
    return new GroupDescriptor(
        groupId, generation + 1, spans, newVoters, holders, mergedGroups, freeze);
  }

  /** Returns the next generation with {@code newHolders}. */
  public GroupDescriptor withReadLeaseHolders(List<NodeId> newHolders) {
    return new GroupDescriptor(
        groupId, generation + 1, spans, voters, newHolders, mergedGroups, freeze);
  }

  /** Returns the next generation with {@code newFreeze}. */
  public GroupDescriptor withFreeze(@Nullable Freeze newFreeze) {
    return new GroupDescriptor(
        groupId, generation + 1, spans, voters, readLeaseHolders, mergedGroups, newFreeze);
  }

  /** Returns the next generation, which also owns everything of {@code source}. */
  public GroupDescriptor withMergedGroup(GroupDescriptor source) {
    List<GroupId> merged = new ArrayList<>(mergedGroups);
    merged.add(source.groupId);
    merged.addAll(source.mergedGroups);
    return new GroupDescriptor(
        groupId,
        generation + 1,
        SpanSets.union(spans, source.spans),
        voters,
        readLeaseHolders,
        merged,
        freeze);
  }

  /** Returns whether {@code nodes} are exactly the voters, in any order. */
  public boolean hasVoters(List<NodeId> nodes) {
    return voters.size() == nodes.size() && nodes.containsAll(voters);
  }
}
