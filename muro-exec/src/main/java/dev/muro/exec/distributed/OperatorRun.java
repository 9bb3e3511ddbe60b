package dev.muro.exec.distributed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.exchange.KeyCollector;
import dev.muro.exec.exchange.KeyFilterOperator;
import dev.muro.exec.exchange.KeyFilters;
import dev.muro.exec.exchange.KeyHasher;
import dev.muro.exec.exchange.Page;
import dev.muro.exec.exchange.PageCodec;
import dev.muro.exec.exchange.PageSource;
import dev.muro.exec.exchange.PageTotal;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.TaskHost;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.schedule.Stage;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One tree of a stage's operators: its inputs, its key filters and the pages that it sends. */
final class OperatorRun implements TaskHost {
  private final LocalQuery query;
  private final int stageId;
  private final TaskThread thread;
  private final int runId;
  private final EvaluationContext evaluation;
  private final PageCounts pageCounts = PageCounts.createEmpty();
  private final Map<Integer, Operator> replacedInputs = new HashMap<>();
  private final List<KeyReduction> unsentReductions;

  private ChunkQueue.@Nullable Run chunks;
  private LongSupplier maxOutputBytes = () -> Long.MAX_VALUE;
  private long outputBytes;

  OperatorRun(LocalQuery query, int stageId, TaskThread thread) {
    this.query = query;
    this.stageId = stageId;
    this.thread = thread;
    this.runId = query.createRunId();
    this.evaluation =
        EvaluationContext.decode(query.getGraph().getDefinition().evaluationContext());
    this.unsentReductions = new ArrayList<>(query.getGraph().listReductionsFrom(stageId));
  }

  int getRunId() {
    return runId;
  }

  TaskThread getThread() {
    return thread;
  }

  EvaluationContext getEvaluation() {
    return evaluation;
  }

  PageCounts getPageCounts() {
    return pageCounts;
  }

  /** Scans {@code newChunks}, and takes no more of them after {@code newMaxOutputBytes}. */
  void setChunks(ChunkQueue.Run newChunks, LongSupplier newMaxOutputBytes) {
    chunks = newChunks;
    maxOutputBytes = newMaxOutputBytes;
  }

  /** Reads {@code input} instead of this node's rows of {@code exchangeId}. */
  void replaceInput(int exchangeId, Operator input) {
    replacedInputs.put(exchangeId, input);
  }

  /** Creates the operators of {@code factory}. */
  Operator createOperator(OperatorFactory factory, MemoryAccount memory) {
    return factory.createOperator(query.createTaskContext(evaluation, this, thread, memory));
  }

  /** Sends all rows of {@code factory} as the output of {@code stage}. */
  void runToEnd(Stage stage, OperatorFactory factory) {
    try (MemoryAccount memory = query.createTaskMemory(thread)) {
      new ExchangeWriter(query, stage, this).writeAll(createOperator(factory, memory));
    }
    // A filter of only some of the keys would drop rows that have a match.
    List.copyOf(unsentReductions)
        .forEach(reduction -> sendKeys(reduction, List.of(KeyFilters.PASS_ALL_PAGE)));
  }

  /** Sends and counts {@code page}, which belongs to {@code partition} at {@code receiver}. */
  void sendPage(Channel channel, int partition, NodeId receiver, Page page) {
    if (chunks != null) {
      chunks.requireChunk();
    }
    query.getSender().sendPage(channel, receiver, runId, page, thread);
    pageCounts.addTotal(channel.id(), partition, PageTotal.of(page));
    outputBytes += page.getSizeBytes();
    if (chunks != null && outputBytes > maxOutputBytes.getAsLong()) {
      chunks.close();
    }
  }

  @Override
  public void checkCancellation() {
    thread.cancellationCheck().run();
  }

  @Override
  public void yieldCpu() {
    thread.permit().yieldIfExpired();
  }

  @Override
  public void deferCpu() {
    thread.permit().deferToWaiters();
  }

  @Override
  public Iterator<Span> iterateSuffixRanges() {
    return requireNonNull(chunks, "chunks").iterateRanges();
  }

  @Override
  public Operator openExchange(int nodeId) {
    Operator replacement = replacedInputs.get(nodeId);
    if (replacement != null) {
      return replacement;
    }
    Inbox inbox = query.getInbox(nodeId);
    return PageCodec.decodePages(
        query.getGraph().getChannel(nodeId).isBroadcast()
            ? inbox.openReplayingReader(thread)
            : inbox.openSharedReader(thread));
  }

  @Override
  public Operator collectKeys(PlanNode.KeyFilterBuild node, Operator input) {
    KeyReduction reduction = query.getGraph().findReduction(node.filterId());
    return reduction == null
        ? input
        : new KeyCollector(
            node,
            input,
            evaluation,
            query.getGraph().getMaxFilterKeyCount(),
            pages -> sendKeys(reduction, pages));
  }

  @Override
  public Operator filterKeys(PlanNode.KeyFilterProbe node, Operator input) {
    KeyReduction reduction = query.getGraph().findReduction(node.filterId());
    return reduction == null
        ? input
        : new KeyFilterOperator(
            input,
            new KeyHasher(node.keys(), evaluation),
            () -> query.awaitKeyFilter(reduction, thread));
  }

  private void sendKeys(KeyReduction reduction, List<Page> pages) {
    unsentReductions.remove(reduction);
    Channel channel = reduction.keyChannel();
    if (query.getGraph().isAtGateway(stageId)) {
      // The only task may need the filtered rows before it ends.
      query.getSender().sendChannel(channel, PageSource.of(pages), thread);
    } else {
      pages.forEach(page -> sendPage(channel, 0, channel.receivers().getFirst(), page));
    }
  }

  @Override
  public @Nullable BlockSource getBlockSource() {
    return query.createBlockSource(thread);
  }
}
