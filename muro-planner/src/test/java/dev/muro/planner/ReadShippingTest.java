package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.planner.shipping.ShippedRead;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Counts the read rounds and wide-area round trips of short queries. */
@Timeout(120)
class ReadShippingTest {
  private static final String BALANCE = "SELECT balance FROM accounts WHERE account_id = $1";

  /** Its bound makes it read the index and then the rows, instead of a tail. */
  private static final String HISTORY =
      "SELECT transfer_id + 0 * counterparty_id FROM transactions WHERE account_id = $1"
          + " AND posted_at > '2000-01-01' ORDER BY posted_at DESC LIMIT 10";

  private static final String UNBOUNDED_HISTORY =
      HISTORY.replace("AND posted_at > '2000-01-01'", "");
  private static final String OVERVIEW =
      "SELECT c.name, a.account_id, p.name FROM customers c"
          + " JOIN accounts a ON a.customer_id = c.customer_id"
          + " JOIN products p ON p.product_id = a.product_id WHERE c.customer_id = $1";

  /** Customer 0 has the accounts 0 and 1, in region 0. Customer 1 has 2 and 3, in region 1. */
  private static final long HOME_ID = 0;

  private static final long REMOTE_CUSTOMER_ID = 1;
  private static final long REMOTE_ACCOUNT_ID = 2;
  private static final List<String> REMOTE_HISTORY = List.of("1002", "502", "2");

  private final TestCluster cluster = BankFixture.createCluster(1500, 128 << 20);
  private final List<NodeId> siteLeaders =
      cluster.topology.getSites().stream()
          .map(site -> cluster.topology.getNodesOf(site).getFirst())
          .toList();

  @BeforeEach
  void loadHintsAndLayout() {
    cluster.loadGatewayHints();
    assignGroups(siteLeaders.get(1), siteLeaders);
  }

  @AfterEach
  void closeCluster() throws InterruptedException {
    cluster.waitUntilIdle();
    cluster.close();
  }

  @Test
  void homeReadsDoNotRereadTheParentRow() {
    checkCounts(BALANCE, HOME_ID, 1, 0);
    checkCounts("SELECT amount FROM transactions WHERE account_id = $1", HOME_ID, 1, 0);
    checkCounts(HISTORY, HOME_ID, 2, 0);
    checkCounts(UNBOUNDED_HISTORY, HOME_ID, 1, 0);
    checkCounts(OVERVIEW, HOME_ID, 3, 0);
    assertThat(cluster.shippedReads).isEmpty();
  }

  @Test
  void remoteReadsTakeOneTrip() {
    checkCounts(BALANCE, REMOTE_ACCOUNT_ID, 1, 1);
    assertThat(cluster.shippedReads).isEmpty();
    assertThat(checkCounts(UNBOUNDED_HISTORY, REMOTE_ACCOUNT_ID, 1, 1)).isEqualTo(REMOTE_HISTORY);
    assertThat(checkCounts(HISTORY, REMOTE_ACCOUNT_ID, 2, 1)).isEqualTo(REMOTE_HISTORY);
    assertThat(checkCounts(OVERVIEW, REMOTE_CUSTOMER_ID, 3, 1))
        .containsExactly("c1|2|p2", "c1|3|p3");
  }

  @Test
  void thePlanIsSentOnceAndAgainAfterEviction() {
    StatementPlan plan = cluster.plan(HISTORY);
    cluster.query(plan, REMOTE_ACCOUNT_ID);
    cluster.query(plan, REMOTE_ACCOUNT_ID);
    assertThat(cluster.shippedReads)
        .extracting(request -> request.definition() != null)
        .containsExactly(true, false);
    for (int limit = 11; limit < 11 + 256; limit++) {
      cluster.query(HISTORY.replace("LIMIT 10", "LIMIT " + limit), REMOTE_ACCOUNT_ID);
    }
    cluster.resetCounters();
    assertThat(cluster.query(plan, REMOTE_ACCOUNT_ID)).isEqualTo(REMOTE_HISTORY);
    assertThat(cluster.shippedReads)
        .extracting(request -> request.definition() != null)
        .containsExactly(false, true);
  }

  @Test
  void shippedReadsAreSampledAtTheirGateway() {
    cluster.resetCounters();
    cluster.query(OVERVIEW, REMOTE_CUSTOMER_ID);
    assertThat(cluster.shippedReads).hasSize(1);
    assertThat(cluster.sampledKeys).containsOnlyKeys(siteLeaders.getFirst());
    assertThat(cluster.sampledKeys.get(siteLeaders.getFirst()))
        .extracting(StorageKeys::getKeySpaceId)
        .containsOnly(getTableId("customers"), getTableId("accounts"), getTableId("products"));
  }

