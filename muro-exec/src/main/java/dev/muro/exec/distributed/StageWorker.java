package dev.muro.exec.distributed;

import static java.util.Objects.requireNonNull;

import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.PlanCompiler;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.exec.schedule.Chunk;
import dev.muro.exec.schedule.SplittableJoin;
import dev.muro.exec.schedule.Stage;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Runs one node's tasks of a stage that scans chunks, or that reads only exchanges. */
final class StageWorker {
  /** Each run builds its own hash tables, so it must output this many times their input. */
  private static final int MIN_OUTPUT_PER_INPUT_BYTE = 4;

  /** A hash table takes about 80 bytes for a narrow row, which counts as 8 bytes of input. */
  private static final int HEAP_BYTES_PER_INPUT_BYTE = 10;

  /**
   * Parallel tasks' hash tables may take this many channel buffers, or a quarter of the query
   * memory.
   */
  private static final int MAX_TABLE_BUFFER_COUNT = 4;

  private final LocalQuery query;
  private final QueryGraph graph;
  private final Stage stage;
  private final OperatorFactory operators;
  private final ChunkQueue chunks = new ChunkQueue();
  private final AtomicBoolean hasFirstTask = new AtomicBoolean();
  private final WorkClock clock = new WorkClock();
  private final @Nullable JoinSplitter splitter;

  /** Confined to the control thread. */
  private @Nullable StageProgress reportedProgress;

  /** Confined to the control thread. */
  private long reportedBusyNanos;

  StageWorker(LocalQuery query, Stage stage) {
    this.query = query;
    this.graph = query.getGraph();
    this.stage = stage;
    this.operators = PlanCompiler.compile(stage.exchange().input(), stage.id() + 1);
    SplittableJoin join = graph.findJoin(stage.id());
    this.splitter = join == null ? null : new JoinSplitter(query, stage, join, operators);
  }

  JoinSplitter getSplitter() {
    return requireNonNull(splitter, "splitter");
  }

  /** Starts the tasks of the stage; {@code firstChunks} is empty unless it runs at the data. */
  void startTasks(List<Chunk> firstChunks) {
    if (stage.exchange().placement() instanceof StagePlacement.AtData) {
      addChunks(firstChunks);
    } else {
      query.startTask(clock, this::readInputs);
    }
  }

  void addChunks(List<Chunk> newChunks) {
    query.prepareChunks(stage.getScanPlacement().keySpaceId(), newChunks);
    for (int count = chunks.addChunks(newChunks, query.getService().getCpuPermitCount());
        count > 0;
        count--) {
      query.startTask(clock, this::readChunks);
    }
  }

  List<Integer> revokeChunks(List<Integer> chunkIds) {
    return chunks.revokeChunks(chunkIds);
  }

  /** Returns the time since the last call in which a task was not waiting for an exchange. */
  long takeBusyNanos() {
    long nanos = clock.getTotalNanos() - reportedBusyNanos;
    reportedBusyNanos += nanos;
    return nanos;
  }

  /** Returns the progress, or null if there has been none since the last call. */
  @Nullable StageProgress takeProgress() {
    StageProgress progress =
        new StageProgress(
            stage.id(),
            clock.getWorkNanos(),
            clock.getSetupNanos(),
            chunks.takeStartedIds(),
            splitter == null ? List.of() : splitter.listBacklogs());
    boolean isNew = !progress.equals(reportedProgress);
    reportedProgress = progress;
    return isNew ? progress : null;
  }

  private void readChunks(TaskThread thread) {
    if (!stage.hasInputs()
        || hasFirstTask.compareAndSet(false, true)
        || awaitSmallInputs(thread)
        || !chunks.tryRemoveReader()) {
      readRuns(thread);
    }
  }

  /** Returns whether each of the node's tasks may hold hash tables of the inputs. */
  private boolean awaitSmallInputs(TaskThread thread) {
    for (Stage input : graph.listInputs(stage.id())) {
      Inbox inbox = query.getInbox(input.id());
      thread.waitUntil(inbox, inbox::isComplete);
    }
    return countInputBytes() * HEAP_BYTES_PER_INPUT_BYTE * query.getService().getCpuPermitCount()
        <= MAX_TABLE_BUFFER_COUNT * graph.getBufferBytes();
  }

  private long countInputBytes() {
    return graph.listInputs(stage.id()).stream()
            .map(input -> query.getInbox(input.id()))
            .mapToLong(
                inbox ->
                    Math.max(
                        inbox.getReceivedBytes(),
                        Long.BYTES * inbox.getBacklog().receivedRowCount()))
            .sum()
        + stage.listReplicaScans().stream().mapToLong(PlanNode.ReplicaScan::outputBytes).sum();
  }

  private void readRuns(TaskThread thread) {
    while (true) {
      ChunkQueue.Run next = chunks.beginRun(clock::endSetup);
      if (next == null) {
        return;
      }
      if (stage.hasInputs()) {
        clock.beginSetup();
      }
      OperatorRun run = new OperatorRun(query, stage.id(), thread);
      run.setChunks(next, this::computeMaxOutputBytes);
      try {
        run.runToEnd(stage, operators);
        query.sendRunEnd(stage.id(), run, next.listChunkIds());
      } catch (ChunkQueue.EmptyRunException _) {
        query.checkFailure();
      }
    }
  }

  /** The gateway holds a run's pages back until it ends, so it must end well within the window. */
  private long computeMaxOutputBytes() {
    if (!graph.isRedoable(stage.id())) {
      return Long.MAX_VALUE;
    }

    return Math.max(
        graph.getChannel(stage.id()).windowBytes() / 8,
        MIN_OUTPUT_PER_INPUT_BYTE * countInputBytes());
  }

  private void readInputs(TaskThread thread) {
    OperatorRun run = new OperatorRun(query, stage.id(), thread);
    if (splitter != null) {
      splitter.prepareOwnerRun(run);
    }
    run.runToEnd(stage, operators);
    // An input that the operators have not read to its end must not block its senders.
    graph.listInputs(stage.id()).forEach(input -> query.getInbox(input.id()).drainPages());
    if (splitter != null) {
      splitter.awaitReplicaRuns(run);
    }
    query.sendRunEnd(
        stage.id(), run, List.of(graph.getNodes(stage.id()).nodes().indexOf(query.getSelf())));
  }
}
