package dev.muro.allocator.design;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.TestTopologies;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.ClusterState;
import dev.muro.allocator.search.CopyGains;
import dev.muro.allocator.search.Families;
import dev.muro.allocator.search.GroupState;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.cost.CostModel;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.TableSketch;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.planner.workload.RecordedStatement;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the design search with the real binder and planner, on a schema that is not the benchmark's.
 */
class DesignSearchTest {
  private static final int SITE_COUNT = 5;
  private static final Instant EPOCH = Instant.parse("2025-01-01T00:00:00Z");
  private static final String UPDATE = "UPDATE devices SET reading = reading + 1 WHERE id = 5";
  private static final String INSERT =
      "INSERT INTO events VALUES (5, 6, '2027-03-01 00:00:00+00', 'x')";

  private final ClusterTopology topology = ClusterTopology.createUniform(SITE_COUNT, 1);
  private Catalog catalog =
      createCatalog(
          "CREATE TABLE devices (id int8 PRIMARY KEY, depot int8 NOT NULL, reading int8 NOT NULL, manual text)",
          "CREATE TABLE events (device int8 NOT NULL REFERENCES devices, id int8, at timestamptz NOT NULL, payload text, PRIMARY KEY (device, id))");
  private final DesignSearch search = new DesignSearch();
  private final Random random = new Random(1);
  private final List<StatementRate> statements = new ArrayList<>();
  private AllocatorPolicy policy = AllocatorPolicy.DEFAULT;
  private int documentBytes = 3_000;
  private double deviceCount = 100_000;
  private double eventCount = 100_000;
  private boolean usesDepots;
  private boolean hasNamedDepots;
  private boolean hasDistinctManuals;
  private long sampledDevicesPerSite = 20_000;

  /** If not empty, the values that replace the manual of a device. */
  private List<Object> documents = List.of();

  private KeyAccess.Kind sampledKind = KeyAccess.Kind.SNAPSHOT_READ;
  private Map<SampledRow.Request, SampledRow> readRows = Map.of();
  private CopyGains copyGains = CopyGains.NONE;

  @Test
  void wideColumnOfAnUpdatedTableGetsItsOwnGroup() {
    addStatement(UPDATE, false, 1_000);
    assertThat(runRounds(20))
        .containsExactly(
            new LayoutChange.Fragment(
                "devices", List.of(List.of(3)), TableLayout.UNSLICED, List.of()));
  }

  @ParameterizedTest
  @CsvSource({"1, 3000", "40, 50"})
  void unusedBinaryColumnsGetTheirOwnGroup(int columnCount, int columnBytes) {
    documentBytes = columnCount * columnBytes;
    documents = Collections.nCopies(columnCount, Bytes.wrap(new byte[columnBytes]));
    catalog =
        createCatalog(
            IntStream.range(0, columnCount)
                .mapToObj(index -> "d" + index + " bytea")
                .collect(
                    Collectors.joining(
                        ", ",
                        "CREATE TABLE devices (id int8 PRIMARY KEY, depot int8 UNIQUE, reading int8, ",
                        ")")),
            "CREATE TABLE events (device int8, id int8 PRIMARY KEY, at timestamptz, payload text)");
    addStatement(UPDATE, false, 1_000);
    assertThat(runRounds(20))
        .containsExactly(
            new LayoutChange.Fragment(
                "devices",
                List.of(IntStream.range(3, 3 + columnCount).boxed().toList()),
                TableLayout.UNSLICED,
                List.of()));
  }

  @Test
  void rewriteWaitsUntilItsTableHasNoHotRow() {
    addStatement(UPDATE, false, 1_000);
    sampledKind = KeyAccess.Kind.WRITE;
    sampledDevicesPerSite = 5;
    assertThat(runRounds(20)).isEmpty();

    sampledDevicesPerSite = 20_000;
    assertThat(runRounds(20)).hasSize(1);
  }

  @Test
  void narrowRowsStayWhole() {
    documentBytes = 200;
    addStatement(UPDATE, false, 1_000);
    assertThat(runRounds(20)).isEmpty();
  }

  @Test
  void wideColumnThatEveryStatementUsesStays() {
    addStatement("SELECT manual FROM devices WHERE id = 5", false, 1_000);
    assertThat(runRounds(20)).isEmpty();
  }

  @Test
  void unreadDocumentLeavesTheCachedRowsAlthoughInsertsThenCostMore() {
    documentBytes = 1_900;
    eventCount = 40_000;
    addStatement("SELECT at FROM events WHERE device = 5 AND id = 6", false, 160);
    addStatement(INSERT, false, 24);

    assertThat(runRounds(15))
        .containsExactly(
            new LayoutChange.Fragment(
                "events", List.of(List.of(3)), TableLayout.UNSLICED, List.of()));
  }

