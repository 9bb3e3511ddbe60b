package dev.muro.exec.distributed;

import dev.muro.common.NodeId;
import dev.muro.exec.exchange.BatchQueue;
import dev.muro.exec.exchange.HeavyHashSet;
import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.exchange.KeyHasher;
import dev.muro.exec.exchange.Page;
import dev.muro.exec.exchange.PageBuilder;
import dev.muro.exec.exchange.PageCodec;
import dev.muro.exec.exchange.PageSource;
import dev.muro.exec.operator.Counter;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.PlanCompiler;
import dev.muro.exec.schedule.JoinSide;
import dev.muro.exec.schedule.SplittableJoin;
import dev.muro.exec.schedule.Stage;
import dev.muro.types.EvaluationContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in splitting the partitions of a join. Thread-safe. There are two ways:
 *
 * <ul>
 *   <li>A producer keeps the probe rows of a heavy key, and joins them in a <i>replica run</i> with
 *       copies of that key's build rows. See {@link HeavyKeyRouter}.
 *   <li>A <i>helper</i> takes unread pages of one side from an owner that is behind, and joins them
 *       with a copy of the whole other side. See {@link PartitionBalancer}.
 * </ul>
 *
 * <p>Either way each row of the divided side is read by exactly one task, which has all rows of the
 * other side that can match it.
 */
final class JoinSplitter {
  /** Bounds the key hashes of build rows that are kept for later requests, at 8 bytes each. */
  private static final int MAX_CACHED_HASH_COUNT = 1 << 20;

  private final LocalQuery query;
  private final Stage stage;
  private final SplittableJoin join;
  private final OperatorFactory operators;
  private final Inbox probe;
  private final Inbox build;
  private final Map<Integer, long[]> buildHashesByPage = new ConcurrentHashMap<>();
  private final AtomicLong cachedHashCount = new AtomicLong();

  /** Guarded by this object, as are the following fields. */
  private final PageCounts replicaPageCounts = PageCounts.createEmpty();

  private int replicaRunCount;
  private @Nullable OperatorFactory replicaOperators;

  JoinSplitter(LocalQuery query, Stage stage, SplittableJoin join, OperatorFactory operators) {
    this.query = query;
    this.stage = stage;
    this.join = join;
    this.operators = operators;
    this.probe = query.getInbox(join.getExchangeId(JoinSide.PROBE));
    this.build = query.getInbox(join.getExchangeId(JoinSide.BUILD));
    build.retainPages(query.getGraph().getBufferBytes());
  }

  List<Inbox.Backlog> listBacklogs() {
    return List.of(probe.getBacklog(), build.getBacklog());
  }

  /** Lets the owner's task stop building once helpers have taken all its probe rows. */
  void prepareOwnerRun(OperatorRun run) {
    if (!join.canDivide(JoinSide.PROBE)) {
      return;
    }
    PageSource probePages = probe.openSharedReader(run.getThread());
    PageSource buildPages = build.openSharedReader(run.getThread());
    AtomicBoolean isProbing = new AtomicBoolean();
    replaceInput(
        run,
        JoinSide.PROBE,
        () -> {
          isProbing.set(true);
          return probePages.readPage();
        });
    replaceInput(
        run,
        JoinSide.BUILD,
        () -> !isProbing.get() && probe.isExhausted() ? null : buildPages.readPage());
  }

  /** Asks {@code owner} for the build rows with {@code hashes}, and returns where they arrive. */
  Inbox requestBuildRows(NodeId owner, List<Long> hashes) {
    int channelId = query.openHelperChannel();
    Inbox inbox = query.getInbox(channelId);
    inbox.retainPages(Channel.HELPER_WINDOW_BYTES);
    inbox.drainPages();
    var _ =
        query.sendRequest(
            owner,
            new TaskRequest.CopyBuildRows(
                query.getId(), stage.id(), query.getSelf(), hashes, channelId));
    return inbox;
  }

  /** Joins {@code probeRows} with the rows of {@code buildInboxes}, in a task of its own. */
  void startReplicaRun(BatchQueue probeRows, List<Inbox> buildInboxes) {
    synchronized (this) {
      replicaRunCount++;
    }
    query.startTask(
        new WorkClock(),
        thread -> {
          OperatorRun run = new OperatorRun(query, stage.id(), thread);
          run.replaceInput(join.getExchangeId(JoinSide.PROBE), probeRows.openReader(thread));
          replaceInput(
              run,
              JoinSide.BUILD,
              PageSource.concatenate(
                  buildInboxes.stream().map(inbox -> inbox.openReplayingReader(thread)).toList()));
          run.runToEnd(stage, getReplicaOperators());
          probeRows.discardBatches();
          synchronized (this) {
            replicaPageCounts.addAll(run.getPageCounts());
            replicaRunCount--;
            notifyAll();
          }
        });
  }

  /** Waits for this node's replica runs, and counts their pages as those of {@code ownerRun}. */
  void awaitReplicaRuns(OperatorRun ownerRun) {
    // The end of the probe side shows that this node's producers start no further run.
    ownerRun.getThread().waitUntil(probe, probe::isComplete);
    ownerRun.getThread().waitUntil(this, () -> replicaRunCount == 0);
    synchronized (this) {
      ownerRun.getPageCounts().addAll(replicaPageCounts);
    }
  }

