package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.InvalidIndexes;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.SuspendedCounter;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.jobs.JobAbortMarkers;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.replica.recovery.RecoveryPlanner;
import dev.muro.replica.recovery.Survey;
import dev.muro.schema.rewrite.IndexRebuilder;
import dev.muro.schema.rewrite.RewriteSteps;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.state.OfflineGroupState;
import dev.muro.txn.state.SchemaFences;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Completes a recovery plan with the catalog of the new cluster, as a pure function. The plan
 * writes it to the system group and to every cache, so no statement can use an index that a loss
 * affects.
 */
public final class CatalogRecovery {
  /** More key spaces than the lost schema changes and loads can have filled. */
  private static final int SKIPPED_KEY_SPACE_COUNT = 1 << 16;

  private final RecoveryPlan plan;

  /** The keys of the copies that {@code plan} ignores, since they precede a restore. */
  private final List<Span> obsoleteSpans;

  private CatalogRecovery(RecoveryPlan plan, List<Span> obsoleteSpans) {
    this.plan = plan;
    this.obsoleteSpans = obsoleteSpans;
  }

  /**
   * Returns the whole plan for {@code survey}. Its details are a {@link RecoveredSchema}. They keep
   * the checks of {@code lastPlan}, since nothing records whether those have run.
   */
  public static RecoveryPlan computePlan(Survey survey, @Nullable RecoveryPlan lastPlan) {
    RecoveryPlan plan = computeOwnPlan(survey);
    if (lastPlan == null) {
      return plan;
    }
    return plan.withApplicationPart(
        plan.systemCommands(),
        RecoveredSchema.CODEC.encode(
            RecoveredSchema.decodeFrom(plan).inheritChecks(RecoveredSchema.decodeFrom(lastPlan))));
  }

  private static RecoveryPlan computeOwnPlan(Survey survey) {
    // Caches go first and win ties, since only they have the commit timestamp.
    List<CatalogReport> reports =
        survey.reports().values().stream()
            .map(report -> CatalogReport.decode(report.details()))
            .toList();
    StoredCatalog newest =
        Stream.concat(
                reports.stream().map(CatalogReport::cachedCatalog),
                reports.stream().map(CatalogReport::storedCatalog))
            .distinct()
            .map(StoredCatalog::decode)
            .max(Comparator.comparingLong(stored -> stored.catalog().version()))
            .orElseThrow();
    Function<List<Span>, Predicate<NodeId>> placementRule =
        createPlacementRule(newest.catalog(), survey.membership());
    RecoveryPlan plan = RecoveryPlanner.computePlan(survey, placementRule);
    if (plan.losses().isEmpty()) {
      return plan.withApplicationPart(
          List.of(),
          RecoveredSchema.CODEC.encode(new RecoveredSchema(newest.encode(), List.of(), List.of())));
    }
    RecoveryPlan.Group system = plan.getSystemGroup();
    CatalogReport systemReport =
        CatalogReport.decode(
            system.source() instanceof RecoveryPlan.LocalCopy
                ? Objects.requireNonNull(survey.reports().get(system.sourceNode())).details()
                : Bytes.EMPTY);
    StoredCatalog chosen =
        new CatalogRecovery(plan, List.of())
            .chooseCatalog(newest, StoredCatalog.decode(systemReport.storedCatalog()));
    ObsoleteCopies obsolete = new ObsoleteCopies(chosen.catalog());
    List<Span> obsoleteSpans = obsolete.listSpans(plan);
    return new CatalogRecovery(
            obsoleteSpans.isEmpty()
                ? plan
                : RecoveryPlanner.computePlan(obsolete.removeFrom(survey), placementRule),
            obsoleteSpans)
        .addCatalog(newest, chosen, systemReport);
  }

  private static Function<List<Span>, Predicate<NodeId>> createPlacementRule(
      Catalog catalog, Membership membership) {
    Map<List<Span>, List<SiteId>> allowedSites = new LinkedHashMap<>();
    KeySpacePlacement.mapConstraints(catalog).values().stream()
        .filter(placement -> !placement.allowedSites().isEmpty())
        .forEach(
            placement -> allowedSites.put(List.of(placement.getSpan()), placement.allowedSites()));
    return spans -> {
      List<List<SiteId>> constraints =
          allowedSites.entrySet().stream()
              .filter(table -> overlaps(table.getKey(), spans))
              .map(Map.Entry::getValue)
              .toList();
      return node ->
          constraints.stream().allMatch(sites -> sites.contains(membership.getMember(node).site()));
    };
  }

  private StoredCatalog chooseCatalog(StoredCatalog newest, StoredCatalog stored) {
    // If all rows went back to before a rewrite, the catalog that went back with them still reads
    // them.
    boolean goesBack =
        !listLostTables(newest.catalog()).isEmpty()
            && plan.getSystemGroup().source() instanceof RecoveryPlan.LocalCopy
            && findHighestFence(List.of(Span.USER)) <= stored.catalog().version()
            && listGroups(List.of(Span.USER)).stream()
                .allMatch(group -> !listLosses(group.getSpans()).isEmpty());
    return goesBack ? stored : newest;
  }

