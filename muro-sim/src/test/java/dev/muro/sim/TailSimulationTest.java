package dev.muro.sim;

import static dev.muro.sim.KvCluster.getNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupRoute;
import dev.muro.storage.cache.TailShape;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StagingLimits;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each parent has a counter, and its rows are a function of that counter. A read takes the counter
 * and the tail in one round, so both must agree.
 */
class TailSimulationTest {
  private static final int COUNTERS = 0x300;
  private static final int ROWS = 0x301;
  private static final int INDEX = 0x302;
  private static final int PARENT_COUNT = 12;
  private static final NodeId LEADER = getNode(0, 0);
  private static final NodeId MIRROR = getNode(0, 1);
  private static final NodeId STANDBY = getNode(1, 0);
  private static final Duration RUN_TIME = Duration.ofSeconds(20);

  /** The third write of a transaction exceeds the buffer. */
  private static final StagingLimits STAGE_EVERY_WRITE = new StagingLimits(30, 1, 2, 1 << 20);

  private static final TailShape SHAPE =
      new TailShape(
          List.of(new TailShape.Source(ROWS, INDEX)),
          1,
          List.of(new TailShape.SortColumn(1, false)),
          true,
          3,
          0b11);

  private final long[] acknowledgedCounts = new long[PARENT_COUNT];
  private final List<String> violations = new ArrayList<>();
  private KvCluster cluster;
  private int tailCount;

  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void tailsAreFreshUnderFaultsAndLayoutChanges(long seed) {
    startCluster(seed, seed % 2 == 0 ? STAGE_EVERY_WRITE : StagingLimits.DEFAULT);
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 5000; count++) {
      int parent = random.nextInt(PARENT_COUNT);
      int draw = random.nextInt(1000);
      NodeId distant = cluster.getNodeIds().get(random.nextInt(2 * KvCluster.SITE_COUNT));
      cluster.schedule(
          random.nextLong(RUN_TIME.toNanos()),
          () -> {
            NodeId leader = cluster.getLayout(STANDBY).locateKey(createKey(ROWS)).leader();
            NodeId node =
                draw % 4 == 0 ? distant : draw % 4 == 1 ? leader : KvCluster.getNeighbor(leader);
            if (!cluster.isRunning(node)) {
              return;
            }
            var _ =
                draw < 10
                    ? changeLayout(node, parent, draw < 2)
                    : draw < 100 ? advanceParent(node, parent) : readParent(node, parent);
          });
    }
    new FaultInjector(cluster, seed)
        .runFaults(BankSimulationTest.listFaultsWithoutDiskLoss(), RUN_TIME);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(violations).isEmpty();
    assertThat(tailCount).isGreaterThan(100);
  }

  @Test
  void leaderMirrorAndStandbyHoldTheTailsOfUnreadParents() {
    startCluster(1, StagingLimits.DEFAULT);
    for (int step = 0; step < 5 * PARENT_COUNT; step++) {
      cluster.await(advanceParent(LEADER, step % PARENT_COUNT));
    }
    for (int step = 0; step < 200; step++) {
      cluster.await(readParent(step % 2 == 0 ? LEADER : MIRROR, 0));
      cluster.runFor(Duration.ofMillis(25));
    }

    assertThat(readParent(MIRROR, 5)).isCompletedWithValue(true);
    assertThat(cluster.await(readParent(getNode(3, 0), 6))).as("a tail from another site").isTrue();
    assertThat(List.of(LEADER, STANDBY, getNode(2, 0)))
        .map(node -> hasResidentTail(node, 5))
        .containsExactly(true, true, false);
    assertThat(violations).isEmpty();
  }

  private boolean hasResidentTail(NodeId node, long parent) {
    return cluster
        .getStore(node)
        .getRowCache()
        .findOrAddTailSpans(SHAPE)
        .isResident(Mvcc.getStoreRanges(Span.ofPrefix(createKey(ROWS, parent))).getFirst());
  }

  private void startCluster(long seed, StagingLimits limits) {
    cluster = KvCluster.createWithMirrors(seed, limits);
    cluster.placeSpan(
        new Span(createKey(COUNTERS), createKey(INDEX + 1)),
        List.of(LEADER, STANDBY, getNode(2, 0)));
    cluster.runFor(Duration.ofSeconds(3));
  }

  /** Splits off the later rows or index entries, in the middle of a parent, or merges them back. */
  private CompletableFuture<?> changeLayout(NodeId node, long parent, boolean maySplit) {
    GroupAdmin admin = cluster.getAdmin(node);
    GroupId home = cluster.getLayout(node).locateKey(createKey(COUNTERS)).getGroupId();
    for (int keySpaceId : List.of(ROWS, INDEX)) {
      GroupRoute other = cluster.getLayout(node).locateKey(createKey(keySpaceId, Long.MAX_VALUE));
      if (!other.getGroupId().equals(home)) {
        return admin.merge(home, other.getGroupId());
      }
    }
    if (!maySplit) {
      return CompletableFuture.completedFuture(null);
    }
    int keySpaceId = parent % 2 == 0 ? ROWS : INDEX;
    return admin.split(
        home,
        GroupAdmin.ANY_GENERATION,
        List.of(new Span(createKey(keySpaceId, parent, 3L), createKey(keySpaceId + 1))));
  }

  /** Returns the ranks by id that {@code parent} has after {@code stepCount} transactions. */
  private static Map<Long, Long> computeRanks(long parent, long stepCount) {
    SplittableRandom random = new SplittableRandom(parent);
    Map<Long, Long> ranksById = new TreeMap<>();
    for (long step = 0; step < 2 * stepCount; step++) {
      long rank = random.nextLong(-3, 8);
      ranksById.compute(random.nextLong(8), (_, _) -> rank < 0 ? null : rank);
    }
    return ranksById;
  }

  private CompletableFuture<?> advanceParent(NodeId node, long parent) {
    KvTransaction transaction = cluster.getClient(node).begin(1, null);
    return transaction
        .read(List.of(new ReadRequest.Get(createKey(COUNTERS, parent))))
        .thenCompose(
            results -> {
              long count = decodeCount(results.getFirst()) + 1;
              transaction.put(createKey(COUNTERS, parent), RowCodec.encodeValue(count));
              writeRows(
                  transaction,
                  parent,
                  computeRanks(parent, count - 1),
                  computeRanks(parent, count));
              return transaction
                  .commit()
                  .thenRun(
                      () ->
                          acknowledgedCounts[(int) parent] =
                              Math.max(acknowledgedCounts[(int) parent], count));
            })
        .whenComplete((_, _) -> transaction.rollback());
  }

  private static void writeRows(
      KvTransaction transaction, long parent, Map<Long, Long> before, Map<Long, Long> after) {
    before.forEach(
        (id, rank) -> {
          if (!rank.equals(after.get(id))) {
            transaction.delete(createKey(ROWS, parent, id));
            transaction.delete(createKey(INDEX, parent, rank, id));
          }
        });
    after.forEach(
        (id, rank) -> {
          if (!rank.equals(before.get(id))) {
            transaction.put(createKey(ROWS, parent, id), RowCodec.encode(new Object[] {id, rank}));
            transaction.put(createKey(INDEX, parent, rank, id), KeyCodec.encode(parent, id));
          }
        });
  }

  /** The result tells whether a tail has answered. */
  private CompletableFuture<Boolean> readParent(NodeId node, long parent) {
    long minCount = acknowledgedCounts[(int) parent];
    ReadRequest.Scan scan =
        new ReadRequest.Scan(Span.ofPrefix(createKey(INDEX, parent)), true, 3, 4096, ROWS);
    KvSnapshot snapshot = cluster.getClient(node).beginAdaptiveSnapshot(1);
    return snapshot
        .read(List.of(new ReadRequest.Get(createKey(COUNTERS, parent)), scan.withTail(SHAPE)))
        .thenApply(
            results -> {
              if (results.getLast().isTail()) {
                checkTail(parent, decodeCount(results.getFirst()), minCount, results.getLast());
              }
              return results.getLast().isTail();
            })
        .whenComplete((_, _) -> snapshot.close());
  }

  private void checkTail(long parent, long count, long minCount, ReadResult tail) {
    tailCount++;
    List<List<Object>> expected =
        computeRanks(parent, count).entrySet().stream()
            .sorted(
                Map.Entry.<Long, Long>comparingByValue()
                    .thenComparing(Map.Entry::getKey, Comparator.naturalOrder())
                    .reversed())
            .limit(SHAPE.rowCount())
            .map(entry -> List.<Object>of(entry.getKey(), entry.getValue()))
            .toList();
    List<List<Object>> actual =
        tail.rows().stream().map(row -> List.of(RowCodec.decode(row.value()))).toList();
    if (count < minCount || !actual.equals(expected)) {
      violations.add(
          "parent %d at count %d of at least %d has %s, expected %s"
              .formatted(parent, count, minCount, actual, expected));
    }
  }

  private static long decodeCount(ReadResult result) {
    return result.getValue() == null ? 0 : (Long) RowCodec.decodeValue(result.getValue());
  }

  private static Bytes createKey(int keySpaceId, Object... values) {
    return new BytesWriter().writeInt(keySpaceId).writeRaw(KeyCodec.encode(values)).toBytes();
  }
}
