package dev.muro.server.membership;

import static dev.muro.server.membership.MembershipProtocol.READ_TIMEOUT;
import static dev.muro.server.membership.MembershipProtocol.WRITE_TIMEOUT;

import dev.muro.common.Member;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.net.operator.OperationRefusedException;
import dev.muro.net.operator.OperatorSession;
import dev.muro.net.operator.OperatorSession.Replies;
import dev.muro.replica.GroupRoute;
import dev.muro.server.membership.DepartureProtocol.Drain;
import dev.muro.server.membership.DepartureProtocol.Inspection;
import dev.muro.server.membership.DepartureProtocol.Query;
import dev.muro.server.membership.DepartureProtocol.Retirements;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The operator's side of {@code cluster remove} and {@code cluster decommission}, for one node or
 * site. Repeating a call completes an interrupted one. A removal needs no replica group:
 *
 * <ol>
 *   <li>Most members {@linkplain RemovalAgreement agree} on it, as the next after all others.
 *   <li>Most members store that the node is revoked, and refuse it from then on.
 *   <li>Each of them reports that it has had no contact with the node for long enough. The node has
 *       thus reached fewer than half of the members, and has discarded its recovery tokens.
 *   <li>The node is marked as removed, which spreads by gossip.
 * </ol>
 *
 * <p>A decommission stops its node after step 1. That node has no tokens, so the later steps need
 * only most of the members that stay. These store the {@link Retirements} before the stop, so that
 * a repeated command can skip step 1.
 */
public final class MemberDeparture {
  /**
   * The 120 s after which a cut-off node's recovery tokens expire, with clock drift and detection.
   */
  public static final Duration REMOVAL_SILENCE = Duration.ofSeconds(135);

  /**
   * A drained node holds no tokens, so only its leases have to expire, in case it was cut off
   * instead of retired. The longest is that of a sequence's block, with 10 s.
   */
  private static final Duration DECOMMISSION_SILENCE = Duration.ofSeconds(11);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_AGREEMENT_ATTEMPT_COUNT = 20;

  private final OperatorSession session;
  private final String target;
  private final List<NodeId> targetIds;
  private final Consumer<String> progressListener;

  /**
   * The nodes that do not count in a decommission's majorities, since they may have stopped. It is
   * empty during an agreement, whose quorum must intersect those of other commands.
   */
  private final Set<NodeId> departedNodes = new HashSet<>();

  private Membership membership;
  private boolean isDecommissioning;
  private String reportedProgress = "";

  /** Resolves {@code target} in the member record of the running nodes. */
  public MemberDeparture(OperatorSession session, String target, Consumer<String> progressListener)
      throws IOException {
    this.session = session;
    this.target = target;
    this.progressListener = progressListener;
    membership = MembershipProtocol.fetchMembership(session);
    targetIds =
        membership.resolveTarget(target).stream()
            .filter(member -> member.state() != MemberState.REMOVED)
            .map(Member::id)
            .toList();
  }

  /**
   * Removes dead nodes once they have been silent for {@code requiredSilence}, and returns the new
   * record.
   */
  public Membership removeMembers(Duration requiredSilence)
      throws IOException, InterruptedException {
    if (!targetIds.isEmpty()) {
      // A target that is cut off from the members may still answer this command.
      List<String> survivorNames = new ArrayList<>(listAdmittedNames());
      targetIds.forEach(node -> survivorNames.remove(membership.getMember(node).name()));
      Replies<Inspection> survivors = inspectTargets(targetIds, survivorNames);
      requireMajority(survivors);
      Set<String> answeringNames = survivors.responses().keySet();
      agreeOnRemoval(
          targetIds, answeringNames, earlierNodes -> checkRemoval(earlierNodes, answeringNames));
      completeRemoval(targetIds, requiredSilence);
    }
    return membership;
  }

  private void checkRemoval(List<NodeId> earlierNodes, Set<String> inspectorNames)
      throws IOException {
    Replies<Inspection> inspections = inspectTargets(targetIds, inspectorNames);
    refreshMembership(inspectorNames);
    requireMajority(inspections);
    Optional<String> refusal =
        DepartureRules.findRemovalRefusal(
            membership, earlierNodes, targetIds, inspections.responses().values());
    if (refusal.isPresent()) {
      throw new IOException("cannot remove " + target + ": " + refusal.get());
    }
  }