  @Test
  void columnGroupsThatEveryStatementJoinsAreMerged() {
    documentBytes = 200;
    LayoutChange.Fragment whole = LayoutChange.Fragment.of(catalog.getTable("devices"));
    catalog = catalog.applyLayoutChange(whole.withColumnGroups(List.of(List.of(3))));
    addStatement("SELECT * FROM devices WHERE id = 5", false, 5_000);

    assertThat(runRounds(30)).containsExactly(whole);
  }

  @Test
  void counterOfASharedTableIsCutOffOnlyForThePlacementThatItAllows() {
    documentBytes = 10;
    deviceCount = 1_000;
    for (SiteId site : topology.getSites()) {
      addStatement(site, "SELECT depot FROM devices WHERE id = 5", false, 200);
      addStatement(site, UPDATE, false, 20);
    }

    policy = policy.withMode(AllocatorPolicy.Mode.SEQUENTIAL);
    assertThat(runRounds(10)).isEmpty();

    policy = AllocatorPolicy.DEFAULT;
    assertThat(runRounds(10))
        .containsExactly(
            new LayoutChange.Fragment(
                "devices", List.of(List.of(2)), TableLayout.UNSLICED, List.of()));
  }

  @Test
  void columnGetsAGroupForTheSiteThatAloneUpdatesIt() {
    documentBytes = 10;
    sampledKind = KeyAccess.Kind.WRITE;
    addStatement(new SiteId(0), "UPDATE devices SET manual = 'x' WHERE id = 5", false, 500);
    addStatement(new SiteId(3), "UPDATE devices SET depot = depot + 1 WHERE id = 5", false, 100);
    addStatement(new SiteId(4), UPDATE, false, 100);

    List<LayoutChange> changes = runRounds(10);
    assertThat(changes)
        .containsExactly(
            new LayoutChange.Fragment(
                "devices", List.of(List.of(1), List.of(2)), TableLayout.UNSLICED, List.of()));

    catalog = catalog.applyLayoutChange(changes.getFirst());
    assertThat(runRounds(200)).isEmpty();
  }

  @Test
  void columnStaysWithTheRowIfItsHomeSiteReadsItMoreOften() {
    documentBytes = 10;
    sampledKind = KeyAccess.Kind.WRITE;
    addStatement(new SiteId(0), "SELECT reading, depot FROM devices WHERE id = 5", false, 500);
    addStatement(new SiteId(4), UPDATE, false, 100);

    assertThat(runRounds(10)).isEmpty();
  }

  @Test
  void counterIsCutOffOnlyForTheCopyThatItAllowsAtTheQuerySite() {
    documentBytes = 200;
    deviceCount = 1_000_000;
    hasDistinctManuals = true;
    addStatement(new SiteId(0), UPDATE, false, 500);
    addStatement(new SiteId(0), "SELECT sum(reading) FROM devices", true, 0.001);
    addStatement("SELECT id, manual FROM devices", true, 1);

    policy = policy.withMode(AllocatorPolicy.Mode.SEQUENTIAL);
    assertThat(runRounds(60)).isEmpty();

    policy = AllocatorPolicy.DEFAULT;
    List<LayoutChange> changes = runRounds(60);
    assertThat(changes)
        .containsExactly(
            new LayoutChange.Fragment(
                "devices", List.of(List.of(2)), TableLayout.UNSLICED, List.of()));

    // With the cut, the copy pays by itself, and no later round undoes the cut.
    catalog = catalog.applyLayoutChange(changes.getFirst());
    assertThat(runRounds(250)).isEmpty();
    assertThat(copyGains.scoresPerByte().get(new SiteId(4)))
        .containsOnlyKeys(catalog.getTable("devices").id());
  }

  @ParameterizedTest
  @CsvSource({
    // The query reads the counter; its site has a copy; the updates are few enough to follow.
    "'id, reading, manual', 4, 500",
    "'id, manual', 1, 500",
    "'id, manual', 4, 5"
  })
  void counterStaysIfItsCutAllowsNoFurtherCopy(String columns, int querySite, int updateRate) {
    documentBytes = 200;
    deviceCount = 1_000_000;
    hasDistinctManuals = true;
    addStatement(new SiteId(0), UPDATE, false, updateRate);
    addStatement(new SiteId(querySite), "SELECT " + columns + " FROM devices", true, 1);

    assertThat(runRounds(60)).isEmpty();
  }

  @Test
  void rewriteWaitsForItsPayback() {
    addStatement(UPDATE, false, 1);
    assertThat(runRounds(20)).isEmpty();
  }

  @Test
  void sizeAloneAddsNoBound() {
    eventCount = 3_000_000;
    addStatement(INSERT, false, 500);
    assertThat(runRounds(10))
        .allMatch(change -> ((LayoutChange.Fragment) change).sliceBounds().isEmpty());
  }

