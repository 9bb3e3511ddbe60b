package dev.muro.net.netty;

import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Distinguishes a cluster from a clone that was restored from its backup. The first node appends a
 * random identifier whenever all nodes have restarted together, so every older disk of a cluster
 * has a prefix of its history. Confined to the node loop.
 */
public final class StartHistory {
  private static final int MAX_START_COUNT = 32;

  /** One start of all nodes. Numbers are consecutive. */
  public record Start(long number, long randomId) {}

  /**
   * What a node tells its peers.
   *
   * @param starts the latest ones, oldest first
   * @param current whether the process knows that there is no later start
   */
  record Report(List<Start> starts, boolean current) {
    long getLastNumber() {
      return starts.isEmpty() ? 0 : starts.getLast().number();
    }
  }

  private final Consumer<List<Start>> writer;

  /** The peers whose latest report was not current. */
  private final Set<NodeId> restartedPeers = new HashSet<>();

  private Report report;
  private boolean clusterStarted;

  /** {@code writer} must not block. */
  public StartHistory(List<Start> storedStarts, Consumer<List<Start>> writer) {
    this.report = new Report(storedStarts, false);
    this.writer = writer;
  }

  Report getReport() {
    return report;
  }

  boolean conflictsWith(Report peer) {
    return excludesHistory(report, peer) || excludesHistory(peer, report);
  }

  private static boolean excludesHistory(Report first, Report second) {
    return (first.current() && first.getLastNumber() < second.getLastNumber())
        || first.starts().stream()
            .anyMatch(
                start ->
                    second.starts().stream()
                        .anyMatch(
                            other -> other.number() == start.number() && !other.equals(start)));
  }

  /** Records a report that does not conflict. */
  void recordPeer(PeerGrid grid, NodeId peer, Report peerReport) {
    if (peerReport.current()) {
      restartedPeers.remove(peer);
    } else {
      restartedPeers.add(peer);
    }
    // The first node may still count on this one to accept a further start.
    boolean current =
        report.current() || (peerReport.current() && !restartedPeers.contains(getFirstNode(grid)));
    updateReport(
        peerReport.getLastNumber() > report.getLastNumber() ? peerReport.starts() : report.starts(),
        current);
  }

  void recordClusterStart() {
    clusterStarted = true;
  }

  boolean mayAppendStart(PeerGrid grid) {
    return clusterStarted
        && !report.current()
        && grid.getSelf().equals(getFirstNode(grid))
        && restartedPeers.size() == grid.getTopology().getNodeIds().size() - 1;
  }

  void appendStart() {
    List<Start> starts = new ArrayList<>(report.starts());
    starts.add(new Start(report.getLastNumber() + 1, new SecureRandom().nextLong()));
    if (starts.size() > MAX_START_COUNT) {
      starts.removeFirst();
    }
    updateReport(List.copyOf(starts), /* current= */ true);
  }

  private void updateReport(List<Start> starts, boolean current) {
    if (!starts.equals(report.starts())) {
      writer.accept(starts);
    }
    report = new Report(starts, current);
  }

  private static NodeId getFirstNode(PeerGrid grid) {
    return Collections.min(grid.getTopology().getNodeIds());
  }
}
