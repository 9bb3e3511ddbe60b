package dev.muro.schema.rewrite;

import dev.muro.allocator.ConstraintPublisher;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.schema.store.CatalogStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the new, empty key spaces of constrained tables into a group at allowed sites, before any
 * row is written to them.
 */
public final class AllowedSitePlacer {
  private final RewriteContext context;
  private final Catalog catalog;

  AllowedSitePlacer(RewriteContext context, Catalog catalog) {
    this.context = context;
    this.catalog = catalog;
  }

  /**
   * Moves the key spaces of a transaction's {@code tables} that are not in {@code oldSpans}. Fails
   * like {@link #placeKeySpaces}.
   *
   * @param publisher makes the allocator keep them there; null without the catalog's lock
   */
  public void placeUncommitted(
      List<TableDescriptor> tables,
      Catalog committed,
      Set<Span> oldSpans,
      @Nullable ConstraintPublisher publisher) {
    List<KeySpacePlacement> placements = new ArrayList<>();
    for (TableDescriptor table : tables) {
      placements.addAll(
          placeKeySpaces(table, span -> !oldSpans.contains(span), isNewRoot(table, committed)));
    }
    if (publisher != null && !placements.isEmpty()) {
      try {
        Futures.await(publisher.addConstraints(placements));
      } catch (MuroException e) {
        throw CatalogStore.toNotApplied(e, "the allocator to record allowed sites");
      }
    }
  }

  /** Returns the tables that have allowed sites and one of {@code spans}. */
  public List<TableDescriptor> listConstrainedTables(Set<Span> spans) {
    return catalog.tables().values().stream()
        .filter(table -> !spans.isEmpty() && table.listSpans().stream().anyMatch(spans::contains))
        .filter(
            table ->
                TablePlacement.findEffective(catalog, table)
                    .filter(placement -> !placement.allowedSites().isEmpty())
                    .isPresent())
        .toList();
  }

  /** Repeats the moves of {@link #placeUncommitted} for the {@code newSpans} that have left. */
  public void placeAgain(List<TableDescriptor> tables, Catalog committed, Set<Span> newSpans) {
    for (TableDescriptor table : tables) {
      List<SiteId> allowedSites =
          TablePlacement.findEffective(catalog, table).orElseThrow().allowedSites();
      Layout layout = context.directory().getLayout();
      if (table.listSpans().stream()
          .filter(newSpans::contains)
          .anyMatch(span -> !isAllowed(layout.locateKey(span.start()), allowedSites))) {
        var _ = placeKeySpaces(table, newSpans::contains, isNewRoot(table, committed));
      }
    }
  }

  private static boolean isNewRoot(TableDescriptor table, Catalog committed) {
    return table.parentKey() == null && !committed.tables().containsKey(table.id());
  }

  /**
   * Moves the key spaces for which {@code isNew} holds. Blocks. Fails with 57P03 without a
   * reachable majority there, with 55000 if too few of those sites remain, and with 55006 if the
   * moves keep failing.
   *
   * @param createsGroup whether to create a group if none lies at the allowed sites
   * @return the allowed sites of those key spaces, if the table has any
   */
  List<KeySpacePlacement> placeKeySpaces(
      TableDescriptor table, Predicate<Span> isNew, boolean createsGroup) {
    TablePlacement placement = TablePlacement.findEffective(catalog, table).orElse(null);
    if (placement == null || placement.allowedSites().isEmpty()) {
      return List.of();
    }
    List<SiteId> allowedSites = placement.allowedSites();
    Layout layout = context.directory().getLayout();
    List<Span> spans =
        Stream.concat(
                table.listSpans().stream().filter(isNew),
                KeySpacePlacement.listCounterSpans(catalog, table).stream()
                    .filter(span -> !isAllowed(layout.locateKey(span.start()), allowedSites)))
            .toList();
    if (!spans.isEmpty()
        && !placeSpans(table, SpanSets.normalize(spans), allowedSites, createsGroup)) {
      checkSiteCount(table, allowedSites);
      if (createsGroup && findTarget(layout, table, spans, allowedSites).isEmpty()) {
        throw createUnavailableError(table);
      }
      throw new MuroException(
          SqlState.OBJECT_IN_USE,
          "cannot move the new key spaces of table \"%s\" to its allowed sites"
              .formatted(table.name()));
    }
    return table.listSpans().stream()
        .filter(isNew)
        .map(
            span ->
                new KeySpacePlacement(
                    StorageKeys.getKeySpaceId(span.start()),
                    placement.minCopyCount(),
                    allowedSites))
        .toList();
  }

