package dev.muro.allocator.search;

import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.Family;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the search needs from the catalog: the {@link Family} and the constraint of each key space.
 */
public final class Families {
  private final Map<Integer, Family> familiesByKeySpace = new HashMap<>();
  private final NavigableMap<Bytes, Integer> keySpacesByStart = new TreeMap<>();

  /** Also has the constrained key spaces that belong to no family. */
  private final NavigableMap<Bytes, Integer> allKeySpacesByStart = new TreeMap<>();

  private final Map<Integer, PlacementConstraint> constraints;
  private final List<Span> rewrittenSpans;
  private final Set<Integer> secondaryColumnGroupIds;
  private final Set<Integer> openKeySpaceIds = new HashSet<>();
  private final Map<Integer, Double> maxCommitSecondsByKeySpace = new HashMap<>();

  /** The table of each key space that is part of a unit; see {@link #getUnitId}. */
  private final Map<Integer, Integer> unitIdsByKeySpace = new HashMap<>();

  /** The first key space that only an open transaction can have allocated. */
  private final int nextKeySpaceId;

  /**
   * They only forbid sites. To enforce them by a split would release the locks of their
   * transaction, which can then fail.
   */
  private final List<KeySpacePlacement> uncommittedPlacements;

  /**
   * Creates the index of {@code families}.
   *
   * @param constraints by key space
   * @param rewrittenSpans the normalized keys that an online rewrite arranges, or is about to
   * @param secondaryColumnGroupIds the key spaces of all column groups but the first of each table
   */
  public Families(
      List<Family> families,
      Map<Integer, PlacementConstraint> constraints,
      List<Span> rewrittenSpans,
      Set<Integer> secondaryColumnGroupIds) {
    this(
        families,
        constraints,
        rewrittenSpans,
        secondaryColumnGroupIds,
        Catalog.RESTORING_KEY_SPACE,
        List.of());
  }

  /** Creates the index of {@code families} without constraints, rewrites and column groups. */
  public Families(List<Family> families) {
    this(families, Map.of(), List.of(), Set.of());
  }

  private Families(
      List<Family> families,
      Map<Integer, PlacementConstraint> constraints,
      List<Span> rewrittenSpans,
      Set<Integer> secondaryColumnGroupIds,
      int nextKeySpaceId,
      List<KeySpacePlacement> uncommittedPlacements) {
    this.uncommittedPlacements = uncommittedPlacements;
    this.nextKeySpaceId = nextKeySpaceId;
    this.constraints = constraints;
    this.rewrittenSpans = rewrittenSpans;
    this.secondaryColumnGroupIds = secondaryColumnGroupIds;
    for (Family family : families) {
      for (int id : family.keySpaceIds()) {
        familiesByKeySpace.put(id, family);
        keySpacesByStart.put(StorageKeys.createKey(id, Bytes.EMPTY), id);
      }
    }
    allKeySpacesByStart.putAll(keySpacesByStart);
    constraints
        .keySet()
        .forEach(id -> allKeySpacesByStart.put(StorageKeys.createKey(id, Bytes.EMPTY), id));
  }

  /**
   * Returns the families of {@code catalog}. {@code constraintsByTable} are those that it does not
   * have yet.
   */
  public static Families of(Catalog catalog, Map<String, PlacementConstraint> constraintsByTable) {
    return of(catalog, constraintsByTable, List.of(), List.of());
  }