  /** Other commands may have changed the members since this one began. */
  private void refreshMembership(Collection<String> memberNames) {
    session
        .callAll(memberNames, MembershipProtocol.DESCRIBE, new NoContent(), READ_TIMEOUT)
        .responses()
        .values()
        .stream()
        .flatMap(node -> Stream.ofNullable(node.membership()))
        .filter(record -> record.clusterId() == membership.clusterId())
        .forEach(record -> membership = membership.merge(record));
  }

  /** Returns once {@code nodes} may be revoked, or throws the refusal of {@code check}. */
  private void agreeOnRemoval(
      List<NodeId> nodes, Collection<String> memberNames, RemovalAgreement.Check check)
      throws IOException, InterruptedException {
    int quorum = requireQuorum(memberNames);
    RemovalAgreement agreement =
        new RemovalAgreement(
            membership.clusterId(),
            proposal -> requireAnswers(sendProposal(memberNames, proposal), quorum),
            quorum);
    for (int attemptCount = 1; !agreement.tryAddNodes(nodes, check); attemptCount++) {
      if (attemptCount == MAX_AGREEMENT_ATTEMPT_COUNT) {
        throw new IOException(
            "other commands keep changing the members; repeat this one when they have ended");
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(attemptCount * POLL_INTERVAL.toMillis()));
    }
  }

  /** Returns how many members must agree on a removal, or throws if fewer answer. */
  private int requireQuorum(Collection<String> memberNames) throws IOException {
    Replies<RemovalVote.Answer> probe =
        sendProposal(memberNames, RemovalVote.Proposal.createProbe(membership.clusterId()));
    int quorum = countMembers() / 2 + 1;
    var _ = requireAnswers(probe, quorum);
    return quorum;
  }

  private Replies<RemovalVote.Answer> sendProposal(
      Collection<String> memberNames, RemovalVote.Proposal proposal) {
    return session.callAll(memberNames, DepartureProtocol.PROPOSE, proposal, WRITE_TIMEOUT);
  }

  private static Collection<RemovalVote.Answer> requireAnswers(
      Replies<RemovalVote.Answer> replies, int quorum) throws IOException {
    if (replies.responses().size() < quorum) {
      throw new IOException(
          "%d members must agree on the removal, but only %d answer; repeat the command%s"
              .formatted(quorum, replies.responses().size(), replies.formatFailures()));
    }
    return replies.responses().values();
  }

  private Replies<NoContent> storeMembership(Collection<String> memberNames) {
    return session.callAll(memberNames, DepartureProtocol.STORE, membership, WRITE_TIMEOUT);
  }

  /**
   * Moves all replicas off the nodes, ends their processes, removes them, and returns the new
   * record.
   */
  public Membership decommissionMembers() throws IOException, InterruptedException {
    if (targetIds.isEmpty()) {
      return membership;
    }
    isDecommissioning = true;
    if (!isPastFirstAgreement(findStoppedNodes())) {
      setDraining(true);
    }
    // One at a time, since a site can have half of the members.
    for (NodeId node : targetIds) {
      if (!isRevoked(node) && !findStoppedNodes().contains(node)) {
        agreeOnRetirement(node);
      }
      departedNodes.add(node);
      departedNodes.addAll(findStoppedNodes());
      var _ = waitUntilDrained();
      boolean wasRunning = tryRetireNode(node);
      // The drain may have been cancelled since, and the node may have got copies again.
      var _ = waitUntilDrained();
      completeRemoval(List.of(node), wasRunning ? DECOMMISSION_SILENCE : REMOVAL_SILENCE);
      departedNodes.clear();
    }
    return membership;
  }

  /**
   * Returns whether an interrupted command has stopped one target, and left all others draining.
   */
  private boolean isPastFirstAgreement(List<NodeId> stoppedNodes) {
    return targetIds.stream().anyMatch(node -> isRevoked(node) || stoppedNodes.contains(node))
        && targetIds.stream().allMatch(node -> isRevoked(node) || isDraining(node));
  }

