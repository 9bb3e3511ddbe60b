package dev.muro.server.membership;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.DepartureProtocol.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Asks the running members whether a waiting node's groups have a majority without it. If not, its
 * directory may have the only copy of acknowledged updates, which {@code muro recover} can use.
 * Thread-safe.
 */
final class RedundancyCheck {
  /** Limits the load of a node that waits for long, since each check calls all members. */
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final ReentrantLock lock = new ReentrantLock();
  private long nextCheckNanos = System.nanoTime();

  RedundancyCheck(NodeConfig config) {
    this.config = config;
  }

  /** Blocks for one check. Returns false at once if another one runs or has just ended. */
  boolean tryConfirmRedundancy(Membership membership) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      if (System.nanoTime() - nextCheckNanos < 0) {
        return false;
      }
      boolean isRedundant = inspectMembers(membership);
      nextCheckNanos = System.nanoTime() + MIN_INTERVAL.toNanos();
      return isRedundant;
    } finally {
      lock.unlock();
    }
  }

  private boolean inspectMembers(Membership membership) {
    Member self = requireNonNull(membership.findMember(config.name()));
    List<String> otherNames =
        membership.members().stream()
            .filter(member -> !member.state().isRevoked() && !member.equals(self))
            .map(Member::name)
            .toList();
    OperatorSession session = new OperatorSession(config.mapAddresses(), config.password());
    session.addMembers(membership);
    Query query = new Query(membership.clusterId(), List.of(self.id()));
    return DepartureRules.areCopiesRedundant(
        session
            .callAll(otherNames, DepartureProtocol.INSPECT, query, MembershipProtocol.READ_TIMEOUT)
            .responses()
            .values());
  }
}