  /** The same, where a rewrite of {@code expectedRewriteSpans} is about to start. */
  public static Families of(
      Catalog catalog,
      Map<String, PlacementConstraint> constraintsByTable,
      List<Span> expectedRewriteSpans,
      List<KeySpacePlacement> uncommittedPlacements) {
    Map<Integer, PlacementConstraint> constraints = new HashMap<>();
    KeySpacePlacement.mapConstraints(PlacementConstraint.addAll(catalog, constraintsByTable))
        .forEach(
            (id, placement) ->
                constraints.put(
                    id,
                    new PlacementConstraint(placement.minCopyCount(), placement.allowedSites())));
    List<Span> rewrittenSpans = new ArrayList<>(expectedRewriteSpans);
    Set<Integer> secondaryColumnGroupIds = new HashSet<>();
    for (TableDescriptor table : catalog.tables().values()) {
      if (table.isBeingRewritten()) {
        rewrittenSpans.addAll(table.listSpans());
      }
      for (TableLayout.Slice slice : table.layout().slices()) {
        slice.keySpaceIds().stream().skip(1).forEach(secondaryColumnGroupIds::add);
      }
    }
    Families families =
        new Families(
            catalog.listFamilies(),
            constraints,
            SpanSets.normalize(rewrittenSpans),
            secondaryColumnGroupIds,
            catalog.nextKeySpaceId(),
            uncommittedPlacements);
    catalog.tables().values().forEach(families::addUnit);
    return families;
  }

  private void addUnit(TableDescriptor table) {
    if (!table.layout().hasWholeSlices() || table.suffixDepth() == 1) {
      return;
    }
    Family family = getFamily(table.id());
    table.layout().slices().stream()
        .flatMap(slice -> slice.listKeySpaces().stream())
        .filter(
            id ->
                !isSecondaryColumnGroup(id) && containsKeySpace(id) && getFamily(id).equals(family))
        .forEach(id -> unitIdsByKeySpace.put(id, table.id()));
  }

  /**
   * Returns the key space that stands for all those that must stay in one group with {@code
   * keySpaceId}. A parent's tail spans the first column group and the local indexes of all slices.
   */
  int getUnitId(int keySpaceId) {
    return unitIdsByKeySpace.getOrDefault(keySpaceId, keySpaceId);
  }

  /**
   * Like {@link #cutByKeySpace(List)}, with the spans of each unit under its {@link #getUnitId}.
   */
  Map<Integer, List<Span>> cutByUnit(List<Span> spans) {
    Map<Integer, List<Span>> result = new TreeMap<>();
    cutByKeySpace(spans)
        .forEach(
            (id, parts) ->
                result.computeIfAbsent(getUnitId(id), _ -> new ArrayList<>()).addAll(parts));
    return result;
  }

  /** Sums {@code bytesByKeySpace} by {@link #getUnitId}. */
  Map<Integer, Long> sumByUnit(Map<Integer, Long> bytesByKeySpace) {
    Map<Integer, Long> result = new TreeMap<>();
    bytesByKeySpace.forEach((id, bytes) -> result.merge(getUnitId(id), bytes, Long::sum));
    return result;
  }

  /**
   * Returns whether an open transaction has split off the normalized {@code spans} for a new table.
   * It does that for a constraint that the catalog may not have yet.
   */
  boolean holdsOnlyUncommittedTables(List<Span> spans) {
    Bytes start = StorageKeys.createKey(nextKeySpaceId, Bytes.EMPTY);
    Bytes end = StorageKeys.createKey(Catalog.RESTORING_KEY_SPACE, Bytes.EMPTY);
    return !spans.isEmpty()
        && spans.getLast().start().compareTo(start) >= 0
        && spans.stream()
            .anyMatch(span -> span.start().compareTo(start) >= 0 && span.end().compareTo(end) < 0)
        && !coversTable(spans);
  }

  /** Returns whether the normalized {@code spans} have a key of some table. */
  boolean coversTable(List<Span> spans) {
    return spans.stream().anyMatch(span -> !cutByKeySpace(List.of(span)).isEmpty());
  }

  /** Returns whether a rewrite arranges any of the normalized {@code spans}, or is about to. */
  boolean isRewriting(List<Span> spans) {
    return !rewrittenSpans.isEmpty() && !SpanSets.intersect(rewrittenSpans, spans).isEmpty();
  }

