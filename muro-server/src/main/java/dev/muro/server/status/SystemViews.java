package dev.muro.server.status;

import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.common.ClusterTopology;
import dev.muro.engine.feed.FeedService;
import dev.muro.exec.operator.SystemViewSource;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.store.PlacementStore;
import dev.muro.sql.plan.SystemView;
import dev.muro.subscription.SubscriptionStatus;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The views of the schema {@code muro}. */
public final class SystemViews implements SystemViewSource {
  private final List<ViewDefinition<?>> views = new ArrayList<>();

  public SystemViews(
      ClusterAdminService admin,
      CatalogLease catalog,
      AllocatorStore moves,
      PlacementStore placements,
      StatusService status,
      Supplier<FeedService> feed,
      Supplier<List<SubscriptionStatus>> subscriptions) {
    ClusterTopology topology = admin.getTopology();
    NodeViews nodeViews = new NodeViews(topology, status);
    views.addAll(
        List.of(
            LayoutViews.defineFragments(admin),
            LayoutViews.defineMoves(admin),
            LayoutViews.defineRewrites(catalog),
            JobView.defineJobs(admin),
            NodeViews.defineNodes(admin),
            NodeViews.defineSites(admin),
            nodeViews.defineLinks(),
            nodeViews.defineLocalLinks(),
            StatementView.defineStatements(admin),
            SlotViews.defineSlots(feed),
            SlotViews.defineStreams(feed),
            SessionViews.defineLocks(admin.getSessions(), admin::indexCachedRelations),
            SessionViews.defineActivity(admin, () -> catalog.requireKnownCatalog().catalog())));
    views.addAll(SubscriptionViews.defineViews(subscriptions, catalog));
    views.addAll(LayoutViews.definePolicyViews(moves, placements, topology));
  }

  /** Returns the views' names and columns, for the binder. */
  public List<SystemView> listViews() {
    return views.stream().map(ViewDefinition::toSystemView).toList();
  }

  @Override
  public List<@Nullable Object[]> readRows(String qualifiedName, EvaluationContext context) {
    return views.stream()
        .filter(view -> view.getQualifiedName().equals(qualifiedName))
        .findFirst()
        .orElseThrow()
        .readRows(context);
  }
}
