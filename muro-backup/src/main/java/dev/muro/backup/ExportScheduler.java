package dev.muro.backup;

import dev.muro.backup.repository.DataFile;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.jobs.Timers;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Has followers export spans in parallel. Unlike a {@code SpanPass}, a node gets all its spans in
 * one task, and so writes one file per round of changes. A span stays with its node, whose change
 * stream covers it.
 */
final class ExportScheduler {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);

  /** The versions that an export needs are gone. */
  static final class VersionsCollectedException extends MuroException {
    VersionsCollectedException() {
      super(
          SqlState.SERIALIZATION_FAILURE,
          "the versions that the backup needs were collected, so it takes a new snapshot");
    }
  }

  private final BackupContext context;
  private final TaskService tasks;

  /** By the start of a span, the node that has last exported it. */
  private final NavigableMap<Bytes, NodeId> exporters = new TreeMap<>();

  /** Rotates the choice among a group's followers. */
  private int failureCount;

  ExportScheduler(BackupContext context, TaskService tasks) {
    this.context = context;
    this.tasks = tasks;
  }

  /**
   * Runs one task at each node for the spans of {@code export}. Adds to {@code files}, and returns
   * the spans that remain.
   */
  List<Span> exportStep(BackupTask.Export export, List<DataFile> files) {
    Layout layout = context.directory().getLayout();
    Map<NodeId, List<Span>> spansByNode = new LinkedHashMap<>();
    for (Span span : export.spans()) {
      for (Layout.Segment segment : layout.partitionSpan(span)) {
        spansByNode
            .computeIfAbsent(chooseNode(segment), _ -> new ArrayList<>())
            .add(segment.span());
      }
    }
    Map<NodeId, CompletableFuture<BackupTask.Result>> calls = new LinkedHashMap<>();
    spansByNode.forEach(
        (node, spans) -> calls.put(node, tasks.sendTask(node, export.withSpans(spans))));
    List<Span> exportedSpans = new ArrayList<>();
    MuroException lastError = null;
    for (Map.Entry<NodeId, CompletableFuture<BackupTask.Result>> call : calls.entrySet()) {
      BackupTask.Result result = BackupTask.Result.EMPTY;
      try {
        result = tasks.awaitResult(call.getKey(), call.getValue());
      } catch (MuroException e) {
        lastError = e;
      }
      recordResult(call.getKey(), result);
      files.addAll(result.files());
      exportedSpans.addAll(result.exportedSpans());
    }
    if (exportedSpans.isEmpty()) {
      if (lastError != null) {
        throw lastError;
      }
      Timers.sleepFor(context.environment(), RETRY_INTERVAL);
    }
    return SpanSets.subtract(export.spans(), SpanSets.normalize(exportedSpans));
  }

  private void recordResult(NodeId node, BackupTask.Result result) {
    if (result.isTooOld()) {
      throw new VersionsCollectedException();
    }
    if (result.exportedSpans().isEmpty()) {
      exporters.values().removeIf(node::equals);
      failureCount++;
    }
    for (Span span : result.exportedSpans()) {
      exporters.subMap(span.start(), span.end()).clear();
      exporters.put(span.start(), node);
    }
  }

  private NodeId chooseNode(Layout.Segment segment) {
    GroupRoute route = segment.route();
    List<NodeId> voters =
        route.descriptor().voters().stream().filter(context.transport()::isReachable).toList();
    Map.Entry<Bytes, NodeId> previous = exporters.floorEntry(segment.span().start());
    if (previous != null && voters.contains(previous.getValue())) {
      return previous.getValue();
    }
    List<NodeId> followers = voters.stream().filter(node -> !node.equals(route.leader())).toList();
    return followers.isEmpty()
        ? route.leader()
        : followers.get(Math.floorMod(route.getGroupId().value() + failureCount, followers.size()));
  }
}
