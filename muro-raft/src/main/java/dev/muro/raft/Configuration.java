package dev.muro.raft;

import dev.muro.common.AddedField;
import dev.muro.common.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members of a group. It takes effect on a replica when that replica appends it.
 *
 * @param voters the voters; in a joint configuration, the incoming ones
 * @param outgoingVoters the previous voters in a joint configuration, otherwise empty
 * @param learners members that receive the log and count in no quorum
 * @param copying whether another entry must precede the promotion of the learners; see {@link
 *     RaftGroup#preparePromotion}
 * @param absentProcessIds the last known processes of new voters that are promoted without a
 *     replica. Such a process has promised nothing in this group, so its first replica needs no
 *     recovery
 * @param informedVoters the voters that have stored an entry with all these {@code learners}; see
 *     {@link RaftGroup#recordInformedVoters}
 */
public record Configuration(
    List<NodeId> voters,
    List<NodeId> outgoingVoters,
    List<NodeId> learners,
    @AddedField boolean copying,
    @AddedField List<Long> absentProcessIds,
    @AddedField List<NodeId> informedVoters) {

  /** The configuration of a node that has never held a replica of the group. */
  public static final Configuration EMPTY = ofVoters(List.of());

  public Configuration {
    voters = List.copyOf(voters);
    outgoingVoters = List.copyOf(outgoingVoters);
    learners = List.copyOf(learners);
    copying = copying && !learners.isEmpty();
    absentProcessIds = List.copyOf(absentProcessIds);
    informedVoters =
        learners.isEmpty() || !outgoingVoters.isEmpty() ? List.of() : List.copyOf(informedVoters);
  }

  public Configuration(List<NodeId> voters, List<NodeId> outgoingVoters, List<NodeId> learners) {
    this(voters, outgoingVoters, learners, false, List.of(), List.of());
  }

  /** Returns the next step of the same change. */
  public Configuration withMembers(
      List<NodeId> newVoters, List<NodeId> newOutgoingVoters, List<NodeId> newLearners) {
    return new Configuration(
        newVoters, newOutgoingVoters, newLearners, copying, absentProcessIds, informedVoters);
  }

  /** Returns this configuration, which must not be joint, with {@code newInformedVoters}. */
  public Configuration withInformedVoters(List<NodeId> newInformedVoters) {
    return new Configuration(
        voters, List.of(), learners, copying, absentProcessIds, newInformedVoters);
  }

  /** Returns this configuration, which must not be joint, after the copies of its learners. */
  public Configuration withPromotableLearners(List<Long> newAbsentProcessIds) {
    return new Configuration(
        voters, List.of(), learners, /* copying= */ false, newAbsentProcessIds, informedVoters);
  }

  /** Returns the learners that the next entry may make voters. */
  public List<NodeId> getPromotableLearners() {
    return copying ? List.of() : learners;
  }

  public static Configuration ofVoters(List<NodeId> voters) {
    return new Configuration(voters, List.of(), List.of());
  }

  public boolean isJoint() {
    return !outgoingVoters.isEmpty();
  }

  /** Returns whether no change of the members is in progress. */
  public boolean hasOnlyVoters() {
    return !isJoint() && learners.isEmpty();
  }

  /** Returns whether {@code node} is an incoming or an outgoing voter. */
  public boolean isVoter(NodeId node) {
    return voters.contains(node) || outgoingVoters.contains(node);
  }

  public boolean isMember(NodeId node) {
    return isVoter(node) || learners.contains(node);
  }

  /** Returns the incoming and the outgoing voters, each once. */
  public List<NodeId> getAllVoters() {
    return Stream.concat(voters.stream(), outgoingVoters.stream()).distinct().toList();
  }

  /** Returns all voters and learners, each once. */
  public List<NodeId> getMembers() {
    return Stream.concat(getAllVoters().stream(), learners.stream()).distinct().toList();
  }
}
