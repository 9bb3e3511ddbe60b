package dev.muro.bench.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Who decides on the layout during a run. */
public enum LayoutMode {
  /** The allocator with all its moves. */
  JOINT,
  /**
   * The benchmark, as an expert would: each range at its home and the two nearest sites, frozen.
   */
  STATIC,
  /** The allocator, deciding on fragments, placement and plans one after the other. */
  SEQUENTIAL,
  /** The allocator, copying what is read to up to ten sites. */
  REPLICATE_HOT;

  /** Copying a large region takes long. */
  private static final Duration CALL_TIMEOUT = Duration.ofHours(2);

  private static final int COPY_COUNT = 3;

  /**
   * Sets this mode in {@code cluster}.
   *
   * @param rootTable the table whose first key column tells the home site
   * @param keysPerSite the values of that column, counted from 0, that each site owns
   * @param referenceTable a read-only table, which the expert gives a read lease at every site
   */
  public void applyTo(ClusterFile cluster, String rootTable, int keysPerSite, String referenceTable)
      throws SQLException {
    if (this != STATIC) {
      executeCall(cluster, "set_allocator('mode', '" + this + "')");
      executeCall(cluster, "resume_allocator()");
      return;
    }
    executeCall(cluster, "pause_allocator()");
    List<String> names = cluster.sites().stream().map(ClusterFile.Site::name).toList();
    for (int site = 0; site < names.size(); site++) {
      executeCall(
          cluster,
          "place_rows('%s', '%d', '%d', '%s', '%s')"
              .formatted(
                  rootTable,
                  site * keysPerSite,
                  (site + 1) * keysPerSite,
                  names.get(site),
                  formatSiteNames(cluster, listNearestSites(cluster, site))));
    }
    String allSites = String.join(",", names);
    executeCall(
        cluster,
        "place_rows('%s', NULL, NULL, '%s', '%s', '%s')"
            .formatted(referenceTable, names.getFirst(), allSites, allSites));
  }

  /** Returns the indexes of the site {@code home} and its two nearest sites. */
  public static List<Integer> listNearestSites(ClusterFile cluster, int home) {
    return IntStream.range(0, cluster.sites().size())
        .boxed()
        .sorted(
            Comparator.comparingInt(site -> site == home ? -1 : cluster.getRttMillis(home, site)))
        .limit(COPY_COUNT)
        .toList();
  }

  /** Returns the names of {@code siteIndexes} as the procedures take them. */
  public static String formatSiteNames(ClusterFile cluster, List<Integer> siteIndexes) {
    return siteIndexes.stream()
        .map(site -> cluster.sites().get(site).name())
        .collect(Collectors.joining(","));
  }

  private static void executeCall(ClusterFile cluster, String call) throws SQLException {
    try (Connection connection = cluster.connect(cluster.listNodes().getFirst(), CALL_TIMEOUT);
        Statement statement = connection.createStatement()) {
      statement.execute("CALL muro." + call);
    }
  }

  /** Returns the spelling on the command line and in SQL. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