  private RecoveryPlan addCatalog(
      StoredCatalog newest, StoredCatalog chosen, CatalogReport system) {
    StoredCatalog stored = StoredCatalog.decode(system.storedCatalog());
    long timestamp =
        1
            + plan.groups().stream()
                .mapToLong(group -> group.source().summary().getProgressTimestamp())
                .reduce(newest.minimumTimestamp(), Math::max);
    RecoveredSchema report = describeLosses(chosen.catalog());
    StoredCatalog repaired =
        suspendOwnedSequences(repairCatalog(chosen), report.listAffectedNames());
    long version =
        1
            + Math.max(
                Math.max(newest.catalog().version(), repaired.catalog().version()),
                findHighestFence(List.of(Span.ALL)));
    // Each recovery skips further, since the counters that an earlier one has raised can be lost.
    int skippedCount = SKIPPED_KEY_SPACE_COUNT * plan.membership().predecessorIds().size();
    int nextKeySpaceId = newest.catalog().nextKeySpaceId();
    Bytes encoded =
        repaired
            .withCatalog(
                repaired
                    .catalog()
                    .withVersion(version)
                    // A running restore keeps its marker, and clears all key spaces.
                    .raiseNextKeySpaceId(
                        nextKeySpaceId == Catalog.RESTORING_KEY_SPACE
                            ? nextKeySpaceId
                            : nextKeySpaceId + skippedCount))
            .raiseMinimumTimestamp(timestamp)
            .encode();

    List<Bytes> commands = new ArrayList<>();
    for (CatalogReport.Prepare prepare : system.prepares()) {
      // Resolved later, it would overwrite the new catalog. A node has its version only if it is
      // committed.
      boolean isCommitted =
          prepare.version() != null
              && prepare.version() > stored.catalog().version()
              && prepare.version() <= chosen.catalog().version();
      commands.add(
          OfflineGroupState.encodeResolve(
              prepare.id(), isCommitted ? timestamp - 1 : Request.Resolve.ABORTED));
    }
    TreeMap<Bytes, Bytes> writes =
        new TreeMap<>(
            Map.of(
                SystemKeys.CATALOG, encoded,
                SystemKeys.CATALOG_VERSION, new BytesWriter().writeLong(version).toBytes(),
                SystemKeys.RESERVED_KEY_SPACES,
                    new BytesWriter()
                        .writeInt(findNextReservedKeySpace(chosen.catalog(), system) + skippedCount)
                        .toBytes()));
    writes.putAll(JobAbortMarkers.createWrites(listAbortedJobKinds(newest, stored)));
    commands.add(OfflineGroupState.encodeCommit(writes, timestamp));
    return plan.withApplicationPart(
        commands,
        RecoveredSchema.CODEC.encode(
            new RecoveredSchema(
                encoded,
                report.losses(),
                report.sharers(),
                List.of(),
                List.of(),
                hasRestoreAfter(stored.catalog(), chosen.catalog()))));
  }

  /** Returns whether a restore has installed tables of {@code later} since {@code earlier}. */
  private static boolean hasRestoreAfter(Catalog earlier, Catalog later) {
    List<SchemaObject.ClearedVersion> cleared =
        later.listObjects(SchemaObject.ClearedVersion.class);
    return !later.tables().isEmpty()
        && !cleared.isEmpty()
        && (earlier.nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE
            || !earlier.listObjects(SchemaObject.ClearedVersion.class).equals(cleared));
  }

  /** A restore brings reserved key spaces that an older copy of the system group does not count. */
  private static int findNextReservedKeySpace(Catalog catalog, CatalogReport system) {
    return catalog.tables().values().stream()
        .flatMap(table -> table.listKeySpaces().stream())
        .mapToInt(id -> id + 1)
        .reduce(system.nextReservedKeySpaceId(), Math::max);
  }

  /**
   * A batch could apply chunks again, or after its cancellation. A restore's end or cancellation
   * changes the catalog, so its record is trusted if it is as new as that.
   */
  private List<String> listAbortedJobKinds(StoredCatalog newest, StoredCatalog stored) {
    return !listLosses(List.of(Span.SYSTEM)).isEmpty()
            && newest.catalog().version() > stored.catalog().version()
        ? List.of("batch", "restore")
        : List.of("batch");
  }