  @Test
  void frequentQueryOfRecentRowsGetsASliceAtItsBound() {
    documentBytes = 100;
    eventCount = 2_000_000;
    addStatement(
        "SELECT sum(length(payload)) FROM events WHERE at >= '2026-12-01 00:00:00+00'", true, 10);
    Bytes bound = KeyCodec.encode(Instant.parse("2026-12-01T00:00:00Z"));
    assertThat(runRounds(170))
        .containsExactly(new LayoutChange.Fragment("events", List.of(), 2, List.of(bound)));
  }

  @Test
  void queryAddsNoBoundToWholeSlices() {
    documentBytes = 100;
    eventCount = 2_000_000;
    catalog =
        catalog.applyLayoutChange(
            LayoutChange.Fragment.of(catalog.getTable("events"))
                .withSlices(2, List.of())
                .withSliceState(Bytes.EMPTY, SliceState.PROBED));
    addStatement(
        "SELECT sum(length(payload)) FROM events WHERE at >= '2026-12-01 00:00:00+00'", true, 10);
    assertThat(runRounds(170)).isEmpty();
  }

  @Test
  void slicesOfAnUpdatedTableAreNotMerged() {
    documentBytes = 10;
    catalog =
        catalog.applyLayoutChange(
            LayoutChange.Fragment.of(catalog.getTable("devices"))
                .withSlices(1, List.of(KeyCodec.encode(2L), KeyCodec.encode(4L)))
                .withSliceState(Bytes.EMPTY, SliceState.PROBED));
    addStatement(UPDATE, false, 1_000);
    assertThat(runRounds(60)).isEmpty();
  }

  @Test
  void queryThatShipsRowsValuesACopyOfItsTableOnly() {
    documentBytes = 200;
    deviceCount = 10_000_000;
    addStatement("SELECT id, manual FROM devices", true, 1);
    addStatement("SELECT count(*) FROM events", true, 0.001);
    runRounds(3);
    assertThat(copyGains.scoresPerByte()).containsOnlyKeys(new SiteId(4));
    assertThat(copyGains.scoresPerByte().get(new SiteId(4)))
        .containsOnlyKeys(catalog.getTable("devices").id());
  }

  @Test
  void siteGetsNoCopyWhoseWritesItCouldNotFollow() {
    documentBytes = 200;
    sampledKind = KeyAccess.Kind.WRITE;
    deviceCount = 10_000_000;
    addStatement("SELECT id, manual FROM devices", true, 1);
    runRounds(3);
    assertThat(copyGains.scoresPerByte()).isEmpty();
  }

  @Test
  void tableIsClusteredByTheColumnThatPredictsItsClients() {
    documentBytes = 10;
    addStatement("SELECT reading FROM devices WHERE id = 5", false, 5_000);
    assertThat(runRounds(10)).isEmpty();

    usesDepots = true;
    assertThat(runRounds(10))
        .containsExactly(
            new LayoutChange.ReclusterTables(
                List.of(new LayoutChange.Recluster("devices", null, List.of(1)))));
  }

  @ParameterizedTest
  @CsvSource({"varchar(20), 1", "text UNIQUE, 1", "text, 0", "varchar, 0", "varchar(30000), 0"})
  void tableIsNotClusteredByAColumnWhoseValuesCanExceedAKey(String type, int rewriteCount) {
    catalog =
        createCatalog(
            "CREATE TABLE devices (id int8 PRIMARY KEY, depot "
                + type
                + ", reading int8, manual text)",
            "CREATE TABLE events (device int8, id int8, at timestamptz, payload text, PRIMARY KEY (device, id))");
    documentBytes = 10;
    usesDepots = true;
    hasNamedDepots = true;
    addStatement("SELECT reading FROM devices WHERE id = 5", false, 5_000);

    assertThat(runRounds(10)).hasSize(rewriteCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM events WHERE at >= current_setting('app.start')::timestamptz",
        "SELECT count(*) FROM events WHERE at >= to_timestamp(1 / extract(epoch FROM now()))",
        "EXECUTE report (1)",
        "DECLARE report CURSOR FOR SELECT count(*) FROM events",
        "COPY (SELECT count(*) FROM events) TO STDOUT"
      })
  void statementThatCannotBeEvaluatedStopsNoRewrite(String sql) {
    addStatement(UPDATE, false, 1_000);
    addStatement(sql, true, 0.01);
    addStatement(sql, false, 0.01);

    assertThat(runRounds(20)).extracting(LayoutChange::tableName).contains("devices");
  }

  private void addStatement(String sql, boolean isAnalytic, double rate) {
    addStatement(new SiteId(4), sql, isAnalytic, rate);
  }

