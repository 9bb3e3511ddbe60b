package dev.muro.exec.distributed;

import dev.muro.common.NodeId;
import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.exchange.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the pages of each run of a stage until all of them have arrived, so that the chunks of
 * a lost node can be read again without repeating a row. Not thread-safe.
 *
 * <p>Held pages return no credit. So if a node's fill half of its window, its runs are streamed
 * instead, and the node cannot be replaced until they have ended.
 */
final class RunGate {
  private static final class Run {
    final List<Page> heldPages = new ArrayList<>();
    int receivedPageCount;
    boolean isStreamed;
    TaskRequest.@Nullable RunEnd end;
  }

  private static final class Sender {
    final Map<Integer, Run> runs = new HashMap<>();
    long heldBytes;
  }

  private final Channel channel;
  private final Inbox inbox;
  private final Consumer<TaskRequest.RunEnd> onCompleteRun;
  private final Map<NodeId, Sender> senders = new HashMap<>();

  RunGate(Channel channel, Inbox inbox, Consumer<TaskRequest.RunEnd> onCompleteRun) {
    this.channel = channel;
    this.inbox = inbox;
    this.onCompleteRun = onCompleteRun;
  }

  void addPage(NodeId node, int runId, Page page) {
    Sender sender = senders.computeIfAbsent(node, _ -> new Sender());
    Run run = sender.runs.computeIfAbsent(runId, _ -> new Run());
    run.receivedPageCount++;
    run.heldPages.add(page);
    sender.heldBytes += page.getSizeBytes();
    if (run.isStreamed) {
      releasePages(node, sender, run);
    }
    completeRun(node, sender, run);
    if (sender.heldBytes >= channel.windowBytes() / 2) {
      sender.runs.values().forEach(each -> releasePages(node, sender, each));
    }
  }

  void addRunEnd(TaskRequest.RunEnd end) {
    Sender sender = senders.computeIfAbsent(end.sender(), _ -> new Sender());
    Run run = sender.runs.computeIfAbsent(end.runId(), _ -> new Run());
    run.end = end;
    completeRun(end.sender(), sender, run);
  }

  /** Returns whether no page of an incomplete run of {@code node} has been released. */
  boolean canDiscardRuns(NodeId node) {
    Sender sender = senders.get(node);
    return sender == null || sender.runs.values().stream().noneMatch(run -> run.isStreamed);
  }

  /** Drops the incomplete runs of {@code node}, of which the caller must add nothing more. */
  void discardRuns(NodeId node) {
    senders.remove(node);
  }

  private void completeRun(NodeId node, Sender sender, Run run) {
    TaskRequest.RunEnd end = run.end;
    if (end != null
        && end.pageCounts().getTotal(channel.id(), 0).pageCount() == run.receivedPageCount) {
      releasePages(node, sender, run);
      sender.runs.remove(end.runId());
      onCompleteRun.accept(end);
    }
  }

  private void releasePages(NodeId node, Sender sender, Run run) {
    for (Page page : run.heldPages) {
      run.isStreamed = true;
      sender.heldBytes -= page.getSizeBytes();
      inbox.addPage(node, page);
    }
    run.heldPages.clear();
  }
}
