package dev.muro.server.membership;

import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperatorService;
import dev.muro.net.operator.OperatorSession;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.DepartureProtocol.Query;
import dev.muro.server.membership.RedundancyRule.Copy;
import dev.muro.server.membership.RedundancyRule.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the running members whether each group of this node has a current majority without it. If
 * not, its directory may have the only copy of acknowledged updates. Thread-safe.
 *
 * <p>A node stops counting for others before it asks them. So of two nodes that ask at the same
 * time, at least one does not count the other.
 */
public final class RedundancyCheck {
  /** Limits the load of a node that waits for long, since each check calls all members. */
  public static final Duration MIN_INTERVAL = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(RedundancyCheck.class);
  private static final Operation<Query, Report> REPORT_COPIES =
      new Operation<>("report-copies", Codec.of(Query.class), Codec.of(Report.class));

  private final NodeConfig config;
  private final ReentrantLock lock = new ReentrantLock();
  private final AtomicBoolean damaged = new AtomicBoolean();
  private long nextCheckNanos = System.nanoTime();
  private Optional<String> lastRefusal = Optional.empty();

  public RedundancyCheck(NodeConfig config) {
    this.config = config;
  }

  /** Keeps other nodes from counting this process's copies. Returns whether that is new. */
  public boolean markDamaged() {
    return !damaged.getAndSet(true);
  }

  /** Starts to answer the checks of other nodes. */
  void registerOperation(OperatorService operators, RunningNode node) {
    operators.registerForNodes(
        REPORT_COPIES, query -> node.callOnLoop(() -> reportCopies(node, query)));
  }

  private Report reportCopies(RunningNode node, Query query) {
    node.requireCluster(query.clusterId());
    ReplicaManager replicas = node.replicas();
    Set<GroupId> intactGroups = Set.copyOf(replicas.listIntactGroups());
    return new Report(
        node.environment().nodeId(),
        damaged.get() || replicas.isDiskLost(),
        node.listRoutesOfVoters(query.targets()),
        replicas.getReplicas().stream()
            .map(
                replica ->
                    new Copy(
                        replica.getDescriptor(),
                        replica.getLastIndex(),
                        intactGroups.contains(replica.getGroupId())))
            .toList());
  }

  /**
   * Blocks for one check. Returns false at once if another one runs or has just ended.
   *
   * @param commitIndexes see {@link CommitIndexes}; null while the node runs Raft
   */
  public boolean tryConfirmRedundancy(
      Membership membership, @Nullable Map<GroupId, Long> commitIndexes) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      if (System.nanoTime() - nextCheckNanos < 0) {
        return false;
      }
      Optional<String> refusal =
          RedundancyRule.findRefusal(collectReports(membership), commitIndexes);
      if (refusal.isPresent() && !refusal.equals(lastRefusal)) {
        LOG.warn("node {} keeps its data, because {}", config.name(), refusal.get());
      }
      lastRefusal = refusal;
      nextCheckNanos = System.nanoTime() + MIN_INTERVAL.toNanos();
      return refusal.isEmpty();
    } finally {
      lock.unlock();
    }
  }

  private Collection<Report> collectReports(Membership membership) {
    Member self = membership.findMember(config.name());
    if (self == null) {
      return List.of();
    }
    List<String> otherNames =
        membership.members().stream()
            .filter(member -> !member.state().isRevoked() && !member.equals(self))
            .map(Member::name)
            .toList();
    OperatorSession session = new OperatorSession(config.mapAddresses(), config.password());
    session.addMembers(membership);
    Query query = new Query(membership.clusterId(), List.of(self.id()));
    return session
        .callAll(otherNames, REPORT_COPIES, query, MembershipProtocol.READ_TIMEOUT)
        .responses()
        .values();
  }
}
