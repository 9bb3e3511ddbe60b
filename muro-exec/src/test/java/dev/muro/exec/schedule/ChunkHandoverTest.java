package dev.muro.exec.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.exec.plan.CopyPreference;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.KeyCodec;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How chunks move between three copies, of which only some have their column blocks. */
class ChunkHandoverTest {
  private static final int CHUNK_COUNT = 120;
  private static final List<SizedChunk> CHUNKS =
      IntStream.range(0, CHUNK_COUNT)
          .mapToObj(id -> new Chunk(id, new Span(Bytes.of(id), Bytes.of(id + 1))))
          .map(chunk -> new SizedChunk(chunk, Span.USER.start(), 4 << 20))
          .toList();

  private final ClusterTopology topology = ClusterTopology.createUniform(3, 1);
  private final List<NodeId> nodes =
      topology.getAllSites().stream().map(site -> topology.getNodesOf(site).getFirst()).toList();
  private final NodeId firstNode = nodes.getFirst();
  private final StagePlacement.AtData placement =
      new StagePlacement.AtData(createTable(), 1, 1, 0, 0, CopyPreference.CHEAPEST, List.of());
  private TableLayout tableLayout = placement.table().layout();
  private long nowNanos;
  private final SchedulingContext context =
      new SchedulingContext(
          firstNode,
          topology,
          new EqualCopies(nodes),
          new ChunkCutter(
              (_, _) -> {
                throw new UnsupportedOperationException("the chunks are fixed");
              }),
          new NodeLoads(),
          new ScanHistory(() -> nowNanos),
          Set.of(),
          false);

  private record EqualCopies(List<NodeId> nodes) implements CopySource {
    @Override
    public Layout getLayout() {
      return new Layout(1, List.of(createRoute(1, Span.SYSTEM), createRoute(2, Span.USER)));
    }

    @Override
    public double getSiteUtilization(NodeId node) {
      return 0;
    }

    @Override
    public double estimateStoredBytes(TableDescriptor table) {
      return 0;
    }

    @Override
    public List<Copy> listCopies(StagePlacement.AtData data, GroupRoute route, double share) {
      return nodes.stream().map(node -> new Copy(node, 1)).toList();
    }

    private GroupRoute createRoute(int groupId, Span span) {
      return new GroupRoute(
          new GroupDescriptor(new GroupId(groupId), 0, List.of(span), nodes, List.of()),
          nodes.getFirst(),
          1);
    }
  }

  @Test
  void busyNodeHandsItsChunksOverInBoundedSteps() {
    ChunkAssignment previous = runQuery();
    for (int queryIndex = 0; queryIndex < 10; queryIndex++) {
      context.loads().recordLoad(firstNode, 0.9);
      ChunkAssignment current = runQuery();
      assertThat(
              Collections.frequency(previous.owners(), firstNode)
                  - Collections.frequency(current.owners(), firstNode))
          .isEqualTo(4);
      previous = current;
    }
    assertThat(previous.nodes()).doesNotContain(firstNode);

    context.loads().recordLoad(firstNode, 0);
    assertThat(Collections.frequency(runQuery().owners(), firstNode)).isEqualTo(CHUNK_COUNT / 3);
  }

  @Test
  void busyNodeHandsOverTheChunksOfAPastSliceAtOnce() {
    Bytes monthEnd = KeyCodec.encode(LocalDate.of(2020, 1, 1));
    tableLayout =
        new TableLayout(
            tableLayout.columnGroups(),
            0,
            List.of(
                new TableLayout.Slice(Bytes.EMPTY, List.of(1), Map.of(), SliceState.LISTED),
                new TableLayout.Slice(monthEnd, List.of(2), Map.of(), SliceState.LISTED)),
            false,
            null);
    assertThat(runQuery().owners()).contains(firstNode);
    context.loads().recordLoad(firstNode, 0.9);

    assertThat(runQuery().nodes()).doesNotContain(firstNode);
  }

  @Test
  void oldReadsKeepNoChunkAtABusyNode() {
    runQuery();
    nowNanos += 200_000_000_000L;
    context.loads().recordLoad(firstNode, 0.9);

    assertThat(runQuery().nodes()).doesNotContain(firstNode);
  }

  @Test
  void stalledNodeLosesItsCachedChunks() {
    runQuery();

    assertThat(planMovesFromSlowNode()).containsOnlyKeys(firstNode);
  }

  @Test
  void nodeThatBuildsOneChunkKeepsItsCachedChunks() {
    ChunkAssignment assignment = assignChunks();
    IntStream.range(1, CHUNK_COUNT)
        .forEach(id -> assignment.readers().get(id).recordRead(assignment.owners().get(id)));

    assertThat(planMovesFromSlowNode()).isEmpty();
  }

  /** The first node stays in chunk 0, while the others read all their chunks in four rounds. */
  private Map<NodeId, List<Integer>> planMovesFromSlowNode() {
    ChunkBalancer balancer = new ChunkBalancer(assignChunks(), placement, context);
    Map<NodeId, List<Integer>> revocations = Map.of();
    for (int round = 0; round < 4 && revocations.isEmpty(); round++) {
      long workNanos = (round + 1) * 200_000_000L;
      balancer.recordProgress(firstNode, round == 0 ? List.of(0) : List.of(), workNanos, 0);
      for (int index = 1; index < nodes.size(); index++) {
        int firstId = 40 * index + 10 * round;
        balancer.recordProgress(
            nodes.get(index),
            IntStream.range(firstId, firstId + 10).boxed().toList(),
            workNanos,
            0);
      }
      revocations = balancer.planRevocations();
    }
    return revocations;
  }

  private ChunkAssignment runQuery() {
    ChunkAssignment assignment = assignChunks();
    ChunkBalancer balancer = new ChunkBalancer(assignment, placement, context);
    IntStream.range(0, CHUNK_COUNT)
        .forEach(id -> balancer.finishChunk(assignment.owners().get(id), id));
    return assignment;
  }

  private ChunkAssignment assignChunks() {
    return ChunkAssignment.create(
        CHUNKS,
        context.history().findReaders(new ScanHistory.ScanKey(1, Set.of(1)), tableLayout, CHUNKS),
        placement,
        context.copies().getLayout(),
        false,
        context);
  }

  private static TableDescriptor createTable() {
    BoundStatement statement =
        Binder.bind(
            SqlParser.parse("CREATE TABLE items (id int8 PRIMARY KEY)").getFirst(),
            Catalog.EMPTY,
            List.of(),
            List.of());
    return Catalog.EMPTY
        .createTable(((BoundStatement.CreateTable) statement.action()).definition(), _ -> 0)
        .getTable("items");
  }
}
