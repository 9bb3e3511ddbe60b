package dev.muro.common;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity and the members of a cluster. The system group orders all changes other than
 * removals, which are grow-only. Copies therefore {@linkplain #merge merge} in any order, and so do
 * {@linkplain #selectChangesSince subsets} of their entries.
 *
 * @param clusterId random; each {@code init}, {@code upgrade} and {@code recover} draws a new one
 * @param predecessorIds the clusters from which this one was recovered, oldest first
 * @param epoch the number of changes that the system group has ordered
 * @param activeVersion the peer protocol version that all members use
 * @param founderCount how many of the first members the initial groups were created with
 * @param members ordered by identifier, including the removed ones
 */
public record Membership(
    long clusterId,
    List<Long> predecessorIds,
    long epoch,
    int activeVersion,
    int founderCount,
    List<Member> members) {

  /** Current members have different identifiers modulo this, which session identifiers contain. */
  public static final int MAX_MEMBER_COUNT = 2000;

  /** The newest protocol version of this release. {@code FormatTest} pins its messages. */
  public static final int NEWEST_VERSION = 10;

  public Membership {
    predecessorIds = List.copyOf(predecessorIds);
    members = members.stream().sorted(Comparator.comparing(Member::id)).toList();
    for (int index = 1; index < members.size(); index++) {
      if (members.get(index).id().equals(members.get(index - 1).id())) {
        throw new IllegalArgumentException("node " + members.get(index).id() + " is listed twice");
      }
    }
  }

  /** Returns a cluster of active {@code founders}, none of which has registered its address. */
  public static Membership createInitial(
      long clusterId, int activeVersion, Collection<NodeInfo> founders) {
    Map<SiteId, Integer> siteSizes = new HashMap<>();
    List<Member> members = new ArrayList<>();
    for (NodeInfo node : founders.stream().sorted(Comparator.comparing(NodeInfo::id)).toList()) {
      members.add(
          new Member(
              node.id(),
              node.name(),
              node.site(),
              node.siteName(),
              siteSizes.merge(node.site(), 1, Integer::sum) - 1,
              null,
              Bytes.EMPTY,
              VersionRange.UNKNOWN,
              MemberState.ACTIVE,
              0));
    }
    return new Membership(clusterId, List.of(), 0, activeVersion, members.size(), members);
  }

  /** Returns a new, positive cluster identifier. */
  public static long drawClusterId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  public String formatClusterId() {
    return HexFormat.of().toHexDigits(clusterId);
  }

  public Member getMember(NodeId id) {
    return members.stream()
        .filter(member -> member.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown node " + id));
  }

  public @Nullable Member findMember(String name) {
    return members.stream().filter(member -> member.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the member called {@code name}, which must not be revoked. */
  public Member getAdmittedMember(String name) {
    Member member = findMember(name);
    if (member == null || member.state().isRevoked()) {
      throw new IllegalArgumentException("no member of the cluster is called " + name);
    }
    return member;
  }

  public boolean isFounder(NodeId id) {
    return id.compareTo(members.get(founderCount - 1).id()) <= 0;
  }

  /** Returns the members that are not {@link MemberState#REMOVED}. */
  public List<Member> listCurrentMembers() {
    return members.stream().filter(member -> member.state() != MemberState.REMOVED).toList();
  }

  /** Returns the member or the members of the site called {@code target}, also if removed. */
  public List<Member> resolveTarget(String target) {
    List<Member> matches =
        members.stream()
            .filter(member -> member.name().equals(target) || member.siteName().equals(target))
            .toList();
    if (matches.isEmpty()) {
      throw new IllegalArgumentException(
          "no node or site is called %s; the sites are %s"
              .formatted(
                  target, listCurrentMembers().stream().map(Member::siteName).distinct().toList()));
    }
    return matches;
  }

  /** Adds or replaces {@code member} in the next epoch. Only the system group may publish that. */
  public Membership withMember(Member member) {
    return merge(withEntries(epoch + 1, List.of(member.withEpoch(epoch + 1))));
  }

  /** Makes {@code publicKey} the only key of the member {@code name}, unless it already is. */
  public Membership withKey(String name, Bytes publicKey) {
    Member member = getAdmittedMember(name);
    for (Member other : members) {
      if (other.publicKey().equals(publicKey) && !other.equals(member)) {
        throw new IllegalArgumentException("the key is that of node " + other.name());
      }
    }
    return member.publicKey().equals(publicKey) ? this : withMember(member.withKey(publicKey));
  }

  /**
   * Raises the active version to {@code version}, which every admitted member must have registered.
   */
  public Membership withActiveVersion(int version) {
    for (Member member : members) {
      if (!member.state().isRevoked() && !member.versions().contains(version)) {
        throw new IllegalArgumentException(
            "node %s has the protocol versions %s, not %d; restart it on the new release"
                .formatted(member.name(), member.versions(), version));
      }
    }
    return forceActiveVersion(version);
  }

  /** Raises the active version to {@code version}, whatever the members have registered. */
  public Membership forceActiveVersion(int version) {
    return version <= activeVersion
        ? this
        : new Membership(clusterId, predecessorIds, epoch + 1, version, founderCount, members);
  }

  /** Changes the state of {@code id}. A revocation keeps the epoch, so any node may publish it. */
  public Membership withState(NodeId id, MemberState state) {
    Member changed = getMember(id).withState(state);
    return state.isRevoked() ? merge(withEntries(epoch, List.of(changed))) : withMember(changed);
  }

  /** Adds a joining member with the next identifier. An unknown {@code siteName} opens a site. */
  public Membership withNewMember(
      String name, String siteName, NodeAddress address, Bytes publicKey, VersionRange versions) {
    List<Member> siteMembers =
        members.stream().filter(member -> member.siteName().equals(siteName)).toList();
    SiteId site =
        siteMembers.isEmpty()
            ? new SiteId(Collections.max(members.stream().map(Member::site).toList()).value() + 1)
            : siteMembers.getFirst().site();
    BitSet usedSlots = new BitSet();
    siteMembers.stream()
        .filter(member -> member.state() != MemberState.REMOVED)
        .forEach(member -> usedSlots.set(member.slot()));
    return withMember(
        new Member(
            allocateNodeId(),
            name,
            site,
            siteName,
            usedSlots.nextClearBit(0),
            address,
            publicKey,
            versions,
            MemberState.JOINING,
            0));
  }

  private NodeId allocateNodeId() {
    BitSet usedIndexes = new BitSet();
    listCurrentMembers().forEach(member -> usedIndexes.set(getReusableIndex(member.id())));
    return IntStream.rangeClosed(1, MAX_MEMBER_COUNT)
        .mapToObj(offset -> new NodeId(members.getLast().id().value() + offset))
        .filter(id -> !usedIndexes.get(getReusableIndex(id)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "a cluster has at most " + MAX_MEMBER_COUNT + " members"));
  }

  /** Returns a number below {@link #MAX_MEMBER_COUNT} that no other current member has. */
  public static int getReusableIndex(NodeId id) {
    return id.value() % MAX_MEMBER_COUNT;
  }

  /** Returns all that this copy and {@code other}, of the same cluster, know. */
  public Membership merge(Membership other) {
    if (other.clusterId != clusterId) {
      throw new IllegalArgumentException(
          "the member record is of cluster %s, not %s"
              .formatted(other.formatClusterId(), formatClusterId()));
    }
    Map<NodeId, Member> merged = new TreeMap<>();
    members.forEach(member -> merged.put(member.id(), member));
    other.members.forEach(member -> merged.merge(member.id(), member, Member::merge));
    return new Membership(
        clusterId,
        predecessorIds,
        Math.max(epoch, other.epoch),
        Math.max(activeVersion, other.activeVersion),
        founderCount,
        List.copyOf(merged.values()));
  }

  /** Returns a partial copy, which is only for a {@link #merge} by a holder of {@code base}. */
  public Membership selectChangesSince(Membership base) {
    Set<Member> known = new HashSet<>(base.members);
    return withEntries(epoch, members.stream().filter(member -> !known.contains(member)).toList());
  }

  /**
   * Returns the cluster that a recovery without {@code lostNodes} starts. Its members register
   * their addresses again, since it may be a copy on other hosts.
   */
  public Membership createSuccessor(long newClusterId, Collection<NodeId> lostNodes) {
    return new Membership(
        newClusterId,
        Stream.concat(predecessorIds.stream(), Stream.of(clusterId)).toList(),
        epoch,
        activeVersion,
        founderCount,
        members.stream()
            .map(
                member ->
                    lostNodes.contains(member.id()) || member.state().isRevoked()
                        ? member.withState(MemberState.REMOVED)
                        : member)
            .map(member -> member.withAddress(null))
            .toList());
  }

  private Membership withEntries(long newEpoch, List<Member> entries) {
    return new Membership(
        clusterId, predecessorIds, newEpoch, activeVersion, founderCount, entries);
  }
}
