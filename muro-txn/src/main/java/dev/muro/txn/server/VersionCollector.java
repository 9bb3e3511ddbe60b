package dev.muro.txn.server;

import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.ExpiredPatches;
import dev.muro.storage.mvcc.Garbage;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.state.GroupLimits;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Deletes the versions below each group's collection threshold, one small step at a time. */
final class VersionCollector {
  private static final long MIN_PAUSE_NANOS = Timeouts.RETENTION_NANOS / 2;
  private static final long MAX_PAUSE_NANOS = 2 * Timeouts.RETENTION_NANOS;

  /**
   * A pass also reads the retained versions and the tombstones of earlier passes, so long passes
   * are cheaper when they are rare.
   */
  private static final int PAUSE_PER_PASS_DURATION = 30;

  /** The deletions of a step are added to the store's write-behind buffer on the node loop. */
  private static final int MAX_VERSIONS_PER_STEP = 256;

  private static final long STEP_PAUSE_NANOS = 3 * Timeouts.MILLISECOND;

  /** Limits the sweep of the newest versions to 1.3 MB and 640 trimmed keys per second. */
  private static final long SWEEP_STEP_PAUSE_NANOS = 100 * Timeouts.MILLISECOND;

  /** Lengthens the pause after a step that found nothing, while the store receives a load. */
  private static final int LOAD_PAUSE_FACTOR = 8;

  /** A longer step has mostly waited for a core. */
  private static final long MAX_CHARGED_NANOS = Timeouts.MILLISECOND;

  /** One bounded step of a pass. Runs off the node loop. */
  private interface GarbageFinder {
    Garbage findGarbage(StoreView view, Span span, long threshold);
  }

  private record Task(GroupServer server, Span span) {}

  /** Changes with each write to a group, and with each change of its spans. */
  private record ContentVersion(long generation, long lastCommitTimestamp) {}

  private final NodeServices node;
  private final GarbageFinder finder;
  private final long stepPauseNanos;
  private final Collection<GroupServer> servers;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  /**
   * The groups whose last pass leaves no garbage, since it began after their writes had expired.
   */
  private Map<GroupServer, ContentVersion> collectedVersions = new HashMap<>();

  private long passStartNanos;
  private long passDurationNanos;

  private VersionCollector(
      NodeServices node,
      Collection<GroupServer> servers,
      GarbageFinder finder,
      long stepPauseNanos) {
    this.finder = finder;
    this.stepPauseNanos = stepPauseNanos;
    this.node = node;
    this.servers = servers;
  }

  /** Starts the passes over the history and over the patches of {@code servers}, a live view. */
  static void startCollectors(NodeServices node, Collection<GroupServer> servers) {
    GarbageFinder historyFinder =
        (view, span, threshold) -> Garbage.find(view, span, threshold, MAX_VERSIONS_PER_STEP);
    new VersionCollector(node, servers, historyFinder, STEP_PAUSE_NANOS).schedulePass();
    new VersionCollector(node, servers, ExpiredPatches::find, SWEEP_STEP_PAUSE_NANOS)
        .schedulePass();
  }

  private void schedulePass() {
    node.schedule(
        Math.clamp(PAUSE_PER_PASS_DURATION * passDurationNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS),
        () -> {
          passStartNanos = node.getMonotonicNanos();
          addTasks();
          runStep();
        });
  }

  private void addTasks() {
    Map<GroupServer, ContentVersion> previousVersions = collectedVersions;
    collectedVersions = new HashMap<>();
    for (GroupServer server : servers) {
      GroupDescriptor descriptor = server.getContext().replica().getDescriptor();
      GroupLimits limits = server.getContext().getLimits();
      ContentVersion version =
          new ContentVersion(descriptor.generation(), limits.lastCommitTimestamp());
      if (!version.equals(previousVersions.get(server))) {
        descriptor.spans().forEach(span -> tasks.addLast(new Task(server, span)));
      }
      if (limits.collectionThreshold() > limits.lastCommitTimestamp()) {
        collectedVersions.put(server, version);
      }
    }
  }

  private void runStep() {
    Task task = pollValidTask();
    if (task == null) {
      passDurationNanos = node.getMonotonicNanos() - passStartNanos;
      schedulePass();
      return;
    }
    GroupContext group = task.server().getContext();
    Store store = group.replica().getStore();
    long threshold = group.getLimits().collectionThreshold();
    StoreView view = store.openScanView();
    long startNanos = node.getMonotonicNanos();
    node.offloadRead(
        WorkClass.BACKGROUND,
        view,
        () -> finder.findGarbage(view, task.span(), threshold),
        garbage -> {
          if (garbage != null && isValid(task)) {
            if (garbage.getVersionCount() > 0) {
              WriteBatch batch = store.createBatch();
              garbage.addDeletions(batch);
              store.write(batch);
            }
            Span resumeSpan = garbage.getResumeSpan();
            if (resumeSpan != null) {
              tasks.addFirst(new Task(task.server(), resumeSpan));
            }
          } else {
            collectedVersions.remove(task.server());
          }
          long workNanos = Math.min(node.getMonotonicNanos() - startNanos, MAX_CHARGED_NANOS);
          long pauseNanos =
              node.getControls().background().chargeWork(BackgroundClass.COMPACTION, workNanos);
          boolean isIdleInLoad =
              store.isLoading() && garbage != null && garbage.getVersionCount() == 0;
          long minPauseNanos = (isIdleInLoad ? LOAD_PAUSE_FACTOR : 1) * stepPauseNanos;
          node.schedule(Math.max(minPauseNanos, pauseNanos), this::runStep);
        });
  }

  private @Nullable Task pollValidTask() {
    Task task = tasks.pollFirst();
    while (task != null && !isValid(task)) {
      task = tasks.pollFirst();
    }
    return task;
  }

  private static boolean isValid(Task task) {
    GroupContext group = task.server().getContext();
    return !task.server().getCopy().isDiscarded()
        && group.getLimits().collectionThreshold() > 0
        && group.replica().getDescriptor().containsSpan(task.span());
  }
}