  @Test
  void aMissingHintCostsOneTripToTheIndex() {
    cluster.getGatewayHints().clear();
    assertThat(countTrips(HISTORY, REMOTE_ACCOUNT_ID)).isEqualTo(2);
    assertThat(countTrips(HISTORY, REMOTE_ACCOUNT_ID)).isEqualTo(1);
  }

  @Test
  void aStaleHintIsCorrectedAtTheGateway() {
    cluster.execute("UPDATE customers SET region_id = 2 WHERE customer_id = 1");
    assertThat(cluster.query(HISTORY, REMOTE_ACCOUNT_ID)).isEqualTo(REMOTE_HISTORY);
    assertThat(cluster.shippedReads).hasSize(1);
    assertThat(countTrips(BALANCE, REMOTE_ACCOUNT_ID)).isEqualTo(1);
    assertThat(checkCounts(HISTORY, REMOTE_ACCOUNT_ID, 2, 1)).isEqualTo(REMOTE_HISTORY);
  }

  @Test
  void aHintToAnotherRowReturnsNoneOfItsChildren() {
    for (long otherAccountId : List.of(HOME_ID, REMOTE_ACCOUNT_ID + 1)) {
      Bytes wrongSuffix = cluster.getGatewayHints().get(createAccountKey(otherAccountId));
      cluster.getGatewayHints().put(createAccountKey(REMOTE_ACCOUNT_ID), wrongSuffix);
      cluster.getGatewayHints().put(createAccountKey(9999), wrongSuffix);
      assertThat(cluster.query(HISTORY, 9999L)).isEmpty();
      assertThat(cluster.query(HISTORY, REMOTE_ACCOUNT_ID)).isEqualTo(REMOTE_HISTORY);
    }
  }

  @Test
  void aFencedSchemaVersionIsRejectedAsAtTheGateway() {
    StatementPlan plan = cluster.plan(HISTORY);
    cluster.query(plan, REMOTE_ACCOUNT_ID);
    cluster.execute("CREATE TABLE extra (id int)");
    cluster.store.minimumSchemaVersion = cluster.getCatalog().version();
    assertThatThrownBy(() -> cluster.query(plan, REMOTE_ACCOUNT_ID))
        .isInstanceOf(StaleSchemaException.class);
    assertThat(cluster.query(HISTORY, REMOTE_ACCOUNT_ID)).isEqualTo(REMOTE_HISTORY);
    List<Bytes> digests = cluster.shippedReads.stream().map(ShippedRead::planDigest).toList();
    assertThat(digests).hasSize(3);
    assertThat(digests.getLast()).isNotEqualTo(digests.getFirst());
  }

