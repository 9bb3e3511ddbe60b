package dev.muro.allocator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.Decision;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDefinition.ForeignKeyDefinition;
import dev.muro.catalog.TableDefinition.KeyDefinition;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the whole control loop against real replica groups and transactions. */
class AllocatorNodeTest {
  private static final int SITE_COUNT = 5;
  private static final Duration OPERATION_INTERVAL = Duration.ofMillis(20);
  private static final SiteId CLIENT_SITE = new SiteId(4);
  private static final Catalog CATALOG =
      Catalog.EMPTY
          .createTable(defineTable("regions", List.of()), _ -> 0)
          .createTable(defineTable("products", List.of()), _ -> 0)
          .createTable(
              defineTable(
                  "orders",
                  List.of(new ForeignKeyDefinition("parent", List.of(1), "regions", List.of()))),
              _ -> 0);

  private final SimulatedDatabase database = new SimulatedDatabase(1, SITE_COUNT, 2, CATALOG);
  private final List<Bytes> acknowledgedKeys = new ArrayList<>();
  private long nextOrderId;
  private boolean sharesRegionTwo;

  @Test
  void findsTheRegionalLayoutAndThenMovesNothing() {
    startClients();
    long startNanos = database.simulation.getNowNanos();
    database.simulation.runUntil(this::hasRegionalLayout, Duration.ofSeconds(30));
    System.out.printf(
        "converged after %.1f s%n", (database.simulation.getNowNanos() - startNanos) / 1e9);
    database.simulation.runFor(Duration.ofSeconds(5));
    List<MoveRecord> moves = listMoves();
    assertThat(moves).allMatch(move -> move.state() == MoveRecord.State.DONE);
    assertThat(moves).anyMatch(move -> move.copiedBytes() > 0);

    database.simulation.runFor(Duration.ofSeconds(60));

    assertThat(listMoves())
        .hasSameSizeAs(moves)
        .filteredOn(move -> move.decision().action() instanceof Action.Reassign)
        .extracting(MoveRecord::realizedGain)
        .allMatch(gain -> gain != null && gain > 0);
    assertThat(listMoves())
        .filteredOn(move -> move.decision().action() instanceof Action.Reassign)
        .extracting(MoveRecord::latency)
        .allMatch(latency -> latency != null && latency.afterMillis() < latency.beforeMillis() / 2);
    assertAcknowledgedKeysExist();
    SimulatedDatabase.Node node = database.getNodeAt(CLIENT_SITE);
    FragmentView view =
        new FragmentView(
            node.loop(),
            database.topology,
            node.replicas().getDirectory(),
            node.replicas().getAdmin());
    assertThat(database.await(view.listFragments(CATALOG)))
        .filteredOn(row -> row.tableName().equals("orders") && row.leaderSite().equals("r02"))
        .extracting(FragmentView.Row::rowPredicate)
        .containsExactly("regions.id >= 2 AND regions.id < 3");
  }

  @Test
  void successorResumesTheMovesOfACrashedAllocator() {
    startClients();
    database.simulation.runUntil(() -> getLayout().getRoutes().size() > 2, Duration.ofSeconds(30));
    NodeId allocatorNode = getLayout().findGroup(GroupDescriptor.SYSTEM_GROUP).leader();
    database.simulation.getNode(allocatorNode).crash();
    database.simulation.runFor(Duration.ofSeconds(10));
    database.startNode(allocatorNode);

    database.simulation.runUntil(this::hasRegionalLayout, Duration.ofSeconds(120));

    database.simulation.runFor(Duration.ofSeconds(10));
    List<MoveRecord> moves = listMoves();
    assertThat(moves.getFirst().state()).isEqualTo(MoveRecord.State.DONE);
    assertThat(moves).noneMatch(move -> move.state() == MoveRecord.State.RUNNING);
    assertAcknowledgedKeysExist();
  }

  @Test
  void leaderReturnsHomeOnAnotherNodeLongBeforeRepair() {
    startClients();
    database.simulation.runUntil(this::hasRegionalLayout, Duration.ofSeconds(30));
    database.simulation.runFor(Duration.ofSeconds(10));
    Bytes key = createKey("orders", 2L, 0L);
    NodeId crashedLeader = getLayout().locateKey(key).leader();
    database.simulation.getNode(crashedLeader).crash();

    database.simulation.runUntil(
        () -> hasRegionalLayout() && !getLayout().locateKey(key).leader().equals(crashedLeader),
        Duration.ofSeconds(30));

    assertThat(listMoves()).noneMatch(move -> move.state() == MoveRecord.State.FAILED);
  }