  private void addStatement(SiteId origin, String sql, boolean isAnalytic, double rate) {
    statements.add(
        new StatementRate(
            origin,
            new RecordedStatement(sql, List.of(), EvaluationContext.EMPTY.encode()),
            isAnalytic,
            rate,
            rate));
  }

  private List<LayoutChange> runRounds(int roundCount) {
    List<NodeId> voters = topology.getNodeIds().subList(0, 3);
    GroupDescriptor group =
        new GroupDescriptor(
            GroupDescriptor.INITIAL_USER_GROUP, 1, List.of(Span.ALL), voters, List.of());
    GroupRoute route = new GroupRoute(group, voters.getFirst(), 1);
    Map<String, TableStatistics> statistics =
        Map.of(
            "devices",
            createStatistics(deviceCount, this::createDevice),
            "events",
            createStatistics(eventCount, this::createEvent));
    Map<Integer, Long> bytes = new TreeMap<>();
    statistics.forEach(
        (name, table) -> bytes.put(catalog.getTable(name).id(), (long) table.storedBytes()));
    CostModel costModel = CostModel.of(TestTopologies.createNetwork(SITE_COUNT));
    ClusterState cluster =
        new ClusterState(
            topology,
            costModel,
            Families.of(catalog, Map.of()),
            List.of(new GroupState(group.groupId(), group.spans(), Assignment.of(route), 0, bytes)),
            Map.of(),
            Set.of(),
            Set.of(),
            Map.of(),
            policy,
            Set.of(),
            CopyGains.NONE,
            0);
    PlanningEnvironment environment =
        new PlanningEnvironment(
            catalog,
            table -> statistics.get(table.name()),
            new Layout(1, List.of(route)),
            topology,
            voters.getFirst(),
            costModel,
            1L << 30);
    List<LayoutChange> changes = new ArrayList<>();
    for (int round = 1; round <= roundCount; round++) {
      DesignSearch.Result result =
          search.decide(
              new DesignSearch.Input(
                  cluster, environment, sampleReads(), statements, readRows, 10.0 * round));
      result
          .rewrite()
          .ifPresent(decision -> changes.add(((Action.Rewrite) decision.action()).change()));
      copyGains = result.copyGains();
      readRows =
          new SampledRowReader(new ParentCandidates(environment), this::readDevice)
              .readRows(result.rowsToRead())
              .join();
    }
    return changes;
  }

  private CompletableFuture<Optional<KeyValue>> readDevice(Bytes key) {
    long id = (Long) KeyCodec.decode(StorageKeys.getSuffix(key)).getFirst();
    return CompletableFuture.completedFuture(
        Optional.of(new KeyValue(key, RowCodec.encode(createDevice(id)))));
  }

  /** Each site reads the devices of its own depot, or else any. */
  private Workload sampleReads() {
    List<Workload.Batch> batches = new ArrayList<>();
    for (SiteId site : topology.getSites()) {
      List<OperationSample> samples = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        long id =
            random.nextLong(sampledDevicesPerSite) * SITE_COUNT
                + (usesDepots ? site.value() : random.nextInt(SITE_COUNT));
        Bytes key = StorageKeys.createKey(catalog.getTable("devices").id(), KeyCodec.encode(id));
        samples.add(new OperationSample(10, List.of(new KeyAccess(key, sampledKind, 0, 100))));
      }
      batches.add(new Workload.Batch(site, 0, samples));
    }
    return new Workload(batches, 1);
  }

  private Object[] createDevice(long id) {
    return Stream.concat(
            Stream.<Object>of(
                id,
                hasNamedDepots ? "depot " + id % SITE_COUNT : (Object) (id % SITE_COUNT),
                id * 7_919 % 1_000),
            documents.isEmpty()
                ? Stream.of("m".repeat(documentBytes) + (hasDistinctManuals ? id : ""))
                : documents.stream())
        .toArray();
  }

  private Object[] createEvent(long id) {
    return new Object[] {
      id, id, EPOCH.plus(Duration.ofDays(id * 730 / 200)), "p".repeat(documentBytes)
    };
  }

  private TableStatistics createStatistics(double rowCount, LongFunction<Object[]> createRow) {
    TableSketch sketch = new TableSketch(createRow.apply(0).length, 200, 1);
    LongStream.range(0, 200).forEach(id -> sketch.addRow(createRow.apply(id), id % 2 == 0));
    return sketch.summarize(rowCount, rowCount * (documentBytes + 50), List.of());
  }

  static Catalog createCatalog(String... definitions) {
    Catalog result = Catalog.EMPTY;
    for (String sql : definitions) {
      BoundStatement bound =
          Binder.bind(SqlParser.parse(sql).getFirst(), result, List.of(), List.of());
      result =
          result.createTable(((BoundStatement.CreateTable) bound.action()).definition(), _ -> 0);
    }
    return result;
  }
}