  private static StoredCatalog suspendOwnedSequences(
      StoredCatalog stored, Set<String> affectedNames) {
    Catalog catalog = stored.catalog();
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      if (sequence.owner() != null && affectedNames.contains(sequence.name())) {
        catalog = new SuspendedCounter(sequence.counterId()).addTo(catalog);
      }
    }
    return stored.withCatalog(catalog);
  }

  /**
   * Marks the lost tables, and invalidates the indexes of all affected ones. It cancels every
   * rewrite that has not switched, since the rows that a backfill has checked or copied may be
   * gone.
   */
  private StoredCatalog repairCatalog(StoredCatalog chosen) {
    StoredCatalog result = IndexRebuilder.forgetRebuilds(chosen);
    for (RewriteJob job : chosen.rewrites()) {
      result = RewriteSteps.cancelJob(result, job, RewriteJob.RECOVERY);
    }
    // A group that starts without a copy lacks the restore's fence too.
    Catalog catalog = SchemaObject.ClearedVersion.replaceIn(result.catalog(), List.of());
    List<TableDescriptor> lostTables = listLostTables(catalog);
    for (TableDescriptor table : lostTables) {
      catalog = new RowRewrite(table.id(), 0, true).addTo(catalog);
    }
    return result.withCatalog(
        InvalidIndexes.invalidateIndexes(
            catalog,
            catalog.tables().values().stream()
                .filter(
                    table ->
                        !listLosses(table.listSpans()).isEmpty()
                            || hasUndecidedCommits(table)
                            || lostTables.contains(table))
                .toList()));
  }

  /**
   * Returns the tables with a copy from before their last rewrite, or from after schema changes
   * that {@code catalog} lacks. The fence of the next version alone proves none, since it precedes
   * the commit.
   */
  private List<TableDescriptor> listLostTables(Catalog catalog) {
    return catalog.tables().values().stream()
        .filter(
            table -> {
              long rewriteTimestamp =
                  RowRewrite.findFor(catalog, table).map(RowRewrite::timestamp).orElse(0L);
              return listLosses(listRowSpans(table)).stream()
                      .anyMatch(
                          loss ->
                              (loss.closedTimestamp() > 0 || overlaps(obsoleteSpans, loss.spans()))
                                  && loss.closedTimestamp() < rewriteTimestamp)
                  || findHighestFence(listRowSpans(table)) > catalog.version() + 1;
            })
        .toList();
  }

  /** Returns the schema's report without its catalog. */
  private RecoveredSchema describeLosses(Catalog catalog) {
    Map<String, List<Span>> spansByName = new TreeMap<>();
    catalog.tables().values().forEach(table -> spansByName.put(table.name(), listRowSpans(table)));
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      // A sequence that is unused since an upgrade has its counter in every copy of the system
      // group.
      boolean hasSystemCopy = plan.getSystemGroup().source() instanceof RecoveryPlan.LocalCopy;
      spansByName.put(
          sequence.name(),
          List.of(hasSystemCopy ? Span.ofKey(sequence.getCounterKey()) : Span.SYSTEM));
    }
    // The restart ends all sessions, and their temporary relations.
    spansByName.keySet().removeIf(name -> Schemas.isTemporary(catalog, name));
    List<RecoveredSchema.RelationLoss> relationLosses = new ArrayList<>();
    List<RecoveredSchema.Sharer> tableSharers = new ArrayList<>();
    spansByName.forEach(
        (name, spans) -> {
          List<RecoveryPlan.Loss> losses = listLosses(spans);
          losses.stream()
              .mapToLong(RecoveryPlan.Loss::closedTimestamp)
              .min()
              .ifPresent(
                  closed ->
                      relationLosses.add(
                          new RecoveredSchema.RelationLoss(
                              name, closed, losses.size(), listGroups(spans).size())));
          List<RecoveryPlan.Sharer> sharers =
              plan.losses().stream()
                  .flatMap(loss -> loss.sharers().stream())
                  .filter(sharer -> overlaps(sharer.spans(), spans))
                  .toList();
          if (!sharers.isEmpty()) {
            tableSharers.add(
                new RecoveredSchema.Sharer(
                    name, sharers.stream().mapToInt(RecoveryPlan.Sharer::undecidedCount).sum()));
          }
        });
    return new RecoveredSchema(Bytes.EMPTY, relationLosses, tableSharers);
  }

  private boolean hasUndecidedCommits(TableDescriptor table) {
    return plan.losses().stream()
        .flatMap(loss -> loss.sharers().stream())
        .anyMatch(
            sharer -> sharer.undecidedCount() > 0 && overlaps(sharer.spans(), table.listSpans()));
  }

  private long findHighestFence(List<Span> spans) {
    return listGroups(spans).stream()
        .flatMap(
            group -> OfflineGroupState.decodeFences(group.source().summary()).fences().stream())
        .filter(fence -> overlaps(fence.spans(), spans))
        .mapToLong(SchemaFences.Fence::schemaVersion)
        .max()
        .orElse(0);
  }

  private List<RecoveryPlan.Group> listGroups(List<Span> spans) {
    return plan.groups().stream().filter(group -> overlaps(group.getSpans(), spans)).toList();
  }

  private List<RecoveryPlan.Loss> listLosses(List<Span> spans) {
    return plan.losses().stream().filter(loss -> overlaps(loss.spans(), spans)).toList();
  }

  private static List<Span> listRowSpans(TableDescriptor table) {
    return Stream.concat(Stream.of(table.id()), table.layout().listKeySpaces().stream())
        .map(StorageKeys::createSpan)
        .toList();
  }

  private static boolean overlaps(List<Span> left, List<Span> right) {
    return !SpanSets.intersect(left, right).isEmpty();
  }
}