  /** Sends the build rows that a replica run needs. */
  void copyBuildRows(TaskRequest.CopyBuildRows request) {
    Channel channel = createChannel(request.channelId(), JoinSide.BUILD, request.helper());
    HeavyHashSet hashes = new HeavyHashSet();
    request.hashes().forEach(hashes::add);
    query.startTransfer(
        thread -> query.getSender().sendChannel(channel, selectBuildRows(hashes, thread), thread));
  }

  /** Starts this node's part of another node's partition. */
  void startHelperRun(TaskRequest.Help request) {
    int probeChannelId = query.openHelperChannel();
    int buildChannelId = query.openHelperChannel();
    Inbox helperProbe = query.getInbox(probeChannelId);
    Inbox helperBuild = query.getInbox(buildChannelId);
    var _ =
        query.sendRequest(
            request.owner(),
            new TaskRequest.SharePartition(
                query.getId(),
                stage.id(),
                query.getSelf(),
                request.dividedSide(),
                probeChannelId,
                buildChannelId));
    query.startTask(
        new WorkClock(),
        thread -> {
          OperatorRun run = new OperatorRun(query, stage.id(), thread);
          replaceInput(run, JoinSide.PROBE, helperProbe.openSharedReader(thread));
          replaceInput(run, JoinSide.BUILD, helperBuild.openSharedReader(thread));
          run.runToEnd(stage, operators);
          helperProbe.drainPages();
          helperBuild.drainPages();
          query.sendRunEnd(stage.id(), run, List.of(request.unitId()));
        });
  }

  /** Sends a helper its inputs. The coordinator divides only one side of a partition. */
  void sharePartition(TaskRequest.SharePartition request) {
    boolean dividesBuild = request.dividedSide() == JoinSide.BUILD;
    // Once probe pages have been read, the owner has already read the whole build side.
    boolean isPossible = !dividesBuild || probe.retainPages(query.getGraph().getBufferBytes());
    query.startTransfer(
        thread -> {
          for (JoinSide side : List.of(JoinSide.BUILD, JoinSide.PROBE)) {
            boolean isBuild = side == JoinSide.BUILD;
            Inbox inbox = isBuild ? build : probe;
            PageSource pages = PageSource.of(List.of());
            if (isPossible && side == request.dividedSide()) {
              pages = countSplitRows(inbox.openSharedReader(thread));
            } else if (isPossible) {
              pages = inbox.openReplayingReader(thread);
            }
            int channelId = isBuild ? request.buildChannelId() : request.probeChannelId();
            query
                .getSender()
                .sendChannel(createChannel(channelId, side, request.helper()), pages, thread);
          }
        });
  }

  private PageSource countSplitRows(PageSource pages) {
    return () -> {
      Page page = pages.readPage();
      query
          .getCounters()
          .add(join.nodeId(), Counter.HELPER_ROWS, page == null ? 0 : page.rowCount());
      return page;
    };
  }

  private Channel createChannel(int channelId, JoinSide side, NodeId helper) {
    return Channel.createForHelper(channelId, join.getExchangeId(side), query.getSelf(), helper);
  }

  private void replaceInput(OperatorRun run, JoinSide side, PageSource pages) {
    run.replaceInput(join.getExchangeId(side), PageCodec.decodePages(pages));
  }

  private synchronized OperatorFactory getReplicaOperators() {
    if (replicaOperators == null) {
      replicaOperators =
          PlanCompiler.compile(
              stage.exchange().input(),
              stage.id() + 1,
              Map.of(join.nodeId(), join.createReplicaJoin()));
    }
    return replicaOperators;
  }

  /** Returns the build rows whose key hash is among {@code hashes}. */
  private PageSource selectBuildRows(HeavyHashSet hashes, TaskThread thread) {
    KeyHasher hasher =
        new KeyHasher(
            join.getPartitionKeys(JoinSide.BUILD),
            EvaluationContext.decode(query.getGraph().getDefinition().evaluationContext()));
    PageSource pages = build.openReplayingReader(thread);
    Deque<Page> selected = new ArrayDeque<>();
    PageCodec codec = new PageCodec();
    PageBuilder builder = new PageBuilder(codec, true, selected::add);
    AtomicInteger pageIndex = new AtomicInteger();
    return () -> {
      while (selected.isEmpty()) {
        Page page = pages.readPage();
        if (page == null) {
          builder.flushPage();
          break;
        }
        long[] pageHashes =
            getBuildHashes(
                pageIndex.getAndIncrement(),
                () -> Arrays.copyOf(hasher.computeHashes(codec.decodePage(page)), page.rowCount()));
        IntArrayList rows = new IntArrayList();
        for (int row = 0; row < page.rowCount(); row++) {
          if (hashes.computeMask(pageHashes[row]) != 0) {
            rows.add(row);
          }
        }
        if (!rows.isEmpty()) {
          builder.appendRows(codec.decodePage(page), rows.elements(), rows.size());
        }
      }
      return selected.poll();
    };
  }

  /** Every producer asks the owner of a heavy key, which must not decode its partition for each. */
  private long[] getBuildHashes(int pageIndex, Supplier<long[]> computation) {
    long[] hashes = buildHashesByPage.get(pageIndex);
    if (hashes == null) {
      hashes = computation.get();
      if (cachedHashCount.get() < MAX_CACHED_HASH_COUNT
          && buildHashesByPage.putIfAbsent(pageIndex, hashes) == null) {
        cachedHashCount.addAndGet(hashes.length);
      }
    }
    return hashes;
  }
}