  void limitCommits(List<Integer> keySpaceIds, double maxSeconds) {
    keySpaceIds.forEach(id -> maxCommitSecondsByKeySpace.merge(id, maxSeconds, Math::min));
  }

  /** Returns the lowest limit on commits to the normalized {@code spans}; infinite without one. */
  double getMaxCommitSeconds(List<Span> spans) {
    return maxCommitSecondsByKeySpace.isEmpty()
        ? Double.POSITIVE_INFINITY
        : cutByKeySpace(spans).keySet().stream()
            .mapToDouble(
                id -> maxCommitSecondsByKeySpace.getOrDefault(id, Double.POSITIVE_INFINITY))
            .min()
            .orElse(Double.POSITIVE_INFINITY);
  }

  /**
   * Adds the commit limits by table name, and the slices that are open at {@code now}. Call it
   * before the search gets this index.
   */
  public void applyTables(Catalog catalog, Map<String, Double> maxCommitSeconds, Instant now) {
    maxCommitSeconds.forEach(
        (name, seconds) ->
            catalog
                .findTable(name)
                .ifPresent(table -> limitCommits(table.listKeySpaces(), seconds)));
    for (TableDescriptor table : catalog.tables().values()) {
      Set<Integer> pastIds = Set.copyOf(table.layout().listSealedKeySpaces(now));
      if (!pastIds.isEmpty()) {
        addOpenKeySpaces(
            table.layout().listKeySpaces().stream().filter(id -> !pastIds.contains(id)).toList());
      }
    }
  }

  void addOpenKeySpaces(List<Integer> keySpaceIds) {
    openKeySpaceIds.addAll(keySpaceIds);
  }

  /** Returns whether {@code keySpaceId} has separated columns, and is not of an open slice. */
  boolean isArchivedColumnGroup(int keySpaceId) {
    return isSecondaryColumnGroup(keySpaceId) && !openKeySpaceIds.contains(keySpaceId);
  }

  boolean isSecondaryColumnGroup(int keySpaceId) {
    return secondaryColumnGroupIds.contains(keySpaceId);
  }

  /**
   * Returns the keys whose groups a rewrite for {@code change} arranges at its start: those of its
   * table and the unallocated key spaces. A new path can lead to the groups of any table.
   */
  public static List<Span> listRewriteSpans(Catalog catalog, LayoutChange change) {
    if (!(change instanceof LayoutChange.Fragment)) {
      return List.of(Span.USER);
    }
    List<Span> spans = new ArrayList<>();
    spans.add(
        new Span(
            StorageKeys.createKey(catalog.nextKeySpaceId(), Bytes.EMPTY),
            StorageKeys.createKey(Catalog.RESTORING_KEY_SPACE, Bytes.EMPTY)));
    catalog.findTable(change.tableName()).ifPresent(table -> spans.addAll(table.listSpans()));
    return SpanSets.normalize(spans);
  }

  /** Returns the first key space of the family of {@code keySpaceId}, or itself without one. */
  int getRootId(int keySpaceId) {
    Family family = familiesByKeySpace.get(keySpaceId);
    return family == null ? keySpaceId : family.keySpaceIds().getFirst();
  }

  boolean containsKeySpace(int keySpaceId) {
    return familiesByKeySpace.containsKey(keySpaceId);
  }

  Family getFamily(int keySpaceId) {
    return Objects.requireNonNull(familiesByKeySpace.get(keySpaceId));
  }

  boolean hasSameKeySpaces(Families other) {
    return familiesByKeySpace.equals(other.familiesByKeySpace);
  }

  boolean hasConstraints() {
    return !constraints.isEmpty();
  }

  PlacementConstraint getConstraint(int keySpaceId) {
    return constraints.getOrDefault(keySpaceId, PlacementConstraint.NONE);
  }