  /** A recovery can remove allowed sites, and no group may move to fewer than three nodes. */
  private void checkSiteCount(TableDescriptor table, List<SiteId> allowedSites) {
    long siteCount =
        allowedSites.stream().filter(context.store().getTopology().getSites()::contains).count();
    if (siteCount < TablePlacement.MIN_COPY_COUNT) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "new copies of table \"%s\" need %d allowed sites, and the cluster has %d of them; name others with muro.set_constraint"
              .formatted(table.name(), TablePlacement.MIN_COPY_COUNT, siteCount));
    }
  }

  /**
   * Moves the empty {@code span}, which will hold rows of {@code table}, to {@code allowedSites}.
   * Blocks. Fails with 57P03 if that is not possible now.
   */
  public void placeCopiedRows(TableDescriptor table, Span span, List<SiteId> allowedSites) {
    if (!placeSpans(table, List.of(span), allowedSites, true)) {
      throw createUnavailableError(table);
    }
  }

  private boolean placeSpans(
      TableDescriptor table, List<Span> spans, List<SiteId> allowedSites, boolean createsGroup) {
    for (int attempt = 1; !tryPlaceSpans(table, spans, allowedSites, createsGroup); attempt++) {
      if (attempt == KeySpacePlacer.MAX_ATTEMPTS) {
        return false;
      }
      context.sleepFor(KeySpacePlacer.RETRY_INTERVAL);
    }
    return true;
  }

  private boolean tryCreateGroups(Layout layout, List<Span> spans, List<SiteId> allowedSites) {
    ClusterTopology topology = context.store().getTopology();
    List<NodeId> reachableNodes = context.listReachableNodes();
    List<NodeId> voters =
        allowedSites.stream()
            .flatMap(
                site ->
                    topology.getNodesOf(site).stream()
                        .filter(node -> topology.isActive(node) && reachableNodes.contains(node))
                        .limit(1))
            .limit(TablePlacement.MIN_COPY_COUNT)
            .toList();
    if (voters.size() < TablePlacement.MIN_COPY_COUNT) {
      return false;
    }
    GroupAdmin admin = context.admin();
    try {
      for (GroupRoute owner : layout.getRoutes()) {
        List<Span> owned = SpanSets.intersect(owner.descriptor().spans(), spans);
        if (!owned.isEmpty()) {
          GroupDescriptor created =
              Futures.await(admin.split(owner.getGroupId(), GroupAdmin.ANY_GENERATION, owned))
                  .newGroup();
          Futures.await(admin.changeReplicas(created.groupId(), created.generation(), voters));
        }
      }
      return true;
    } catch (GroupAdminException _) {
      // The next attempt reads the layout again.
      return false;
    }
  }

  private boolean tryPlaceSpans(
      TableDescriptor table, List<Span> spans, List<SiteId> allowedSites, boolean createsGroup) {
    Layout layout = context.directory().getLayout();
    Optional<GroupRoute> target = findTarget(layout, table, spans, allowedSites);
    if (target.isEmpty()) {
      // Otherwise the allocator has yet to enforce the constraint, for these keys too.
      return !createsGroup || tryCreateGroups(layout, spans, allowedSites);
    }
    for (GroupRoute owner : layout.getRoutes()) {
      List<Span> owned = SpanSets.intersect(owner.descriptor().spans(), spans);
      if (owned.isEmpty() || (isAllowed(owner, allowedSites) && !needsMerge(owner, spans))) {
        continue;
      }

      if (!Futures.await(
          KeySpacePlacer.moveSpans(
              context.admin(),
              owner,
              owned,
              target.get(),
              listAbsentVoters(target.get(), table)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * An unreachable voter may never have had a replica of a new group, and would not count in it.
   */
  private boolean needsMerge(GroupRoute group, List<Span> newSpans) {
    return SpanSets.subtract(group.descriptor().spans(), newSpans).isEmpty()
        && !context.listReachableNodes().containsAll(group.descriptor().voters());
  }

  private List<NodeId> listAbsentVoters(GroupRoute target, TableDescriptor table) {
    List<NodeId> reachableNodes = context.listReachableNodes();
    List<NodeId> voters = target.descriptor().voters();
    List<NodeId> absentVoters =
        voters.stream().filter(voter -> !reachableNodes.contains(voter)).toList();
    if (2 * absentVoters.size() >= voters.size()) {
      throw createUnavailableError(table);
    }
    return absentVoters;
  }

  private static MuroException createUnavailableError(TableDescriptor table) {
    return new MuroException(
        SqlState.CANNOT_CONNECT_NOW,
        "cannot reach a majority for new copies of table \"%s\" at its allowed sites"
            .formatted(table.name()));
  }

  /** Prefers a group whose voters are all reachable, then one of the table, then of an ancestor. */
  private Optional<GroupRoute> findTarget(
      Layout layout, TableDescriptor table, List<Span> newSpans, List<SiteId> allowedSites) {
    Stream<GroupRoute> familyGroups =
        Stream.iterate(table, Objects::nonNull, catalog::findParent)
            .flatMap(member -> member.listSpans().stream())
            .map(span -> layout.locateKey(span.start()));
    List<NodeId> reachableNodes = context.listReachableNodes();
    return Stream.concat(familyGroups, layout.getRoutes().stream())
        .filter(group -> !group.getGroupId().equals(GroupDescriptor.SYSTEM_GROUP))
        .filter(group -> isAllowed(group, allowedSites) && !needsMerge(group, newSpans))
        .sorted(
            Comparator.comparing(group -> !reachableNodes.containsAll(group.descriptor().voters())))
        .findFirst();
  }

  private boolean isAllowed(GroupRoute group, List<SiteId> allowedSites) {
    return group.descriptor().voters().stream()
        .map(context.store().getTopology()::getSiteOf)
        .allMatch(allowedSites::contains);
  }
}
