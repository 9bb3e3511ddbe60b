package dev.muro.replica.host.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.SiteRule;
import dev.muro.replica.directory.PendingMove;
import dev.muro.replica.directory.VoterRecord;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.VoterRecordClient;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells one restarted replica whether its group has moved. Its former voters may all have missed
 * the move or been rolled back to before it, so the answer comes from outside the group: from its
 * {@link VoterRecord}, which a leader stores before each promotion, or else from all nodes but
 * those of one failure domain; see {@link SiteRule#isChangeDiscoverable}.
 *
 * <p>A voter that was lost during a copy knows only the learners, and not whether they were
 * promoted. So without the record, each learner counts as a possible voter. The system group is
 * exempt, since it may have no record: its promotions wait for such a voter instead.
 */
public final class MoveWitnesses {
  /** All nodes usually answer within this time, which spares the system group the reads. */
  private static final long READ_DELAY_NANOS = MILLISECONDS.toNanos(300);

  private final NodeContext context;
  private final VoterRecordClient records;
  private final HostedReplica replica;

  private List<NodeId> awaitedNodes = List.of();
  private @Nullable VoterRecord readRecord;
  private @Nullable VoterRecord writtenRecord;
  private boolean isRecordNeeded;
  private boolean isReading;
  private boolean isWriting;
  private boolean isClusterNew;

  public MoveWitnesses(NodeContext context, VoterRecordClient records, HostedReplica replica) {
    this.context = context;
    this.records = records;
    this.replica = replica;
  }

  /**
   * Declares that this process has created the replica for a new cluster, so that no move precedes
   * it.
   */
  public void markClusterNew() {
    isClusterNew = true;
  }

  /**
   * Returns the nodes that a move which the replica has not applied may have made voters, or null
   * until that is known.
   */
  public @Nullable List<NodeId> findPossibleVoters() {
    if (isClusterNew) {
      return List.of();
    }
    awaitedNodes = readRecord == null ? fetchFromSilentNodes() : List.of();
    List<NodeId> nodes = awaitedNodes.isEmpty() ? findReportedNodes() : null;
    isRecordNeeded =
        !awaitedNodes.isEmpty()
            || (countsCopyingLearners() && readRecord == null && nodes != null && !nodes.isEmpty());
    if (isRecordNeeded) {
      scheduleRead();
    }
    return nodes;
  }

  /** Returns whether a voter that knows only the learners of a move can report it. */
  public boolean countsCopyingLearners() {
    return !replica.getGroupId().equals(GroupDescriptor.SYSTEM_GROUP);
  }

  private @Nullable List<NodeId> findReportedNodes() {
    GroupRoute newest = context.directory().findNewestRoute(replica.getGroupId());
    if (newest == null) {
      return null;
    }
    // The record names each learner before its promotion, so it overrides the reported copies.
    boolean skipsCopies = countsCopyingLearners() && readRecord != null;
    Set<NodeId> nodes = new LinkedHashSet<>(listLearners(countsCopyingLearners() && !skipsCopies));
    if (newest.descriptor().generation() > replica.getDescriptor().generation()) {
      nodes.addAll(newest.descriptor().voters());
    }
    for (PendingMove move : context.directory().listPendingMoves(replica.getGroupId())) {
      if (!skipsCopies && move.lastIndex() > replica.getAppliedIndex()) {
        nodes.addAll(move.members());
      }
    }
    if (readRecord != null && readRecord.index() > replica.getAppliedIndex()) {
      nodes.addAll(readRecord.nodes());
    }
    return List.copyOf(nodes);
  }

  /** Returns the learners that a leader may have promoted without this replica. */
  private List<NodeId> listLearners(boolean includesCopying) {
    return replica.getRaftGroup().listConfigurations().stream()
        .map(includesCopying ? Configuration::learners : Configuration::getPromotableLearners)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the nodes for which the last {@link #findPossibleVoters} waited. */
  public List<NodeId> getAwaitedNodes() {
    return awaitedNodes;
  }

  /**
   * Asks the other nodes for their routes and pending moves. Returns those that have not answered
   * this process, or none once a move would have been reported.
   */
  private List<NodeId> fetchFromSilentNodes() {
    List<NodeId> silent =
        context.topology().getNodeIds().stream()
            .filter(
                node -> !node.equals(context.self()) && !context.directory().hasFetchedFrom(node))
            .filter(node -> !context.topology().isRemovedOrAbsent(node))
            .toList();
    silent.forEach(context.directory()::refreshFrom);
    return !replica.getDescriptor().provisional()
            && SiteRule.isOneFailureDomain(context.topology(), silent)
        ? List.of()
        : silent;
  }

  private void scheduleRead() {
    if (!isReading && readsRecord()) {
      isReading = true;
      context.schedule(READ_DELAY_NANOS, this::fetchRecord);
    }
  }

  private void fetchRecord() {
    if (!isRecordNeeded) {
      isReading = false;
      return;
    }
    context
        .loop()
        .onComplete(
            records.readRecord(replica.getGroupId()),
            (record, failure) -> {
              isReading = false;
              readRecord = failure == null ? record.orElse(null) : null;
            });
  }

  /** A replica with an old disk decides by an earlier set of members whether it reads a record. */
  private boolean writesRecord() {
    return !replica.getGroupId().equals(GroupDescriptor.SYSTEM_GROUP)
        || SiteRule.mayHaveSparedAQuarter(context.topology());
  }

  private boolean readsRecord() {
    return !replica.getGroupId().equals(GroupDescriptor.SYSTEM_GROUP)
        || SiteRule.canSpareAQuarter(context.topology());
  }

  /**
   * Returns the nodes that this replica reports as a witness, or null if its descriptor shows them.
   */
  public @Nullable PendingMove findPendingMove() {
    List<NodeId> members =
        Stream.concat(
                replica.getRaftGroup().getConfiguration().voters().stream(),
                listLearners(countsCopyingLearners()).stream())
            .distinct()
            .toList();
    return members.equals(replica.getDescriptor().voters())
        ? null
        : new PendingMove(replica.getGroupId(), replica.getLastIndex(), members);
  }

  /**
   * Returns whether this leader has stored the record of its applied state, with at least {@code
   * minIndex}. Otherwise it starts to.
   */
  public boolean ensureRecord(long minIndex) {
    if (!writesRecord()) {
      return true;
    }
    Configuration applied = replica.getAppliedConfiguration();
    VoterRecord record =
        new VoterRecord(
            context.topology().getMembership().clusterId(),
            replica.getGroupId(),
            replica.getAppliedIndex(),
            Stream.concat(applied.getAllVoters().stream(), applied.getPromotableLearners().stream())
                .toList(),
            replica.getDescriptor().mergedGroups());
    if (writtenRecord != null
        && writtenRecord.index() >= minIndex
        && writtenRecord.nodes().equals(record.nodes())
        && writtenRecord.mergedGroups().equals(record.mergedGroups())) {
      return true;
    }
    if (!isWriting) {
      isWriting = true;
      context
          .loop()
          .onComplete(
              records.writeRecord(record),
              (_, failure) -> {
                isWriting = false;
                writtenRecord = failure == null ? record : null;
              });
    }
    return false;
  }
}
