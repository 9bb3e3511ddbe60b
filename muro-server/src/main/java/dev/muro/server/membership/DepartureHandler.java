package dev.muro.server.membership;

import dev.muro.common.Bytes;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.net.operator.OperationRefusedException;
import dev.muro.net.operator.OperatorService;
import dev.muro.server.membership.DepartureProtocol.Drain;
import dev.muro.server.membership.DepartureProtocol.Inspection;
import dev.muro.server.membership.DepartureProtocol.Query;
import dev.muro.server.membership.DepartureProtocol.ReplicaPosition;
import dev.muro.server.membership.DepartureProtocol.Retirements;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** A running node's side of the {@link DepartureProtocol}. */
final class DepartureHandler {
  private static final Bytes VOTE_KEY = StoreKeys.encodeNodeKey(Bytes.ofUtf8("removal vote"));
  private static final Bytes RETIREMENTS_KEY =
      StoreKeys.encodeNodeKey(Bytes.ofUtf8("agreed retirements"));

  private final RunningNode node;
  private final NodeIdentity identity;
  private final NodeTermination termination;

  DepartureHandler(RunningNode node, NodeIdentity identity, NodeTermination termination) {
    this.node = node;
    this.identity = identity;
    this.termination = termination;
  }

  void registerOperations(OperatorService operators) {
    operators.register(
        DepartureProtocol.INSPECT, query -> node.callOnLoop(() -> inspectTargets(query)));
    operators.register(DepartureProtocol.STORE, this::storeMembership);
    operators.register(
        DepartureProtocol.DRAIN,
        drain ->
            new MembershipStore(node)
                .updateMembership((membership, _) -> applyDrain(membership, drain)));
    operators.register(DepartureProtocol.PROPOSE, this::answerProposal);
    operators.register(DepartureProtocol.MERGE_RETIREMENTS, this::mergeRetirements);
    operators.register(DepartureProtocol.RETIRE, _ -> retireNode());
  }

  private Inspection inspectTargets(Query query) {
    Membership membership = node.requireCluster(query.clusterId());
    List<NodeId> targets = query.targets();
    return new Inspection(
        node.environment().nodeId(),
        targets.stream().map(target -> membership.getMember(target).state()).toList(),
        targets.stream().anyMatch(node.transport()::isReachable),
        targets.stream().mapToLong(node.silence()::getSilenceNanos).min().orElse(0),
        node.replicas().isDiskLost(),
        node.listRoutesOfVoters(targets),
        node.replicas().getReplicas().stream()
            .map(
                replica ->
                    new ReplicaPosition(
                        replica.getDescriptor(),
                        replica.getTerm(),
                        replica.getLastIndex() > replica.getAppliedIndex(),
                        replica.hasLease()))
            .toList());
  }

  private NoContent storeMembership(Membership membership) throws IOException {
    if (membership.getMember(node.environment().nodeId()).state().isRevoked()) {
      throw new IOException("a running node does not store its own removal");
    }
    node.publishMembership(membership);
    identity.flush();
    return new NoContent();
  }

  private synchronized RemovalVote.Answer answerProposal(RemovalVote.Proposal proposal) {
    long clusterId = node.requireCluster(proposal.clusterId()).clusterId();
    RemovalVote.Answer answer =
        Optional.ofNullable(identity.getStore().get(VOTE_KEY))
            .map(RemovalVote.CODEC::decode)
            .filter(vote -> vote.clusterId() == clusterId)
            .orElse(RemovalVote.createInitial(clusterId))
            .answerProposal(proposal);
    if (answer.isGranted()) {
      writeDurably(VOTE_KEY, RemovalVote.CODEC.encode(answer.vote()));
    }
    return answer;
  }

  private synchronized Retirements mergeRetirements(Retirements added) {
    long clusterId = node.requireCluster(added.clusterId()).clusterId();
    Set<NodeId> nodes = new TreeSet<>();
    Optional.ofNullable(identity.getStore().get(RETIREMENTS_KEY))
        .map(Retirements.CODEC::decode)
        .filter(stored -> stored.clusterId() == clusterId)
        .ifPresent(stored -> nodes.addAll(stored.nodes()));
    nodes.addAll(added.nodes());
    Retirements merged = new Retirements(clusterId, List.copyOf(nodes));
    if (!added.nodes().isEmpty()) {
      writeDurably(RETIREMENTS_KEY, Retirements.CODEC.encode(merged));
    }
    return merged;
  }

  private void writeDurably(Bytes key, Bytes value) {
    Store store = identity.getStore();
    WriteBatch batch = store.createBatch();
    batch.put(key, value);
    store.write(batch);
    store.flush();
  }

  private Membership applyDrain(Membership membership, Drain drain) {
    Membership changed = membership;
    for (NodeId target : drain.targets()) {
      if (drain.isDraining() || membership.getMember(target).state() == MemberState.DRAINING) {
        changed =
            changed.withState(
                target, drain.isDraining() ? MemberState.DRAINING : MemberState.ACTIVE);
      }
    }
    if (drain.isDraining()) {
      DepartureRules.findDrainRefusal(changed, node.catalog().get())
          .ifPresent(
              refusal -> {
                throw new IllegalArgumentException(refusal);
              });
    }
    return changed;
  }

  private NoContent retireNode() throws IOException {
    if (!node.topology().hasState(node.environment().nodeId(), MemberState.DRAINING)) {
      throw new OperationRefusedException("the node is not draining");
    }
    termination.retireNode();
    return new NoContent();
  }
}