  /**
   * Returns the draining nodes whose retirement is agreed, and that do not answer. One that answers
   * needs {@link #checkRetirement} again, since its agreement can be that of a cancelled drain.
   */
  private List<NodeId> findStoppedNodes() {
    Replies<Retirements> replies = mergeRetirements(listAdmittedNames(), List.of(), READ_TIMEOUT);
    Set<String> answeringNames = listAnsweringNames(replies);
    Set<NodeId> agreedNodes = new HashSet<>();
    replies.responses().values().forEach(retirements -> agreedNodes.addAll(retirements.nodes()));
    return membership.members().stream()
        .filter(member -> !answeringNames.contains(member.name()))
        .map(Member::id)
        .filter(node -> agreedNodes.contains(node) && isDraining(node))
        .toList();
  }

  private void agreeOnRetirement(NodeId node) throws IOException, InterruptedException {
    Set<String> stayingNames = new LinkedHashSet<>(waitUntilDrained());
    stayingNames.remove(membership.getMember(node).name());
    agreeOnRemoval(
        List.of(node), stayingNames, earlierNodes -> checkRetirement(node, earlierNodes));
    Replies<Retirements> replies = mergeRetirements(stayingNames, List.of(node), WRITE_TIMEOUT);
    requireMajority(listAnsweringNames(replies), replies);
  }

  private Replies<Retirements> mergeRetirements(
      Collection<String> memberNames, List<NodeId> nodes, Duration timeout) {
    return session.callAll(
        memberNames,
        DepartureProtocol.MERGE_RETIREMENTS,
        new Retirements(membership.clusterId(), nodes),
        timeout);
  }

  /** Includes the nodes that refuse, as those of an earlier release do with an unknown request. */
  private static Set<String> listAnsweringNames(Replies<?> replies) {
    Set<String> names = new HashSet<>(replies.responses().keySet());
    replies
        .failures()
        .forEach(
            (name, failure) -> {
              if (failure instanceof OperationRefusedException) {
                names.add(name);
              }
            });
    return names;
  }

  /** Throws unless most members would run without {@code node} and those of other commands. */
  private void checkRetirement(NodeId node, List<NodeId> earlierNodes)
      throws IOException, InterruptedException {
    Set<String> stayingNames = new LinkedHashSet<>(waitUntilDrained());
    // An active node of an earlier agreement stays: its command was interrupted or cancelled.
    List<Member> leavingMembers =
        Stream.concat(Stream.of(node), earlierNodes.stream())
            .distinct()
            .map(membership::getMember)
            .filter(member -> member.id().equals(node) || member.state() == MemberState.DRAINING)
            .toList();
    leavingMembers.forEach(member -> stayingNames.remove(member.name()));
    if (!isMajority(stayingNames.size())) {
      throw new IOException(
          "only %d of the %d members would run without %s; repeat the command when the others run or are removed"
              .formatted(
                  stayingNames.size(),
                  countMembers(),
                  leavingMembers.stream().map(Member::name).toList()));
    }
  }

  private boolean isRevoked(NodeId node) {
    return membership.getMember(node).state().isRevoked();
  }

  private boolean isDraining(NodeId node) {
    return membership.getMember(node).state() == MemberState.DRAINING;
  }

  /** Starts or cancels the draining of the nodes. */
  public void setDraining(boolean isDraining) throws IOException {
    membership =
        membership.merge(
            MembershipProtocol.callAnyMember(
                session,
                listAdmittedNames(),
                DepartureProtocol.DRAIN,
                new Drain(targetIds, isDraining)));
  }