  /** Cuts the normalized {@code spans} by constraint. Omits unconstrained keys of no table. */
  Map<PlacementConstraint, List<Span>> cutByConstraint(List<Span> spans) {
    Map<PlacementConstraint, List<Span>> result = new LinkedHashMap<>();
    cutByKeySpace(spans, allKeySpacesByStart)
        .forEach(
            (id, parts) ->
                result.computeIfAbsent(getConstraint(id), _ -> new ArrayList<>()).addAll(parts));
    return result;
  }

  /** Returns the constraints of all keys in the normalized {@code spans}. */
  public List<PlacementConstraint> listConstraints(List<Span> spans) {
    return cutByConstraint(spans).keySet().stream()
        .filter(constraint -> !constraint.equals(PlacementConstraint.NONE))
        .toList();
  }

  /** Returns whether {@code site} may hold a copy of the normalized {@code spans}. */
  public boolean allowsSite(List<Span> spans, SiteId site) {
    return (!hasConstraints()
            || listConstraints(spans).stream().allMatch(constraint -> constraint.allowsSite(site)))
        && uncommittedPlacements.stream()
            .filter(placement -> !placement.allowedSites().contains(site))
            .noneMatch(placement -> spans.stream().anyMatch(placement.getSpan()::overlaps));
  }

  /** Cuts the normalized {@code spans} by key space, and omits keys that belong to no table. */
  public Map<Integer, List<Span>> cutByKeySpace(List<Span> spans) {
    return cutByKeySpace(spans, keySpacesByStart);
  }

  private static Map<Integer, List<Span>> cutByKeySpace(
      List<Span> spans, NavigableMap<Bytes, Integer> keySpacesByStart) {
    Map<Integer, List<Span>> result = new TreeMap<>();
    for (Span span : spans) {
      Bytes first =
          Objects.requireNonNullElse(keySpacesByStart.floorKey(span.start()), span.start());
      for (int id : keySpacesByStart.subMap(first, span.end()).values()) {
        Span common = StorageKeys.createSpan(id).intersect(span);
        if (common != null) {
          result.computeIfAbsent(id, _ -> new ArrayList<>()).add(common);
        }
      }
    }
    return result;
  }

  /** Groups {@code observations} by family, without those of dropped tables. */
  Map<Family, List<Observation>> groupByFamily(List<Observation> observations) {
    return groupByFamily(observations, observation -> observation.access().key());
  }

  /** Groups {@code items} by the family of their {@code keyOf}, without those of dropped tables. */
  <T> Map<Family, List<T>> groupByFamily(List<T> items, Function<T, Bytes> keyOf) {
    Map<Family, List<T>> result = new LinkedHashMap<>();
    // A family's hash code covers all its key spaces.
    IdentityHashMap<Family, List<T>> byIdentity = new IdentityHashMap<>();
    for (T item : items) {
      Family family = familiesByKeySpace.get(StorageKeys.getKeySpaceId(keyOf.apply(item)));
      if (family != null) {
        byIdentity
            .computeIfAbsent(family, _ -> result.computeIfAbsent(family, _ -> new ArrayList<>()))
            .add(item);
      }
    }
    return result;
  }

  /** Returns the family's spans from suffix {@code start} to {@code end}, null for no end. */
  public static List<Span> toSpans(Family family, Bytes start, @Nullable Bytes end) {
    return family.keySpaceIds().stream().map(id -> toSpan(id, start, end)).toList();
  }

  /**
   * Returns the suffixes of {@code span}, which lies within one key space, in {@code keySpaceId}.
   */
  public static Span translateSpan(Span span, int keySpaceId) {
    Bytes end = StorageKeys.getSuffix(span.end());
    return toSpan(keySpaceId, StorageKeys.getSuffix(span.start()), end.isEmpty() ? null : end);
  }

  private static Span toSpan(int keySpaceId, Bytes start, @Nullable Bytes end) {
    return new Span(
        StorageKeys.createKey(keySpaceId, start),
        end == null
            ? StorageKeys.createKey(keySpaceId + 1, Bytes.EMPTY)
            : StorageKeys.createKey(keySpaceId, end));
  }
}
