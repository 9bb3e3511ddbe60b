package dev.muro.allocator;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /** Several round trips to the farthest site, and shorter than any failover. */
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(1);

  private final ClusterTopology topology;
  private final GroupDirectory directory;
  private final GroupAdmin admin;
  private final EventLoop loop;

  public FragmentView(
      EventLoop loop, ClusterTopology topology, GroupDirectory directory, GroupAdmin admin) {
    this.loop = loop;
    this.topology = topology;
    this.directory = directory;
    this.admin = admin;
  }

  /** The keys of {@code relation} that lie in {@code segment}. */
  public record Part(StoredRelation relation, Layout.Segment segment) {}

  /** Returns the fragments of {@code relations} in {@code layout}, each in key order. */
  public static List<Part> listParts(List<StoredRelation> relations, Layout layout) {
    return relations.stream()
        .flatMap(
            relation ->
                layout.partitionSpan(relation.getSpan()).stream()
                    .map(segment -> new Part(relation, segment)))
        .toList();
  }

  /** Returns the fragments of {@code relations}, each in key order. */
  public CompletableFuture<List<Row>> listFragments(List<StoredRelation> relations) {
    return describeParts(listParts(relations, directory.getLayout()));
  }

  /** Returns the fragments of every table and index of {@code catalog}, each in key order. */
  public CompletableFuture<List<Row>> listFragments(Catalog catalog) {
    return listFragments(StoredRelation.listRelations(catalog));
  }

  /** Returns a row for each of {@code parts}. It asks their groups for the sizes. */
  public CompletableFuture<List<Row>> describeParts(List<Part> parts) {
    record Fragment(StoredRelation relation, Layout.Segment segment, int indexInGroup) {}
    List<Fragment> fragments = new ArrayList<>();
    Map<GroupId, List<Span>> spansByGroup = new LinkedHashMap<>();
    for (Part part : parts) {
      List<Span> spans =
          spansByGroup.computeIfAbsent(part.segment().route().getGroupId(), _ -> new ArrayList<>());
      fragments.add(new Fragment(part.relation(), part.segment(), spans.size()));
      spans.add(part.segment().span());
    }
    List<CompletableFuture<List<Long>>> calls =
        spansByGroup.values().stream().map(admin::estimateSizes).toList();
    loop.schedule(SIZE_TIMEOUT.toNanos(), () -> calls.forEach(call -> call.cancel(false)));
    Map<GroupId, Integer> callIndexes = new HashMap<>();
    spansByGroup.keySet().forEach(id -> callIndexes.put(id, callIndexes.size()));
    // A large cluster has a hundred thousand rows, whose formatting would stall the node loop.
    return Futures.collectAll(
            calls.stream().map(call -> call.exceptionally(_ -> List.of())).toList())
        .thenCompose(
            sizesByCall ->
                loop.offload(
                    WorkClass.READ,
                    () -> {
                      List<Row> rows = new ArrayList<>();
                      for (Fragment fragment : fragments) {
                        GroupId id = fragment.segment().route().getGroupId();
                        List<Long> sizes = sizesByCall.get(requireNonNull(callIndexes.get(id)));
                        rows.add(
                            createRow(
                                fragment.relation(),
                                fragment.segment(),
                                sizes.isEmpty() ? null : sizes.get(fragment.indexInGroup())));
                      }
                      return rows;
                    }));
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