  /** Returns the names of the members that have answered last. */
  private Set<String> waitUntilDrained() throws IOException, InterruptedException {
    while (true) {
      Replies<Inspection> replies = inspectTargets(targetIds, listAdmittedNames());
      refreshMembership(replies.responses().keySet());
      requireMajority(replies);
      Collection<Inspection> inspections = replies.responses().values();
      if (DepartureRules.isDrained(targetIds, inspections)) {
        return replies.responses().keySet();
      }
      if (inspections.stream()
          .allMatch(inspection -> inspection.targetStates().contains(MemberState.ACTIVE))) {
        throw new IOException("the decommissioning of " + target + " was cancelled");
      }
      long groupCount =
          inspections.stream()
              .flatMap(inspection -> inspection.targetRoutes().stream())
              .map(GroupRoute::getGroupId)
              .distinct()
              .count();
      reportProgress("%s has copies of %d groups".formatted(target, groupCount));
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns whether the node ran just before it was told to end. */
  private boolean tryRetireNode(NodeId node) throws OperationRefusedException {
    String name = membership.getMember(node).name();
    boolean wasRunning = false;
    try {
      wasRunning =
          session.call(name, MembershipProtocol.DESCRIBE, new NoContent(), READ_TIMEOUT).running();
      if (wasRunning) {
        // The node may not have heard of its drain yet. Its failure shows in the next call.
        if (!isRevoked(node)) {
          var _ = storeMembership(List.of(name));
        }
        session.call(name, DepartureProtocol.RETIRE, new NoContent(), WRITE_TIMEOUT);
      }
    } catch (OperationRefusedException e) {
      throw e;
    } catch (IOException _) {
      reportProgress(name + " has stopped");
    }
    return wasRunning;
  }

  private void completeRemoval(List<NodeId> nodes, Duration requiredSilence)
      throws IOException, InterruptedException {
    Replies<NoContent> revocations = storeState(nodes, MemberState.REVOKED);
    requireMajority(revocations);
    while (true) {
      Replies<Inspection> inspections = inspectTargets(nodes, revocations.responses().keySet());
      refreshMembership(inspections.responses().keySet());
      requireMajority(inspections);
      long silentCount =
          inspections.responses().values().stream()
              .filter(inspection -> isCounted(membership.getMember(inspection.node())))
              .filter(
                  inspection -> inspection.targetStates().stream().allMatch(MemberState::isRevoked))
              .filter(inspection -> inspection.silenceNanos() >= requiredSilence.toNanos())
              .count();
      if (isMajority(silentCount)) {
        break;
      }
      reportProgress(
          "waiting until most members have had no contact with %s for %d s"
              .formatted(target, requiredSilence.toSeconds()));
      Thread.sleep(POLL_INTERVAL);
    }
    requireMajority(storeState(nodes, MemberState.REMOVED));
  }

  private Replies<NoContent> storeState(List<NodeId> nodes, MemberState state) {
    nodes.forEach(node -> membership = membership.withState(node, state));
    return storeMembership(listAdmittedNames());
  }

  private Replies<Inspection> inspectTargets(
      List<NodeId> nodes, Collection<String> inspectorNames) {
    return session.callAll(
        inspectorNames,
        DepartureProtocol.INSPECT,
        new Query(membership.clusterId(), nodes),
        READ_TIMEOUT);
  }

  private List<String> listAdmittedNames() {
    return membership.members().stream()
        .filter(member -> !member.state().isRevoked())
        .map(Member::name)
        .toList();
  }

  /**
   * Returns whether {@code member} counts in majorities. A dead node's tokens expire by its own
   * count of the members, so a removal also counts the revoked ones.
   */
  private boolean isCounted(Member member) {
    return isDecommissioning
        ? !member.state().isRevoked() && !departedNodes.contains(member.id())
        : member.state() != MemberState.REMOVED;
  }

  private int countMembers() {
    return (int) membership.members().stream().filter(this::isCounted).count();
  }

  private boolean isMajority(long memberCount) {
    return 2 * memberCount > countMembers();
  }

  private void requireMajority(Replies<?> replies) throws IOException {
    requireMajority(replies.responses().keySet(), replies);
  }

  private void requireMajority(Set<String> answeringNames, Replies<?> replies) throws IOException {
    long answerCount =
        membership.members().stream()
            .filter(member -> isCounted(member) && answeringNames.contains(member.name()))
            .count();
    if (!isMajority(answerCount)) {
      throw new IOException(
          "most of the %d members must answer, but only %d do; repeat the command when they run, or see 'muro recover'%s"
              .formatted(countMembers(), answerCount, replies.formatFailures()));
    }
  }

  private void reportProgress(String progress) {
    if (!progress.equals(reportedProgress)) {
      reportedProgress = progress;
      progressListener.accept(progress);
    }
  }
}
