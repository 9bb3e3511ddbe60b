package dev.muro.server.scrub;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.DiskSpace;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobError;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobType;
import dev.muro.jobs.Timers;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.server.status.NodeStatus;
import dev.muro.server.status.StatusService;
import dev.muro.storage.rocks.TableFileVerifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the table files of all nodes, and only then repairs the damaged nodes. A repair discards
 * all replicas of a node, so each of its groups must have a majority of verified, running voters.
 * Damaged nodes never count, so their repairs can overlap.
 */
public final class ScrubJob implements JobType {
  private static final String KIND = "scrub";
  private static final Duration SCRUB_INTERVAL = Duration.ofDays(1);

  /** The delay of the first scrub, and of the one after unrepaired damage. */
  private static final Duration SHORT_INTERVAL = Duration.ofHours(1);

  private static final long MAX_BYTES_PER_SECOND = 8 << 20;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);
  private static final int MAX_CONSECUTIVE_FAILURES = 3;
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RESTART_POLL_INTERVAL = Duration.ofSeconds(1);

  private enum Outcome {
    PENDING,
    INTACT,
    DAMAGED,
    SKIPPED
  }

  /** {@code fileNumber} is the last file that {@code node} has read. */
  private record NodeScan(NodeId node, Outcome outcome, long fileNumber, int failureCount) {
    NodeScan applyResult(ScrubWorker.@Nullable Result result) {
      if (result == null) {
        return new NodeScan(
            node,
            failureCount + 1 < MAX_CONSECUTIVE_FAILURES ? outcome : Outcome.SKIPPED,
            fileNumber,
            failureCount + 1);
      }
      Outcome undamaged = result.fileNumber() == 0 ? Outcome.INTACT : Outcome.PENDING;
      return new NodeScan(
          node, result.isDamaged() ? Outcome.DAMAGED : undamaged, result.fileNumber(), 0);
    }
  }

  private record Checkpoint(List<NodeScan> scans) {
    static final Codec<Checkpoint> CODEC = Codec.ofStored(Checkpoint.class);

    List<NodeScan> listScans(Outcome outcome) {
      return scans.stream().filter(scan -> scan.outcome() == outcome).toList();
    }
  }

  private final Environment environment;
  private final ClusterTopology topology;
  private final GroupDirectory directory;
  private final StatusService status;
  private final Rpc<ScrubWorker.Request, ScrubWorker.Result> rpc;
  private final long createdAtNanos;

  /** Starts to verify this node's files on request. */
  public ScrubJob(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      GroupDirectory directory,
      StatusService status,
      TableFileVerifier verifier) {
    this.environment = environment;
    this.topology = topology;
    this.directory = directory;
    this.status = status;
    createdAtNanos = environment.clock().getMonotonicNanos();
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.SCRUB,
            Codec.of(ScrubWorker.Request.class),
            Codec.of(ScrubWorker.Result.class));
    ScrubWorker worker = new ScrubWorker(verifier);
    // A virtual thread would keep its carrier while it reads. A discarded request times out.
    Executor reader =
        new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(2),
            Thread.ofPlatform().name("scrub").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    rpc.serve(
        (_, request) -> CompletableFuture.supplyAsync(() -> worker.handleRequest(request), reader));
  }

  /** Registers this job type, and returns the periodic task that starts a scrub when one is due. */
  public Runnable registerWith(JobService jobs) {
    jobs.registerType(KIND, this);
    return () -> {
      if (jobs.isScheduler() && isDue(jobs.listJobs())) {
        var _ = startScrub(jobs);
      }
    };
  }

  /** Returns the identifier of a new scrub, or of the unfinished one. Blocks. */
  public static long startScrub(JobService jobs) {
    return jobs.startJob(KIND, "all nodes", Bytes.EMPTY);
  }

  private boolean isDue(List<JobRecord> jobs) {
    List<JobRecord> scrubs = jobs.stream().filter(job -> job.kind().equals(KIND)).toList();
    if (scrubs.isEmpty()) {
      return environment.clock().getMonotonicNanos() - createdAtNanos >= SHORT_INTERVAL.toNanos();
    }
    JobRecord last = scrubs.getLast();
    JobError error = last.progress().error();
    Duration interval =
        error != null && error.sqlState() == SqlState.DATA_CORRUPTED
            ? SHORT_INTERVAL
            : SCRUB_INTERVAL;
    // The absolute value keeps a timestamp from a wrong clock from suspending the schedule.
    return last.state().isFinished()
        && Math.abs(environment.clock().getWallNanos() - last.finishedAtNanos())
            >= interval.toNanos();
  }

  @Override
  public void runJob(JobContext context) {
    Checkpoint checkpoint =
        context.findCheckpoint(Checkpoint.CODEC).orElseGet(this::createInitialCheckpoint);
    while (!checkpoint.listScans(Outcome.PENDING).isEmpty()) {
      checkpoint = runRound(checkpoint);
      context.saveCheckpoint(
          Checkpoint.CODEC.encode(checkpoint),
          1 - (double) checkpoint.listScans(Outcome.PENDING).size() / checkpoint.scans().size());
    }
    Set<NodeId> intactNodes =
        checkpoint.listScans(Outcome.INTACT).stream()
            .map(NodeScan::node)
            .collect(Collectors.toSet());
    List<String> problems = new ArrayList<>();
    for (NodeScan scan : checkpoint.listScans(Outcome.DAMAGED)) {
      repairNode(context, scan, intactNodes)
          .ifPresent(
              reason ->
                  problems.add(
                      "table file %d of node %s is damaged, and %s"
                          .formatted(scan.fileNumber(), getNodeName(scan), reason)));
    }
    SqlState state =
        problems.isEmpty() ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE : SqlState.DATA_CORRUPTED;
    checkpoint
        .listScans(Outcome.SKIPPED)
        .forEach(scan -> problems.add("node " + getNodeName(scan) + " was not verified"));
    if (!problems.isEmpty()) {
      throw new MuroException(state, String.join("; ", problems));
    }
  }

  private Checkpoint createInitialCheckpoint() {
    return new Checkpoint(
        topology.getNodeIds().stream()
            .map(node -> new NodeScan(node, Outcome.PENDING, Long.MAX_VALUE, 0))
            .toList());
  }

  /** Lets each pending node verify some files, and then pauses to limit their read rate. */
  private Checkpoint runRound(Checkpoint checkpoint) {
    Map<NodeId, CompletableFuture<Optional<ScrubWorker.Result>>> calls = new LinkedHashMap<>();
    checkpoint
        .listScans(Outcome.PENDING)
        .forEach(
            scan ->
                calls.put(
                    scan.node(),
                    callWorker(scan.node(), new ScrubWorker.VerifyFiles(scan.fileNumber()))));
    List<NodeScan> scans = new ArrayList<>();
    long maxReadBytes = 0;
    for (NodeScan scan : checkpoint.scans()) {
      CompletableFuture<Optional<ScrubWorker.Result>> call = calls.get(scan.node());
      ScrubWorker.Result result = call == null ? null : Futures.await(call).orElse(null);
      scans.add(call == null ? scan : scan.applyResult(result));
      maxReadBytes = Math.max(maxReadBytes, result == null ? 0 : result.readBytes());
    }
    Timers.sleepFor(environment, Duration.ofSeconds(maxReadBytes).dividedBy(MAX_BYTES_PER_SECOND));
    return new Checkpoint(scans);
  }

  /**
   * Returns empty once the node runs without the damaged file, or else the reason why it does not.
   */
  private Optional<String> repairNode(JobContext context, NodeScan scan, Set<NodeId> intactNodes) {
    long deadlineNanos = environment.clock().getMonotonicNanos() + RESTART_TIMEOUT.toNanos();
    while (environment.clock().getMonotonicNanos() < deadlineNanos) {
      Optional<GroupDescriptor> group = findDependentGroup(scan.node(), intactNodes);
      if (group.isPresent()) {
        return Optional.of(
            "group " + group.get().groupId().value() + " has no intact majority without it");
      }
      context.checkOwnership();
      if (Futures.await(callWorker(scan.node(), new ScrubWorker.RepairFile(scan.fileNumber())))
          .isPresent()) {
        return Optional.empty();
      }
      Timers.sleepFor(environment, RESTART_POLL_INTERVAL);
    }
    return Optional.of("the node has not restarted");
  }

  /** Returns a group of {@code node} in which the caught-up {@code intactNodes} are no majority. */
  private Optional<GroupDescriptor> findDependentGroup(NodeId node, Set<NodeId> intactNodes) {
    List<GroupDescriptor> groups =
        directory.getLayout().getRoutes().stream()
            .map(GroupRoute::descriptor)
            .filter(group -> group.voters().contains(node))
            .toList();
    Map<NodeId, CompletableFuture<Optional<NodeStatus>>> healthyPeers = new LinkedHashMap<>();
    groups.stream()
        .flatMap(group -> group.voters().stream())
        .distinct()
        .filter(intactNodes::contains)
        .forEach(
            peer -> healthyPeers.put(peer, status.fetchStatus(peer, /* includesLinks= */ false)));
    healthyPeers
        .values()
        .removeIf(
            call ->
                Futures.await(call)
                    .filter(
                        peer ->
                            peer.recoveringCount() == 0 && peer.diskSpace() == DiskSpace.AVAILABLE)
                    .isEmpty());
    return groups.stream()
        .filter(
            group ->
                2 * group.voters().stream().filter(healthyPeers::containsKey).count()
                    <= group.voters().size())
        .findFirst();
  }

  /** Returns empty if the request fails or times out. The node logs its own failures. */
  private CompletableFuture<Optional<ScrubWorker.Result>> callWorker(
      NodeId node, ScrubWorker.Request request) {
    return rpc.call(node, request, TrafficClass.QUERY, REQUEST_TIMEOUT.toNanos())
        .handle((result, _) -> Optional.ofNullable(result));
  }

  private String getNodeName(NodeScan scan) {
    return topology.getNode(scan.node()).name();
  }
}
