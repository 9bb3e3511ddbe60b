package dev.muro.allocator.design;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.Objective;
import dev.muro.cost.RowCosts;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.replica.GroupRoute;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a column that tells which site uses a row, for a table whose keys do not.
 *
 * <p>The <em>locality</em> of an order of the sampled rows is the fraction of neighbors that the
 * same site used. It estimates the share of requests that cutting that order could make local.
 */
public final class ClusteringSearch {
  private static final int MIN_ROW_COUNT = 100;
  private static final int MAX_ROW_COUNT = 400;

  /** Above this locality the keys explain the traffic, and no rows are read. */
  private static final double MAX_PRESENT_LOCALITY = 0.6;

  /** Six times the standard error of a locality from the fewest rows. */
  private static final double MIN_LOCALITY_GAIN = 0.3;

  /** Tables with fewer remote requests are not worth a rewrite. */
  private static final double MIN_REMOTE_SHARE = 0.4;

  /** A row that {@code origin} has used. {@code value} is null until it has been read. */
  public record SampledRow(Bytes key, SiteId origin, @Nullable Bytes value) {}

  private final PlanningEnvironment environment;
  private final Objective objective;
  private final TableDescriptor table;
  private final Map<Bytes, SampledRow> rows = new LinkedHashMap<>();
  private double requestsPerSecond;
  private double remoteRequestsPerSecond;
  private double remoteScore;

  ClusteringSearch(PlanningEnvironment environment, Objective objective, TableDescriptor table) {
    this.environment = environment;
    this.objective = objective;
    this.table = table;
  }

  /** Counts an access from {@code origin} to {@code key} in the table's clustered index. */
  void addAccess(SiteId origin, Bytes key, double ratePerSecond) {
    GroupRoute route = environment.layout().locateKey(key);
    SiteId leader = environment.topology().getSiteOf(route.leader());
    requestsPerSecond += ratePerSecond;
    if (!leader.equals(origin) && route.descriptor().readLeaseHolders().isEmpty()) {
      remoteRequestsPerSecond += ratePerSecond;
      remoteScore +=
          ratePerSecond
              * objective.computeScore(environment.costModel().estimateRead(origin, leader, 1, 0));
    }
    rows.putIfAbsent(key, new SampledRow(key, origin, null));
  }

  /** Returns the rows to read for the next round: none unless a better path could exist. */
  List<SampledRow> listRowsToRead() {
    if (rows.size() < MIN_ROW_COUNT
        || remoteRequestsPerSecond < MIN_REMOTE_SHARE * requestsPerSecond
        || computeLocality(rows.values(), SampledRow::key) > MAX_PRESENT_LOCALITY) {
      return List.of();
    }
    // The rows are in the order of their sites' reports, so a prefix would miss sites.
    List<SampledRow> all = List.copyOf(rows.values());
    int count = Math.min(MAX_ROW_COUNT, all.size());
    return IntStream.range(0, count)
        .mapToObj(i -> all.get((int) ((long) i * all.size() / count)))
        .toList();
  }

  /** Returns the best new path by {@code readRows}, which may include rows of other tables. */
  Optional<RewriteOption> findBest(List<SampledRow> readRows, double insertsPerSecond) {
    List<SampledRow> sample =
        readRows.stream()
            .filter(
                row -> row.value() != null && StorageKeys.getKeySpaceId(row.key()) == table.id())
            .toList();
    if (sample.size() < MIN_ROW_COUNT || listRowsToRead().isEmpty()) {
      return Optional.empty();
    }
    double presentLocality = computeLocality(sample, SampledRow::key);
    double scorePerRequest = remoteScore / remoteRequestsPerSecond;
    // The primary key then needs a global index, which every insert must reach.
    double indexScore = table.isKeyedByPrimaryKey() ? insertsPerSecond * scorePerRequest : 0;
    List<RewriteOption> options = new ArrayList<>();
    for (int column : table.listStoredColumns(table.id())) {
      ColumnDescriptor descriptor = table.columns().get(column);
      double locality = computeLocality(sample, row -> encodeColumn(row, column).concat(row.key()));
      if (descriptor.notNull()
          && !descriptor.hidden()
          && locality - presentLocality >= MIN_LOCALITY_GAIN) {
        String reason =
            String.format(
                Locale.ROOT,
                "%s: cluster by %s, which predicts the site of %.0f%% of the requests",
                table.name(),
                descriptor.name(),
                100 * locality);
        double gain =
            (locality - presentLocality) * requestsPerSecond * scorePerRequest - indexScore;
        options.add(new RewriteOption(createChange(column), gain, computePrice(table), reason));
      }
    }
    return options.stream()
        .filter(option -> option.gain() > 0)
        .max(Comparator.comparingDouble(RewriteOption::gain));
  }

  /** A foreign key to a root's primary key orders the rows equally, and makes their join local. */
  private LayoutChange createChange(int column) {
    return table.foreignKeys().stream()
        .filter(
            key -> key.columns().equals(List.of(column)) && key.referencedTableId() != table.id())
        .filter(
            key -> {
              TableDescriptor parent = environment.catalog().getTable(key.referencedTableId());
              return parent.isKeyedByPrimaryKey()
                  && parent.primaryKey().equals(key.referencedColumns());
            })
        .findFirst()
        .map(key -> new LayoutChange.Recluster(table.name(), key.name(), List.of()))
        .orElseGet(() -> new LayoutChange.Recluster(table.name(), null, List.of(column)));
  }

  private double computePrice(TableDescriptor copied) {
    TableStatistics statistics = environment.statistics().getStatistics(copied);
    RowCosts costs = new RowCosts(environment.costModel().units());
    double rowBytes = statistics.storedBytes() / Math.max(1, statistics.rowCount());
    Cost row =
        costs
            .estimateRead(1, rowBytes)
            .then(costs.estimateWrite(copied.indexes().size(), rowBytes));
    return objective.computeScore(row.times(statistics.rowCount()))
        + environment.catalog().listChildren(copied).stream().mapToDouble(this::computePrice).sum();
  }

  private Bytes encodeColumn(SampledRow row, int column) {
    @Nullable Object[] values = new Object[table.columns().size()];
    RowCodec.decodeInto(
        Objects.requireNonNull(row.value()), TableUse.toBitSet(List.of(column)), values);
    return KeyCodec.encode(new Object[] {values[column]});
  }

  private static double computeLocality(
      Collection<SampledRow> sample, Function<SampledRow, Bytes> order) {
    List<SiteId> origins =
        sample.stream()
            .map(row -> Map.entry(order.apply(row), row.origin()))
            .sorted(Map.Entry.comparingByKey())
            .map(Map.Entry::getValue)
            .toList();
    return IntStream.range(1, origins.size())
            .filter(i -> origins.get(i).equals(origins.get(i - 1)))
            .count()
        / (origins.size() - 1.0);
  }
}
