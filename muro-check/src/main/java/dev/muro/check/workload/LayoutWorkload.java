package dev.muro.check.workload;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.check.history.Call;
import dev.muro.check.history.Operation.GroupMove;
import dev.muro.check.history.Operation.SchemaChange;
import dev.muro.check.workload.Session.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Online rewrites, splits and merges of the other workloads' tables. No answer may change. */
final class LayoutWorkload {
  /** A rewrite or a move outlasts a fault that interrupts it. */
  static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(60);

  private static final String SELECT_TWO_GROUPS =
      """
      SELECT min(group_id), max(group_id) FROM muro.fragments WHERE table_name = ?
      HAVING min(group_id) < max(group_id)
      """;

  private static final List<String> REGIONAL_TABLES =
      List.of("muro_check_lists", "muro_check_accounts");

  private LayoutWorkload() {}

  /** Gives a table other column groups and slices, or another clustering path. */
  static SchemaChange runRewrite(
      Session session, long callId, int regionCount, RandomGenerator random) {
    String sql = chooseRewrite(callId, regionCount, random);
    Call call = session.runCall(callId, 0, () -> session.commitBatch(List.of(Request.of(sql))));
    return new SchemaChange(call, sql);
  }

  /** Merges two groups of a table, or splits a region off if it has only one. */
  static GroupMove runGroupMove(
      Session session, long callId, int regionCount, RandomGenerator random) {
    String table = REGIONAL_TABLES.get(random.nextInt(REGIONAL_TABLES.size()));
    int region = random.nextInt(regionCount);
    Request split =
        Request.of(
            "CALL muro.split_rows('%s', '%d', '%d')"
                .formatted(table, Schema.computeKey(region, 0), Schema.computeKey(region + 1, 0)));
    Call call =
        session.runCall(
            callId,
            0,
            () -> {
              List<List<String>> rows =
                  session.execute(Request.of(SELECT_TWO_GROUPS, table)).rows();
              Request move =
                  rows.isEmpty()
                      ? split
                      : Request.of(
                          "CALL muro.merge_groups(" + String.join(", ", rows.getFirst()) + ")");
              session.commitBatch(List.of(move));
            });
    return new GroupMove(call, table);
  }

  /** Moves a region of the ledger to random nodes in three sites. */
  static GroupMove runRegionMove(
      Session session, long callId, ClusterFile cluster, RandomGenerator random) {
    List<String> nodes = new ArrayList<>();
    cluster
        .sites()
        .forEach(site -> nodes.add(site.nodes().get(random.nextInt(site.nodes().size())).name()));
    Collections.shuffle(nodes, random);
    int region = random.nextInt(nodes.size());
    Request move =
        Request.of(
            "CALL muro.place_rows('muro_check_regions', '%d', '%d', '%s', '%s')"
                .formatted(
                    region,
                    region + 1,
                    nodes.getFirst(),
                    String.join(",", nodes.subList(0, Math.min(3, nodes.size())))));
    return new GroupMove(
        session.runCall(callId, 0, () -> session.commitBatch(List.of(move))), "muro_check_regions");
  }

  private static String chooseRewrite(long callId, int regionCount, RandomGenerator random) {
    long regionStart = Schema.computeKey(1 + random.nextInt(regionCount), 0);
    return switch (random.nextInt(6)) {
      case 0 -> formatLayout("lists", "elements", "id", regionStart, random);
      // Transfers then move an account between the slices.
      case 1 -> formatLayout("accounts", "", "balance", Schema.OPENING_BALANCE, random);
      case 2 -> formatLayout("entries", "amount", "call_id", callId, random);
      case 3 -> formatLayout("bookings", "seen_count", "call_id", callId, random);
      case 4 -> formatLayout("batch_rows", "payload", "call_id", callId / 2, random);
      default ->
          "ALTER TABLE muro_check_entries SET (clustering_path = '%s')"
              .formatted(random.nextBoolean() ? "muro_check_entries_account_id_fkey" : "");
    };
  }

  private static String formatLayout(
      String tableSuffix,
      String columnGroups,
      String sliceColumn,
      long sliceBound,
      RandomGenerator random) {
    boolean isSliced = random.nextBoolean();
    return "ALTER TABLE muro_check_%s SET (column_groups = '%s', slice_column = '%s', slice_bounds = '%s')"
        .formatted(
            tableSuffix,
            random.nextBoolean() ? columnGroups : "",
            isSliced ? sliceColumn : "",
            isSliced ? Long.toString(sliceBound) : "");
  }
}