  @Test
  void moveThatAPredecessorRecordsLateIsResumed() {
    database.simulation.runFor(Duration.ofSeconds(5));
    GroupRoute group = getLayout().findGroup(GroupDescriptor.INITIAL_USER_GROUP);
    List<NodeId> voters = group.descriptor().voters();
    Action action = new Action.Reassign(new Assignment(voters.getLast(), voters, List.of()));
    Decision decision = new Decision(group.getGroupId(), Decision.Kind.LEADER, action, "late", 1);
    MoveRecord move =
        new MoveRecord(1, decision, MoveRecord.State.RUNNING, 0, 1, 0, "", null, null, null);

    database.await(database.getNodeAt(CLIENT_SITE).moves().insertMove(move, _ -> false));
    database.simulation.runFor(Duration.ofSeconds(15));

    assertThat(listMoves()).extracting(MoveRecord::state).containsExactly(MoveRecord.State.DONE);
  }

  @Test
  void deadNodeIsRepairedOnlyAfterTheTimeout() {
    NodeId deadNode = database.topology.getNodesOf(new SiteId(1)).getFirst();
    database.simulation.getNode(deadNode).crash();
    database.simulation.runFor(Duration.ofSeconds(100));
    assertThat(listMoves()).isEmpty();

    database.simulation.runFor(Duration.ofSeconds(40));

    assertThat(getLayout().getRoutes()).noneMatch(r -> r.descriptor().voters().contains(deadNode));
    assertThat(listMoves())
        .extracting(move -> move.decision().kind())
        .containsExactly(Decision.Kind.REPAIR, Decision.Kind.REPAIR);
  }

  @Test
  void everyNodeLearnsTheRoundTripsBetweenOtherSites() {
    database.simulation.runFor(Duration.ofSeconds(6));
    SiteId from = new SiteId(1);
    SiteId to = new SiteId(3);
    AllocatorNode allocator = database.getNodeAt(CLIENT_SITE).allocator();
    assertThat(allocator.getCostModel().network().getRoundTripSeconds(from, to))
        .isCloseTo(database.network.getRoundTripSeconds(from, to), withinPercentage(5));
  }

  @Test
  void leadersSettleWhenDemandWobblesAround51To49() {
    startClients();
    database.simulation.runUntil(this::hasRegionalLayout, Duration.ofSeconds(30));
    database.simulation.runFor(Duration.ofSeconds(10));
    int moveCount = listMoves().size();
    Map<GroupId, NodeId> leaders =
        getLayout().getRoutes().stream()
            .collect(Collectors.toMap(GroupRoute::getGroupId, GroupRoute::leader));
    sharesRegionTwo = true;

    database.simulation.runFor(Duration.ofSeconds(100));

    assertThat(hasRegionalLayout()).isTrue();
    // Nine in ten requests are reads, so each of the two regions gets read leases, once.
    assertThat(listMoves().stream().skip(moveCount).map(MoveRecord::decision))
        .allSatisfy(
            decision -> {
              Assignment target = ((Action.Reassign) decision.action()).target();
              assertThat(target.readLeaseHolders()).isNotEmpty();
              assertThat(target.leader()).isEqualTo(leaders.get(decision.groupId()));
            })
        .extracting(Decision::groupId)
        .doesNotHaveDuplicates();
  }

  /** The delays fall between and into the steps of a split, a move of all copies, and a merge. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedMoveLeavesOneOwnerAndCanBeRepeated(boolean crashes) {
    AllocatorControl control = database.getNodeAt(CLIENT_SITE).control();
    database.await(control.updatePolicy(policy -> policy.withPaused(true)));
    startClients();
    Bytes key = createKey("orders", 2L);
    Span span = Span.ofPrefix(key);
    GroupId home = GroupDescriptor.INITIAL_USER_GROUP;
    List<NodeId> farNodes =
        Stream.of(3, 4, 1)
            .map(site -> database.topology.getNodesOf(new SiteId(site)).getLast())
            .toList();
    Set<MoveRecord.State> outcomes = new HashSet<>();
    for (int delayMillis = 0; delayMillis <= 1_200; delayMillis += crashes ? 400 : 150) {
      Duration delay = Duration.ofMillis(delayMillis);
      outcomes.add(
          interruptAndRepeat(home, new Action.Split(List.of(List.of(span))), delay, crashes));
      GroupId part = getLayout().locateKey(key).getGroupId();
      Assignment far = new Assignment(farNodes.getFirst(), farNodes, List.of(farNodes.getLast()));
      outcomes.add(interruptAndRepeat(part, new Action.Reassign(far), delay, crashes));
      assertThat(getLayout().locateKey(key).descriptor().voters()).hasSameElementsAs(farNodes);
      outcomes.add(
          interruptAndRepeat(
              part,
              new Action.Reassign(Assignment.of(getLayout().findGroup(home))),
              delay,
              crashes));
      outcomes.add(interruptAndRepeat(home, new Action.Merge(part), delay, crashes));
      assertThat(getLayout().getRoutes()).hasSize(2);
    }

    database.simulation.runFor(Duration.ofSeconds(30));
    assertThat(outcomes).contains(crashes ? MoveRecord.State.DONE : MoveRecord.State.CANCELLED);
    assertThat(database.getNodeAt(new SiteId(3)).replicas().getReplicas()).isEmpty();
    assertAcknowledgedKeysExist();
  }

  /** Cancels the move or crashes the allocator after {@code delay}. Returns the first outcome. */
  private MoveRecord.State interruptAndRepeat(
      GroupId group, Action action, Duration delay, boolean crashes) {
    AllocatorControl control = database.getNodeAt(CLIENT_SITE).control();
    Decision decision = new Decision(group, Decision.Kind.REPLICAS, action, "test", 0);
    long moveId = database.await(control.startMove(decision));
    database.simulation.runFor(delay);
    if (crashes) {
      NodeId allocatorNode = getLayout().findGroup(GroupDescriptor.SYSTEM_GROUP).leader();
      database.simulation.getNode(allocatorNode).crash();
      database.simulation.runFor(Duration.ofSeconds(2));
      database.startNode(allocatorNode);
    }
    MoveRecord first =
        database.await(crashes ? control.awaitMove(moveId) : control.cancelMove(moveId));
    MoveRecord second = database.await(control.startMove(decision).thenCompose(control::awaitMove));
    assertThat(second.state()).as("%s after %s", second, first).isEqualTo(MoveRecord.State.DONE);
    database.await(control.awaitDirectory(decision));
    return first.state();
  }

