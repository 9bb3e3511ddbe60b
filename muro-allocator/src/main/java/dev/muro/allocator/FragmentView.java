package dev.muro.allocator;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Produces the rows of {@code muro.fragments} from this node's directory. Thread-safe. */
public final class FragmentView {
  /**
   * A contiguous range of one table's or index's rows within one group.
   *
   * @param fragmentId the fragment's first storage key in hexadecimal
   * @param tableName the name of the table, or of the index
   * @param sizeBytes the estimated size of one copy, or null if its group is unreachable
   */
  public record Row(
      String fragmentId,
      String tableName,
      String rowPredicate,
      List<String> columnNames,
      List<String> replicaSites,
      String leaderSite,
      @Nullable Long sizeBytes,
      GroupId groupId,
      List<String> readLeaseSites) {}

  private record Relation(String name, List<String> keyColumnNames, List<String> columnNames) {}

  private final ClusterTopology topology;
  private final GroupDirectory directory;
  private final GroupAdmin admin;

  public FragmentView(ClusterTopology topology, GroupDirectory directory, GroupAdmin admin) {
    this.topology = topology;
    this.directory = directory;
    this.admin = admin;
  }

  /** Returns the fragments of every table and index of {@code catalog}, each in key order. */
  public CompletableFuture<List<Row>> listFragments(Catalog catalog) {
    Layout layout = directory.getLayout();
    List<CompletableFuture<Row>> rows = new ArrayList<>();
    for (TableDescriptor table : catalog.tables().values()) {
      for (IndexDescriptor index : table.indexes()) {
        Relation relation = describeRelation(catalog, table, index);
        for (Layout.Segment segment : layout.partitionSpan(index.getSpan())) {
          rows.add(
              admin
                  .estimateSizes(List.of(segment.span()))
                  .handle(
                      (sizes, failure) ->
                          createRow(relation, segment, failure == null ? sizes.getFirst() : null)));
        }
      }
    }
    return Futures.collectAll(rows);
  }

  private static Relation describeRelation(
      Catalog catalog, TableDescriptor table, IndexDescriptor index) {
    List<String> keyColumnNames =
        KeyColumn.listKeyColumns(catalog, table, index).stream().map(KeyColumn::name).toList();
    if (index.kind() == IndexDescriptor.Kind.CLUSTERED) {
      List<String> columnNames =
          table.columns().stream().filter(c -> !c.hidden()).map(ColumnDescriptor::name).toList();
      return new Relation(table.name(), keyColumnNames, columnNames);
    }
    List<String> columnNames =
        index.columns().stream().map(column -> table.columns().get(column).name()).toList();
    return new Relation(index.name(), keyColumnNames, columnNames);
  }

  private Row createRow(Relation relation, Layout.Segment segment, @Nullable Long sizeBytes) {
    GroupRoute route = segment.route();
    return new Row(
        formatFragmentId(segment.span()),
        relation.name(),
        formatPredicate(relation.keyColumnNames(), segment.span()),
        relation.columnNames(),
        route.descriptor().voters().stream().map(this::getSiteName).sorted().toList(),
        getSiteName(route.leader()),
        sizeBytes,
        route.getGroupId(),
        route.descriptor().readLeaseHolders().stream().map(this::getSiteName).sorted().toList());
  }

  /** Returns the identifier of the fragment with the keys {@code span}. */
  public static String formatFragmentId(Span span) {
    return HexFormat.of().formatHex(span.start().toByteArray());
  }

  private String getSiteName(NodeId node) {
    return topology.getNode(node).siteName();
  }

  /** Returns an SQL condition for {@code span}, which lies within one key space. */
  static String formatPredicate(List<String> keyColumnNames, Span span) {
    List<String> bounds = new ArrayList<>();
    addBound(bounds, keyColumnNames, ">=", span.start());
    addBound(bounds, keyColumnNames, "<", span.end());
    return bounds.isEmpty() ? "true" : String.join(" AND ", bounds);
  }

  private static void addBound(
      List<String> bounds, List<String> keyColumnNames, String operator, Bytes key) {
    List<@Nullable Object> values = KeyCodec.decode(StorageKeys.getSuffix(key));
    int columnCount = Math.min(values.size(), keyColumnNames.size());
    if (columnCount == 0) {
      return;
    }
    // An ancestor's row sorts before a cut among its descendants.
    String ancestorOperator = operator.equals("<") ? "<=" : ">";
    String columns = String.join(", ", keyColumnNames.subList(0, columnCount));
    String literals =
        values.stream()
            .limit(columnCount)
            .map(FragmentView::formatLiteral)
            .collect(Collectors.joining(", "));
    bounds.add(
        (columnCount == 1 ? "%s %s %s" : "(%s) %s (%s)")
            .formatted(
                columns, columnCount < values.size() ? ancestorOperator : operator, literals));
  }

  private static String formatLiteral(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case Number _, Boolean _ -> value.toString();
      default -> "'" + value.toString().replace("'", "''") + "'";
    };
  }
}
