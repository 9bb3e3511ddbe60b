package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.engine.feed.ChangeCollector;
import dev.muro.engine.feed.ChangeSink;
import dev.muro.engine.feed.Relation;
import dev.muro.types.Lsns;
import dev.muro.types.SlotAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps a copy of the tables of a {@link LedgerWorkload} from a slot, which it reads at random
 * nodes. Every change must fit the copy, and the balances must equal their transfers after every
 * commit.
 */
final class LedgerSubscriber implements ChangeSink {
  private static final String SLOT_NAME = "ledger";

  /** The ledger's own columns. A rewrite adds and drops another. */
  private static final int MAX_COLUMN_COUNT = 4;

  private record Change(String table, List<Object> oldRow, List<Object> newRow) {}

  private final SqlCluster cluster;
  private final long sorterBytes;
  private final Map<String, SortedMap<Long, List<Object>>> tables = new TreeMap<>();
  private final List<Change> openChanges = new ArrayList<>();
  private long openTimestamp;

  /** The copy has every transaction up to this timestamp. */
  private long timestamp;

  private int commitCount;

  /** Creates the publication and the slot, before the ledger's tables. */
  LedgerSubscriber(SqlCluster cluster, long sorterBytes) {
    this.cluster = cluster;
    this.sorterBytes = sorterBytes;
    timestamp =
        cluster.await(
            cluster.submitTask(
                0,
                node -> {
                  SqlSession.runTransaction(node, false, "CREATE PUBLICATION p FOR ALL TABLES");
                  return Lsns.toTimestamp(openSlots(node).createSlot(SLOT_NAME, "pgoutput", false));
                }));
  }

  private static SlotAccess openSlots(SqlNode node) {
    return node.createEngine().createReplicationSession(1);
  }

  /** Starts a client that runs some rounds at a node, confirms them, and moves to another node. */
  void startClient() {
    cluster.startClient(
        Duration.ofMillis(300),
        () -> {
          int roundCount = cluster.getRandom().nextInt(1, 20);
          return cluster
              .submitTask(cluster.pickSite(), node -> runRounds(node, roundCount))
              .whenComplete((_, failure) -> checkFailure(failure));
        });
  }

  private static void checkFailure(Throwable failure) {
    if (failure != null && Futures.unwrap(failure) instanceof MuroException error) {
      assertThat(error.getSqlState().getCode())
          .as(error.getMessage())
          .isIn("08006", "40003", "57P03");
    }
  }

  private long runRounds(SqlNode node, int roundCount) {
    ChangeCollector collector =
        node.getFeed().createCollector(List.of("p"), timestamp, sorterBytes);
    for (int round = 0; round < roundCount; round++) {
      var _ = collector.collectRound(this);
      timestamp = collector.getTimestamp();
    }
    return openSlots(node).advanceSlot(SLOT_NAME, Lsns.getEndLsn(timestamp));
  }

  /** Catches up, compares the copy with the tables, and drops the slot. No client may run. */
  void checkFinalState() {
    TableAudit.Contents contents =
        cluster.await(
            cluster.submitTask(
                cluster.pickSite(),
                node -> {
                  long endTimestamp = Lsns.toTimestamp(openSlots(node).readCurrentLsn());
                  while (timestamp < endTimestamp) {
                    var _ = runRounds(node, 1);
                  }
                  openSlots(node).dropSlot(SLOT_NAME, false);
                  return TableAudit.auditTables(node, Duration.ZERO);
                }));
    assertThat(tables.keySet()).containsExactlyInAnyOrderElementsOf(contents.tables().keySet());
    contents
        .tables()
        .forEach(
            (name, rows) ->
                assertThat(tables.get(name).values())
                    .as(name)
                    .containsExactlyInAnyOrderElementsOf(
                        rows.stream().map(LedgerSubscriber::selectOwnColumns).toList()));
  }

  int getCommitCount() {
    return commitCount;
  }

  @Override
  public void beginTransaction(long commitTimestamp) {
    assertThat(commitTimestamp).isGreaterThan(timestamp);
    openTimestamp = commitTimestamp;
    openChanges.clear();
  }

  @Override
  public void truncateRelations(List<Relation> relations) {
    throw new AssertionError("no client has truncated " + relations);
  }

  @Override
  public void changeRow(Relation relation, Object[] oldRow, Object[] newRow) {
    Change change =
        new Change(relation.name(), toValues(relation, oldRow), toValues(relation, newRow));
    assertThat(change.newRow())
        .as("an update of %s", relation.name())
        .isNotEqualTo(change.oldRow());
    openChanges.add(change);
  }

  private static List<Object> toValues(Relation relation, Object[] row) {
    return row == null
        ? null
        : selectOwnColumns(relation.columns().stream().map(column -> row[column.index()]).toList());
  }

  private static List<Object> selectOwnColumns(List<?> values) {
    return new ArrayList<>(values.subList(0, Math.min(values.size(), MAX_COLUMN_COUNT)));
  }

  @Override
  public void commitTransaction() {
    assertThat(openChanges).isNotEmpty();
    for (Change change : openChanges) {
      SortedMap<Long, List<Object>> rows =
          tables.computeIfAbsent(change.table(), _ -> new TreeMap<>());
      Long id = (Long) (change.newRow() == null ? change.oldRow() : change.newRow()).getFirst();
      assertThat(change.newRow() == null ? rows.remove(id) : rows.put(id, change.newRow()))
          .as("the row before %s at %d", change, openTimestamp)
          .isEqualTo(change.oldRow());
    }
    timestamp = openTimestamp;
    commitCount++;
    Map<Object, Long> differences = new HashMap<>();
    listRows("accounts").forEach(row -> differences.put(row.get(0), (Long) row.get(2)));
    for (List<Object> transfer : listRows("transfers")) {
      differences.merge(transfer.get(1), (Long) transfer.get(3), Long::sum);
      differences.merge(transfer.get(2), -(Long) transfer.get(3), Long::sum);
    }
    differences.values().removeIf(difference -> difference == 0);
    assertThat(differences).as("balances minus their transfers at %d", timestamp).isEmpty();
  }

  private Collection<List<Object>> listRows(String table) {
    return tables.getOrDefault(table, Collections.emptySortedMap()).values();
  }
}
