package dev.muro.replica;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.log.Fork;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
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
 * @param mergedForks unused; stored by releases up to 0.4.0
 * @param provisional whether the group was split off for new key spaces and has not been placed
 *     yet. It can move without informing all its voters, so its recovery asks every node
 */
public record GroupDescriptor(
    GroupId groupId,
    long generation,
    List<Span> spans,
    List<NodeId> voters,
    List<NodeId> readLeaseHolders,
    List<GroupId> mergedGroups,
    @Nullable Freeze freeze,
    @AddedField List<MergedFork> mergedForks,
    @AddedField boolean provisional) {
  /**
   * A pending merge. It succeeds or fails with the target's next change after {@code
   * targetGeneration}.
   *
   * @param handoffTimestamp at or above every timestamp that the frozen group has served
   * @param fork unused; stored by releases up to 0.4.0
   */
  public record Freeze(
      GroupId targetId,
      long targetGeneration,
      long handoffTimestamp,
      @AddedField @Nullable Fork fork) {
    public Freeze(GroupId targetId, long targetGeneration, long handoffTimestamp) {
      this(targetId, targetGeneration, handoffTimestamp, null);
    }
  }

  /** Part of the stored format of releases up to 0.4.0. */
  public record MergedFork(GroupId groupId, Fork fork) {}

  /** The group that owns {@link Span#SYSTEM} after the bootstrap. */
  public static final GroupId SYSTEM_GROUP = new GroupId(1);

  /** The group that owns {@link Span#USER} after the bootstrap. */
  public static final GroupId INITIAL_USER_GROUP = new GroupId(2);

  public GroupDescriptor {
    spans = SpanSets.normalize(spans);
    voters = List.copyOf(voters);
    readLeaseHolders = List.copyOf(readLeaseHolders);
    mergedGroups = List.copyOf(mergedGroups);
    mergedForks = List.copyOf(mergedForks);
  }

  /** Describes a group that has taken part in no merge. */
  public GroupDescriptor(
      GroupId groupId,
      long generation,
      List<Span> spans,
      List<NodeId> voters,
      List<NodeId> readLeaseHolders) {
    this(groupId, generation, spans, voters, readLeaseHolders, List.of(), null, List.of(), false);
  }

  /**
   * Returns an identifier for a new group. Random ones need no coordination, and these stay exact
   * as JSON numbers.
   */
  public static GroupId drawGroupId(RandomGenerator random) {
    return new GroupId(random.nextLong(1L << 32, 1L << 53));
  }

  /** Returns the group that a split of {@code movedSpans} from this generation creates. */
  public GroupDescriptor createChild(
      GroupId childId, List<Span> movedSpans, boolean isProvisional) {
    return new GroupDescriptor(
        childId,
        generation + 1,
        movedSpans,
        voters,
        readLeaseHolders,
        List.of(),
        null,
        List.of(),
        isProvisional);
  }

  public boolean containsKey(Bytes key) {
    return SpanSets.findContaining(spans, key) != null;
  }

  /** Returns whether this group owns every key of {@code span}. */
  public boolean containsSpan(Span span) {
    Span owned = SpanSets.findContaining(spans, span.start());
    return owned != null && span.end().compareTo(owned.end()) <= 0;
  }

  /** Returns whether this group owns any key of {@code otherSpans}. */
  public boolean overlapsSpans(List<Span> otherSpans) {
    for (Span span : spans) {
      for (Span other : otherSpans) {
        if (span.overlaps(other)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the next generation with {@code newSpans}. */
  public GroupDescriptor withSpans(List<Span> newSpans) {
    return new GroupDescriptor(
        groupId,
        generation + 1,
        newSpans,
        voters,
        readLeaseHolders,
        mergedGroups,
        freeze,
        mergedForks,
        false);
  }

  /** Returns this generation without spans, for a replica that has discarded its rows. */
  public GroupDescriptor withoutSpans() {
    return new GroupDescriptor(
        groupId,
        generation,
        List.of(),
        voters,
        readLeaseHolders,
        mergedGroups,
        freeze,
        mergedForks,
        provisional);
  }

  /** Returns the next generation with {@code newVoters}. Removed voters lose their read leases. */
  public GroupDescriptor withVoters(List<NodeId> newVoters) {
    List<NodeId> holders = readLeaseHolders.stream().filter(newVoters::contains).toList();
    return new GroupDescriptor(
        groupId,
        generation + 1,
        spans,
        newVoters,
        holders,
        mergedGroups,
        freeze,
        mergedForks,
        false);
  }

  /** Returns the next generation with {@code newHolders}. */
  public GroupDescriptor withReadLeaseHolders(List<NodeId> newHolders) {
    return new GroupDescriptor(
        groupId,
        generation + 1,
        spans,
        voters,
        newHolders,
        mergedGroups,
        freeze,
        mergedForks,
        false);
  }

  /** Returns the next generation with {@code newFreeze}. */
  public GroupDescriptor withFreeze(@Nullable Freeze newFreeze) {
    return new GroupDescriptor(
        groupId,
        generation + 1,
        spans,
        voters,
        readLeaseHolders,
        mergedGroups,
        newFreeze,
        mergedForks,
        provisional);
  }

  /** Returns the next generation, which also owns everything of {@code source}. */
  public GroupDescriptor withMergedGroup(GroupDescriptor source) {
    List<GroupId> merged = new ArrayList<>(mergedGroups);
    merged.add(source.groupId);
    merged.addAll(source.mergedGroups);
    // A replica that applies the merge again must get the descriptor that an earlier release
    // stored.
    List<MergedFork> forks = new ArrayList<>(mergedForks);
    forks.addAll(source.mergedForks);
    if (source.freeze != null && source.freeze.fork() != null) {
      forks.add(new MergedFork(source.groupId, source.freeze.fork()));
    }
    return new GroupDescriptor(
        groupId,
        generation + 1,
        SpanSets.union(spans, source.spans),
        voters,
        readLeaseHolders,
        merged,
        freeze,
        forks,
        false);
  }

  /**
   * Returns the next generation with {@code newSpans}, which also lists {@code addedIds} as merged.
   */
  public GroupDescriptor withKeysAndMergedGroups(List<Span> newSpans, List<GroupId> addedIds) {
    return new GroupDescriptor(
        groupId,
        generation + 1,
        newSpans,
        voters,
        readLeaseHolders,
        Stream.concat(mergedGroups.stream(), addedIds.stream()).toList(),
        null,
        mergedForks,
        false);
  }

  /** Returns whether {@code nodes} are exactly the voters, in any order. */
  public boolean hasVoters(List<NodeId> nodes) {
    return voters.size() == nodes.size() && nodes.containsAll(voters);
  }
}
