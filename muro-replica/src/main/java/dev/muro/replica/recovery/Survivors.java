package dev.muro.replica.recovery;

import dev.muro.common.Member;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.recovery.RecoveryProtocol.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The nodes that take part in a recovery.
 *
 * @param membership of the newest cluster that any of them knows
 * @param lostNodes its members that the recovery removes
 * @param responses of all its other members, by name
 */
record Survivors(Membership membership, Set<NodeId> lostNodes, Map<String, Response> responses) {

  /** Fails unless exactly the members outside {@code lostTargets} have answered. */
  static Survivors selectFrom(RecoveryChannel.Replies replies, List<String> lostTargets)
      throws IOException {
    Membership membership = findNewestMembership(replies, lostTargets);
    Set<NodeId> namedNodes = new TreeSet<>();
    lostTargets.forEach(
        target -> membership.resolveTarget(target).forEach(member -> namedNodes.add(member.id())));

    Set<NodeId> lostNodes = new TreeSet<>();
    Map<String, Response> responses = new TreeMap<>();
    List<String> errors = new ArrayList<>();
    for (Member member : membership.members()) {
      Response response = replies.responses().get(member.name());
      if (member.state() == MemberState.REMOVED) {
        continue;
      }
      if (member.state() == MemberState.REVOKED
          || (namedNodes.contains(member.id()) && response == null)) {
        lostNodes.add(member.id());
      } else if (response == null) {
        errors.add(
            "node %s does not answer (%s); start it, or add it to --lost"
                .formatted(
                    member.name(),
                    replies
                        .failures()
                        .getOrDefault(member.name(), "if it runs, add it to the cluster file")));
      } else if (namedNodes.contains(member.id())) {
        errors.add("node %s is running; stop it, or omit it from --lost".formatted(member.name()));
      } else {
        responses.put(member.name(), response);
      }
    }
    if (!errors.isEmpty()) {
      throw new IOException(String.join("\n", errors));
    }
    return new Survivors(membership, lostNodes, responses);
  }

  /** Ignores the lost nodes, which another operator may have made a cluster of their own. */
  private static Membership findNewestMembership(
      RecoveryChannel.Replies replies, List<String> lostTargets) throws IOException {
    Map<Long, Membership> clusters = new TreeMap<>();
    Map<Long, List<String>> namesByCluster = new TreeMap<>();
    replies
        .responses()
        .forEach(
            (name, response) -> {
              Membership known = response.membership();
              if (known != null
                  && known.members().stream()
                      .noneMatch(
                          member ->
                              member.name().equals(name)
                                  && (lostTargets.contains(name)
                                      || lostTargets.contains(member.siteName())))) {
                clusters.merge(known.clusterId(), known, Membership::merge);
                namesByCluster.computeIfAbsent(known.clusterId(), _ -> new ArrayList<>()).add(name);
              }
            });
    List.copyOf(clusters.values())
        .forEach(cluster -> cluster.predecessorIds().forEach(clusters::remove));
    if (clusters.isEmpty()) {
      throw new IOException(
          "no node outside --lost answers and has the data of a cluster; failed calls: "
              + replies.failures());
    }
    if (clusters.size() > 1) {
      namesByCluster.keySet().retainAll(clusters.keySet());
      throw new IOException(
          "the nodes %s belong to different clusters; stop all but one set, and add them to --lost"
              .formatted(namesByCluster.values()));
    }
    return clusters.values().iterator().next();
  }

  Survivors withResponses(Map<String, Response> newResponses) {
    return new Survivors(membership, lostNodes, newResponses);
  }

  List<String> listNames() {
    return List.copyOf(responses.keySet());
  }

  /** Returns the names of the nodes whose data belongs to the cluster of {@code membership}. */
  List<String> listCurrentNames() {
    return responses.entrySet().stream()
        .filter(node -> !isOutdated(node.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean hasNode(Predicate<Response> condition) {
    return responses.values().stream().anyMatch(condition);
  }

  /**
   * Derives the new cluster's identifier from the random ones of the suspensions, so that
   * concurrent runs compute the same plan. A copied directory counts as a lost disk unless all are
   * copies.
   */
  Survey createSurvey(List<GroupDescriptor> knownGroups) {
    boolean allCopied = !hasNode(node -> !node.copied());
    Map<NodeId, NodeReport> reports = new TreeMap<>();
    mapByNode()
        .forEach(
            (node, response) ->
                reports.put(
                    node,
                    isOutdated(response)
                        ? NodeReport.EMPTY
                        : response.copied() && !allCopied
                            ? response.report().withLostDisk()
                            : response.report()));
    long seed = mapSuspensionIds().keySet().stream().reduce(membership.clusterId(), Long::sum);
    return new Survey(
        membership.createSuccessor(
            new SplittableRandom(seed).nextLong(2, Long.MAX_VALUE), lostNodes),
        reports,
        knownGroups);
  }

  Map<Long, NodeId> mapSuspensionIds() {
    Map<Long, NodeId> nodes = new TreeMap<>();
    mapByNode()
        .forEach(
            (node, response) -> {
              if (response.suspensionId() != null) {
                nodes.put(response.suspensionId(), node);
              }
            });
    return nodes;
  }

  List<NodeId> listOutdatedNodes() {
    return mapByNode().entrySet().stream()
        .filter(node -> isOutdated(node.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isOutdated(Response response) {
    return response.membership() == null
        || response.membership().clusterId() != membership.clusterId();
  }

  private Map<NodeId, Response> mapByNode() {
    Map<NodeId, Response> nodes = new TreeMap<>();
    for (Member member : membership.members()) {
      Response response = responses.get(member.name());
      if (response != null) {
        nodes.put(member.id(), response);
      }
    }
    return nodes;
  }
}