  private void startClients() {
    database.topology.getSites().forEach(this::runClient);
  }

  private void runClient(SiteId site) {
    database.simulation.schedule(OPERATION_INTERVAL, () -> runClient(site));
    RandomGenerator random = database.simulation.getRandom();
    KvClient client = database.getNodeAt(site).client();
    long region = random.nextInt(20) == 0 ? random.nextInt(SITE_COUNT) : site.value();
    if (sharesRegionTwo && site.value() >= 2 && site.value() <= 3) {
      // The share of site 3 wobbles between 43% and 59%.
      double share = 0.51 + 0.08 * Math.sin(database.simulation.getNowNanos() / 8e9);
      region = random.nextDouble() < (site.value() == 3 ? share : 1 - share) ? 2 : 3;
    }
    int choice = random.nextInt(10);
    if (choice == 0) {
      Bytes key = createKey("orders", region, nextOrderId++);
      KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
      transaction.put(key, Bytes.ofUtf8("order"));
      transaction.commit().thenRun(() -> acknowledgedKeys.add(key));
    } else {
      Bytes key =
          choice == 1
              ? createKey("products", random.nextLong(20))
              : createKey("orders", region, random.nextLong(nextOrderId + 1));
      KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION);
      snapshot.read(List.of(new ReadRequest.Get(key))).whenComplete((_, _) -> snapshot.close());
    }
  }

  private boolean hasRegionalLayout() {
    Layout layout = getLayout();
    for (SiteId site : database.topology.getSites()) {
      GroupRoute route = layout.locateKey(createKey("orders", (long) site.value(), 0L));
      if (!database.topology.getSiteOf(route.leader()).equals(site)) {
        return false;
      }
    }
    GroupDescriptor products = layout.locateKey(createKey("products", 0L)).descriptor();
    return products.readLeaseHolders().size() == SITE_COUNT - 1;
  }

  private void assertAcknowledgedKeysExist() {
    List<ReadRequest> reads =
        acknowledgedKeys.stream().<ReadRequest>map(ReadRequest.Get::new).toList();
    KvClient client = database.getNodeAt(CLIENT_SITE).client().withoutSampling();
    try (KvSnapshot snapshot =
        database.await(
            client.beginFixedSnapshot(
                KvClient.ANY_SCHEMA_VERSION, CATALOG.getTable("orders").listSpans()))) {
      assertThat(database.await(snapshot.read(reads)))
          .isNotEmpty()
          .allMatch(result -> result.getValue() != null);
    }
  }

  private Layout getLayout() {
    return database.getNodeAt(CLIENT_SITE).replicas().getDirectory().getLayout();
  }

  private List<MoveRecord> listMoves() {
    return database.await(database.getNodeAt(CLIENT_SITE).moves().listMoves());
  }

  private static Bytes createKey(String tableName, Object... values) {
    return StorageKeys.createKey(CATALOG.getTable(tableName).id(), KeyCodec.encode(values));
  }

  private static TableDefinition defineTable(String name, List<ForeignKeyDefinition> foreignKeys) {
    List<ColumnDescriptor> columns =
        List.of(
            new ColumnDescriptor("id", SqlType.INT8, true, null, false),
            new ColumnDescriptor("parent_id", SqlType.INT8, true, null, false));
    KeyDefinition primaryKey = new KeyDefinition(name + "_pkey", List.of(0));
    return new TableDefinition(name, columns, primaryKey, List.of(), foreignKeys, List.of());
  }
}
