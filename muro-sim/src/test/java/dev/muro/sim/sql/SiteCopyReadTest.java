package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A chain of lookups in the rows of two distant sites, from a site that has copies of both. */
class SiteCopyReadTest {
  private static final String TRAIL =
      "SELECT f.label FROM links a JOIN links b ON b.id = a.next_id JOIN links c ON c.id = b.next_id"
          + " JOIN links d ON d.id = c.next_id JOIN links e ON e.id = d.next_id"
          + " JOIN links f ON f.id = e.next_id WHERE a.id = 1";

  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void repeatedQueryReadsTheCopiesInItsSiteAndSeesEveryCommit() {
    ClusterTopology topology = cluster.getSimulation().getTopology();
    List<String> sites = topology.getSites().stream().map(topology::getSiteName).toList();
    String copies = String.join(",", sites.get(0), sites.get(3), sites.get(4));
    for (String sql :
        List.of(
            "CALL muro.pause_allocator()",
            "CREATE TABLE links (id int PRIMARY KEY, next_id int, label int)",
            "INSERT INTO links SELECT n, (n + 5001) % 10000, 0 FROM generate_series(0, 9999) n",
            "CALL muro.place_rows('links', NULL, '5000', '%s', '%s')"
                .formatted(sites.get(3), copies),
            "CALL muro.place_rows('links', '5000', NULL, '%s', '%s')"
                .formatted(sites.get(4), copies),
            "ANALYZE links")) {
      cluster.runStatement(0, sql);
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    SqlNode gateway = cluster.getFirstNode();
    Supplier<SqlSession.Result> trail = SqlSession.openRepeatedQuery(gateway, TRAIL);
    List<Long> nanos = new ArrayList<>();
    for (long label = 1; label <= 8; label++) {
      cluster.runStatement(4, "UPDATE links SET label = " + label + " WHERE id = 5006");
      long startNanos = cluster.getSimulation().getNowNanos();
      SqlSession.Result result = cluster.await(gateway.submitTask(_ -> trail.get()));
      assertThat(result.rows().getFirst()).containsExactly(label);
      nanos.add(cluster.getSimulation().getNowNanos() - startNanos);
    }
    assertThat(nanos.getLast()).isLessThan(nanos.get(1) * 6 / 10);
  }
}
