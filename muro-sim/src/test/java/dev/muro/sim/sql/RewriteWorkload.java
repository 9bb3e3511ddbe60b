package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Rewrites the ledger's tables from random nodes: one client changes layouts as the allocator does,
 * one cancels running jobs, and one alters the schema.
 */
final class RewriteWorkload {
  private static final List<String> TABLE_NAMES = List.of("customers", "accounts", "transfers");
  private static final Duration CLEARING_TIMEOUT = Duration.ofSeconds(12);
  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(120);

  /**
   * Statements that undo each other. Their errors are those of an earlier attempt with an unknown
   * outcome.
   */
  private static final List<List<String>> STATEMENT_PAIRS =
      List.of(
          List.of(
              "ALTER TABLE accounts ADD COLUMN fee int NOT NULL DEFAULT 7",
              "ALTER TABLE accounts DROP COLUMN fee"),
          List.of(
              "ALTER TABLE transfers ADD COLUMN fee int DEFAULT 7",
              "ALTER TABLE transfers DROP COLUMN fee"),
          List.of(
              "ALTER TABLE transfers ADD CONSTRAINT target FOREIGN KEY (target_id) REFERENCES accounts",
              "ALTER TABLE transfers DROP CONSTRAINT target"),
          List.of(
              "ALTER TABLE accounts ADD CONSTRAINT one_code UNIQUE (code)",
              "ALTER TABLE accounts DROP CONSTRAINT one_code"),
          List.of(
              "ALTER TABLE transfers ADD CONSTRAINT positive CHECK (amount > 0)",
              "ALTER TABLE transfers DROP CONSTRAINT positive"),
          List.of(
              "CREATE INDEX by_source ON transfers (source_id, amount)", "DROP INDEX by_source"));

  private static final Set<String> STATEMENT_ERRORS =
      Set.of("23505", "42701", "42703", "42704", "42710", "42P07", "57014");

  private final SqlCluster cluster;
  private final LedgerWorkload ledger;
  private final RandomGenerator random;
  private final BitSet appliedPairs = new BitSet();
  private final Map<Long, RewriteJob> jobs = new TreeMap<>();

