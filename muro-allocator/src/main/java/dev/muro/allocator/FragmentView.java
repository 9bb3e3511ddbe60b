package dev.muro.allocator;

import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Produces the rows of {@code muro.fragments} from this node's directory. Thread-safe. */
public final class FragmentView {
  /**
   * A contiguous range of the rows of one table part or index within one group.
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
    for (StoredRelation relation : StoredRelation.listRelations(catalog)) {
      for (Layout.Segment segment : layout.partitionSpan(relation.getSpan())) {
        rows.add(
            admin
                .estimateSizes(List.of(segment.span()))
                .handle(
                    (sizes, failure) ->
                        createRow(relation, segment, failure == null ? sizes.getFirst() : null)));
      }
    }
    return Futures.collectAll(rows);
  }

  private Row createRow(StoredRelation relation, Layout.Segment segment, @Nullable Long sizeBytes) {
    GroupRoute route = segment.route();
    return new Row(
        formatFragmentId(segment.span()),
        relation.name(),
        relation.formatPredicate(segment.span()),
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
}