  @Test
  void anErrorAtTheTargetIsRaisedByTheGateway() {
    String sql =
        HISTORY.replace(
            "SELECT transfer_id + 0 * counterparty_id", "SELECT 1 / (transfer_id - 502)");
    assertThatThrownBy(() -> cluster.query(sql, REMOTE_ACCOUNT_ID))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO));
    assertThat(cluster.shippedReads).hasSize(1);
  }

  @Test
  void aSnapshotRestartAtTheTargetCostsNoTrip() {
    cluster.store.restartingRound = cluster.store.roundCount.get() + 2;
    assertThat(checkCounts(HISTORY, REMOTE_ACCOUNT_ID, 4, 1)).isEqualTo(REMOTE_HISTORY);
  }

  @Test
  void aLargeResultIsReadByTheGateway() {
    String sql =
        HISTORY.replace(
            "SELECT transfer_id + 0 * counterparty_id", "SELECT repeat(amount::text, 100000)");
    assertThat(cluster.query(sql, REMOTE_ACCOUNT_ID)).hasSize(3);
    assertThat(cluster.shippedReads).hasSize(1);
  }

  @Test
  void theGatewayRunsTheQueryAfterATimeout() {
    cluster.dropsShippedReads = true;
    cluster.shippingTimeout = Duration.ofSeconds(1);
    assertThat(cluster.query(HISTORY, REMOTE_ACCOUNT_ID)).isEqualTo(REMOTE_HISTORY);
    assertThat(cluster.shippedReads).hasSize(1);
  }

  @Test
  void aNewLeaderEndsTheWaitBeforeTheTimeout() {
    cluster.dropsShippedReads = true;
    Runnable electLeader =
        () -> {
          if (!cluster.shippedReads.isEmpty()) {
            assignGroups(siteLeaders.get(2), siteLeaders);
          }
        };
    try (var cursor = cluster.open(cluster.plan(HISTORY), electLeader, REMOTE_ACCOUNT_ID)) {
      assertThat(cursor.nextRow()).containsExactly(1002L);
    }
  }

  @Test
  void cancellationEndsTheWaitBeforeTheTimeout() {
    cluster.dropsShippedReads = true;
    Runnable cancellationCheck =
        () -> {
          if (!cluster.shippedReads.isEmpty()) {
            throw new MuroException(SqlState.QUERY_CANCELED, "cancelled by the test");
          }
        };
    assertThatThrownBy(
            () -> cluster.open(cluster.plan(HISTORY), cancellationCheck, REMOTE_ACCOUNT_ID))
        .hasMessage("cancelled by the test");
  }

  @Test
  void shippingStopsWhileItAddsTrips() {
    String sql =
        "SELECT p.name FROM accounts a JOIN products p ON p.product_id = a.product_id"
            + " WHERE a.account_id = $1";
    StatementPlan plan = cluster.plan(sql);
    assignGroups(siteLeaders.get(1), List.of(siteLeaders.getFirst()));
    cluster.query(plan, REMOTE_ACCOUNT_ID);
    cluster.resetCounters();
    assertThat(cluster.query(plan, REMOTE_ACCOUNT_ID)).containsExactly("p2");
    assertThat(cluster.shippedReads).isEmpty();
    assertThat(cluster.tripCount).hasValue(1);

    assignGroups(siteLeaders.get(1), List.of(siteLeaders.get(1)));
    for (int execution = 0; execution < 2; execution++) {
      cluster.query(plan, REMOTE_ACCOUNT_ID);
    }
    cluster.resetCounters();
    cluster.query(plan, REMOTE_ACCOUNT_ID);
    assertThat(cluster.shippedReads).hasSize(1);
    assertThat(cluster.tripCount).hasValue(1);
  }

  private List<String> checkCounts(
      String sql, long id, int expectedRoundCount, int expectedTripCount) {
    cluster.resetCounters();
    List<String> rows = cluster.query(sql, id);
    assertThat(
            List.of(
                cluster.store.roundCount.get() - cluster.initialRoundCount,
                cluster.tripCount.get()))
        .as("rounds and trips of %s", sql)
        .containsExactly(expectedRoundCount, expectedTripCount);
    return rows;
  }

  private int countTrips(String sql, long id) {
    cluster.resetCounters();
    assertThat(cluster.query(sql, id)).isNotEmpty();
    return cluster.tripCount.get();
  }

  private int getTableId(String name) {
    return cluster.getCatalog().getTable(name).id();
  }

  private Bytes createAccountKey(long accountId) {
    TableDescriptor accounts = cluster.getCatalog().getTable("accounts");
    int keySpaceId = accounts.findUniqueIndex(accounts.primaryKey()).orElseThrow().keySpaceId();
    return StorageKeys.createKey(keySpaceId, KeyCodec.encode(accountId));
  }

  /**
   * Leads region 0 at the gateway, region 1 at {@code regionOneLeader}, and the other regions and
   * the global indexes in the third site. The first of {@code productNodes} leads the products, and
   * the others hold read leases.
   */
  private void assignGroups(NodeId regionOneLeader, List<NodeId> productNodes) {
    List<Span> regionZero = new ArrayList<>();
    List<Span> regionOne = new ArrayList<>();
    for (String name : List.of("regions", "customers", "accounts", "transactions")) {
      for (IndexDescriptor index : cluster.getCatalog().getTable(name).indexes()) {
        if (index.kind() != IndexDescriptor.Kind.GLOBAL) {
          regionZero.add(createRegionSpan(index, 0));
          regionOne.add(createRegionSpan(index, 1));
        }
      }
    }
    Span products = cluster.getCatalog().getTable("products").getClusteredIndex().getSpan();
    TreeSet<Bytes> boundaries = new TreeSet<>(List.of(Span.ALL.start(), Span.ALL.end()));
    for (List<Span> spans : List.of(regionZero, regionOne, List.of(products))) {
      spans.forEach(span -> boundaries.addAll(List.of(span.start(), span.end())));
    }
    List<GroupRoute> routes = new ArrayList<>();
    for (Bytes start : boundaries.headSet(boundaries.last())) {
      Span span = new Span(start, boundaries.higher(start));
      List<NodeId> servers = List.of(siteLeaders.get(2));
      if (span.equals(products)) {
        servers = productNodes;
      } else if (regionZero.contains(span)) {
        servers = List.of(siteLeaders.getFirst());
      } else if (regionOne.contains(span)) {
        servers = List.of(regionOneLeader);
      }
      GroupDescriptor descriptor =
          new GroupDescriptor(
              new GroupId(routes.size() + 1),
              1,
              List.of(span),
              siteLeaders,
              servers.subList(1, servers.size()));
      routes.add(new GroupRoute(descriptor, servers.getFirst(), 1));
    }
    cluster.setRoutes(routes);
  }

  private static Span createRegionSpan(IndexDescriptor index, long regionId) {
    return StorageKeys.createSpan(
        index.keySpaceId(), new Span(KeyCodec.encode(regionId), KeyCodec.encode(regionId + 1)));
  }
}