  RewriteWorkload(SqlCluster cluster, LedgerWorkload ledger) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.random = cluster.getRandom();
  }

  void startClients() {
    cluster.startClient(
        Duration.ofMillis(700),
        () -> cluster.submitTask(cluster.pickSite(), this::startLayoutChange));
    cluster.startClient(
        Duration.ofSeconds(15), () -> cluster.submitTask(cluster.pickSite(), this::cancelJob));
    cluster.startClient(Duration.ofSeconds(12), this::alterSchema);
  }

  /**
   * Waits for the jobs, which must end by themselves, and checks that they have left no key behind.
   */
  List<RewriteJob> checkFinalState() {
    cluster
        .getSimulation()
        .runUntil(
            () ->
                cluster.listRunningNodes().stream()
                    .allMatch(
                        node ->
                            node.getData().rewrites().listRewrites().stream()
                                .allMatch(RewriteJob::isFinished)),
            FINISH_TIMEOUT);
    SqlNode node = cluster.getFirstNode();
    node.getData().rewrites().listRewrites().forEach(job -> jobs.put(job.id(), job));
    assertThat(node.getCatalog().tables().values()).noneMatch(TableDescriptor::isBeingRewritten);
    List<Span> unused =
        SpanSets.subtract(
            List.of(Span.USER),
            node.getCatalog().tables().values().stream()
                .flatMap(table -> table.listSpans().stream())
                .toList());
    List<KeyValue> leftovers = cluster.await(node.submitTask(_ -> readEntries(node, unused)));
    // What an open snapshot could still read is cleared by a periodic task.
    for (long second = 0; !leftovers.isEmpty() && second < CLEARING_TIMEOUT.toSeconds(); second++) {
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
      leftovers = cluster.await(node.submitTask(_ -> readEntries(node, unused)));
    }
    assertThat(leftovers).as("entries of unused key spaces").isEmpty();
    return List.copyOf(jobs.values());
  }

  static List<KeyValue> readEntries(SqlNode node, List<Span> spans) {
    List<KeyValue> entries = new ArrayList<>();
    try (KvSnapshot snapshot =
        Futures.await(
            node.getData().client().beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, spans))) {
      for (Span span : spans) {
        for (Span unread = span; unread != null; ) {
          ReadResult result =
              Futures.await(
                      snapshot.read(List.of(new ReadRequest.Scan(unread, false, 100, 1 << 16))))
                  .getFirst();
          entries.addAll(result.rows());
          unread = result.resumeSpan();
        }
      }
    }
    return entries;
  }

  private long startLayoutChange(SqlNode node) {
    node.getData().rewrites().listRewrites().stream()
        .filter(RewriteJob::isFinished)
        .forEach(job -> jobs.put(job.id(), job));
    LayoutChange change =
        createChange(node.getCatalog().getTable(cluster.pickElement(TABLE_NAMES)));
    if (change instanceof LayoutChange.Fragment fragment) {
      change = addRandomStates(fragment);
    }
    return Futures.await(
        node.getData().rewrites().startRewrite(change, change.getClass().getSimpleName()));
  }

  private LayoutChange addRandomStates(LayoutChange.Fragment fragment) {
    LayoutChange.Fragment result = fragment;
    for (Bytes bound : fragment.sliceBounds()) {
      long first = random.nextLong(40);
      List<Span> ranges = List.of(new Span(KeyCodec.encode(first), KeyCodec.encode(2 * first + 9)));
      result =
          result.withSliceState(
              random.nextBoolean() ? bound : Bytes.EMPTY,
              cluster.pickElement(
                  List.of(
                      SliceState.LISTED, SliceState.PROBED, new SliceState(true, true, ranges))));
    }
    return result;
  }

  private LayoutChange createChange(TableDescriptor table) {
    int lastColumn = table.columns().size() - 1;
    LayoutChange.Fragment same = LayoutChange.Fragment.of(table);
    List<Bytes> bounds =
        random
            .longs(random.nextInt(3), 1, 40)
            .sorted()
            .distinct()
            .mapToObj(bound -> KeyCodec.encode(bound))
            .toList();
    return switch (random.nextInt(9)) {
      case 8 ->
          new LayoutChange.Recluster(
              table.name(),
              null,
              List.of(random.nextInt(lastColumn)),
              cluster.pickElement(TABLE_NAMES));
      case 0 ->
          new LayoutChange.Recluster(
              table.name(), null, random.nextBoolean() ? List.of() : List.of(1));
      case 1 ->
          new LayoutChange.Recluster(
              table.name(), cluster.pickElement(table.foreignKeys()).name(), List.of());
      case 2, 3 ->
          same.withColumnGroups(List.of(List.of(random.nextInt(lastColumn)), List.of(lastColumn)));
      case 4 -> same.withColumnGroups(List.of()).withSlices(TableLayout.UNSLICED, List.of());
      case 5 -> same.withSlices(random.nextInt(lastColumn + 1), bounds);
      default ->
          same.withSlices(table.layout().isSliced() ? same.sliceColumn() : lastColumn, bounds);
    };
  }

  private boolean cancelJob(SqlNode node) {
    RewriteService rewrites = node.getData().rewrites();
    List<RewriteJob> running =
        rewrites.listRewrites().stream().filter(job -> !job.isFinished()).toList();
    return !running.isEmpty()
        && Futures.await(rewrites.cancelRewrite(cluster.pickElement(running).id()));
  }

  private CompletableFuture<?> alterSchema() {
    int pair = random.nextInt(STATEMENT_PAIRS.size());
    String sql = STATEMENT_PAIRS.get(pair).get(appliedPairs.get(pair) ? 1 : 0);
    appliedPairs.flip(pair);
    return ledger.runStatements("alter", cluster.pickSite(), STATEMENT_ERRORS, sql);
  }
}
