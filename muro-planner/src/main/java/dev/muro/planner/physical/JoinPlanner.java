package dev.muro.planner.physical;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.KeyFilterKind;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.planner.physical.PlannerOptions.JoinMethod;
import dev.muro.planner.physical.PlannerOptions.Reduction;
import dev.muro.types.QuerySettings;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Enumerates the methods and sites of one join whose probe and build sides are given. */
final class JoinPlanner {
  /** A reduction that keeps more of the probe rows can't pay for its filter. */
  private static final double MAX_MATCH_FRACTION = 0.7;

  /** A site other than the gateway's is a join site if it has this share of the probe rows. */
  private static final double MIN_JOIN_SITE_SHARE = 0.3;

  private final Search search;
  private final JoinInput probeSide;
  private final JoinInput buildSide;
  private final JoinKind kind;
  private final List<Expression> conjuncts;
  private final JoinShape shape;
  private final Cardinality rows;

  /** What the inputs must output. */
  private final BitSet inputVariables;

  private final List<Expression> probeKeys = new ArrayList<>();
  private final List<Expression> buildKeys = new ArrayList<>();

  /** The conjuncts that are not equalities of the keys. */
  private final List<Expression> residual = new ArrayList<>();

  private final Map<BitSet, Candidate> senders = new HashMap<>();
  private @Nullable LookupJoinPlanner lookups;
  private double matchFraction = Double.NaN;

  JoinPlanner(
      Search search,
      JoinInput probeSide,
      JoinInput buildSide,
      JoinKind kind,
      List<Expression> conjuncts,
      BitSet required,
      Cardinality rows) {
    this.search = search;
    this.probeSide = probeSide;
    this.buildSide = buildSide;
    this.conjuncts = conjuncts;
    this.shape = new JoinShape(kind, required);
    this.rows = rows;
    this.inputVariables = Variables.addReferences(required, conjuncts);
    for (Expression conjunct : conjuncts) {
      if (!addKeys(conjunct)) {
        residual.add(conjunct);
        Comparison implied = NullSafeKeys.deriveEquality(conjunct);
        if (implied != null && kind != JoinKind.NULL_AWARE_ANTI) {
          var _ = addKeys(implied);
        }
      }
    }
    this.kind = kind;
  }

  /** Returns whether the condition is exactly one equality between the two sides. */
  boolean hasSingleKey() {
    return probeKeys.size() == 1 && residual.isEmpty();
  }

  List<Candidate> planJoin() {
    List<Candidate> candidates = new ArrayList<>();
    Candidate gatheredProbe = gatherBest(probeSide);
    candidates.addAll(planLookupJoins(gatheredProbe, null));
    addNestedLookup(gatheredProbe, candidates);
    addExchangedJoins(search.atGateway, candidates);
    for (Candidate probe : probeSide.candidates()) {
      if (!probe.isDistributed()) {
        continue;
      }
      candidates.addAll(planLookupJoins(probe, null));
      buildSide.candidates().forEach(build -> addPathJoin(probe, build, candidates));
      if (!kind.preservesBuildSide()) {
        candidates.add(
            search.findBest(buildSide.candidates(), build -> planBroadcastJoin(probe, build)));
        addReplicaJoin(probe, candidates);
      }
    }
    if (search.mode == Search.Mode.DISTRIBUTED
        && !probeKeys.isEmpty()
        && kind != JoinKind.NULL_AWARE_ANTI) {
      addExchangedJoins(null, candidates);
      for (SiteId site : listJoinSites()) {
        addExchangedJoins(
            Distribution.of(Distribution.Kind.SITE, search.pricer.locateSite(site), List.of()),
            candidates);
      }
    }
    return candidates;
  }

  private boolean addKeys(Expression conjunct) {
    return conjunct instanceof Comparison(var operator, var left, var right)
        && operator == ComparisonOperator.EQUAL
        && (addKeys(left, right) || addKeys(right, left));
  }

  private boolean addKeys(Expression probeKey, Expression buildKey) {
    if (!isKeyOf(probeKey, probeSide) || !isKeyOf(buildKey, buildSide)) {
      return false;
    }
    probeKeys.add(probeKey);
    buildKeys.add(buildKey);
    return true;
  }

  private static boolean isKeyOf(Expression key, JoinInput side) {
    return Expressions.getReferencedColumns(key).intersects(side.variables())
        && Variables.readsOnly(key, side.variables())
        && Expressions.getVolatility(key) != Volatility.VOLATILE;
  }

  private Candidate gatherBest(JoinInput side) {
    return search.findBest(side.candidates(), input -> search.gather(input, inputVariables));
  }

  /** Returns the forced site, or else the gateway's and the one with the most probe rows. */
  private Set<SiteId> listJoinSites() {
    if (search.forcedSite != null) {
      return Set.of(search.forcedSite);
    }
    Map<SiteId, Double> shares = findSender(probeSide).distribution().footprint().getSharesBySite();
    Set<SiteId> sites = new TreeSet<>(List.of(search.pricer.getGatewaySite()));
    Map.Entry<SiteId, Double> largest =
        Collections.max(shares.entrySet(), Map.Entry.comparingByValue());
    if (largest.getValue() >= MIN_JOIN_SITE_SHARE) {
      sites.add(largest.getKey());
    }
    return sites;
  }

  /** Returns the distributed candidate that is cheapest to send, or else the cheapest one. */
  private Candidate findSender(JoinInput side) {
    return senders.computeIfAbsent(
        side.variables(),
        _ ->
            side.candidates().stream()
                .filter(Candidate::isDistributed)
                .min(
                    Comparator.comparingDouble(
                        input -> search.computeScore(search.gather(input, inputVariables))))
                .orElse(side.candidates().getFirst()));
  }

  /** Adds joins that send both inputs to {@code site}; if it is null, to the inputs' own nodes. */
  private void addExchangedJoins(@Nullable Distribution site, List<Candidate> candidates) {
    for (Candidate probe : listSources(probeSide)) {
      for (Candidate build : listSources(buildSide)) {
        Distribution target = site != null ? site : search.distributeOverInputs(probe, build);
        KeyReduction.Inputs inputs = new KeyReduction.Inputs(probe, build);
        Cardinality outputRows = estimateRows(probe, build);
        candidates.add(planExchangedJoin(inputs, target, outputRows, Reduction.NONE));
        if (!probe.isDistributed() || !canReduceProbeSide()) {
          continue;
        }
        for (Reduction reduction : List.of(Reduction.EXACT, Reduction.BLOOM)) {
          Reduction forced = search.options.reduction();
          if (forced == reduction
              || (forced == Reduction.AUTO && getMatchFraction() <= MAX_MATCH_FRACTION)) {
            KeyFilterKind filterKind =
                reduction == Reduction.EXACT ? KeyFilterKind.EXACT : KeyFilterKind.BLOOM;
            KeyReduction.Inputs reduced =
                new KeyReduction(search, probeKeys, buildKeys)
                    .reduceProbeSide(narrowInputs(inputs), filterKind, getMatchFraction());
            candidates.add(planExchangedJoin(reduced, target, outputRows, reduction));
          }
        }
      }
    }
  }

  private KeyReduction.Inputs narrowInputs(KeyReduction.Inputs inputs) {
    return new KeyReduction.Inputs(
        search.narrow(inputs.probe(), inputVariables),
        search.narrow(inputs.build(), inputVariables));
  }

  /** Returns the best sender, and the best candidate at the gateway if that is cheaper there. */
  private List<Candidate> listSources(JoinInput side) {
    Candidate sender = findSender(side);
    for (Candidate candidate : side.candidates()) {
      if (sender.isDistributed() && !candidate.isDistributed()) {
        return search.computeScore(candidate)
                < search.computeScore(search.gather(sender, inputVariables))
            ? List.of(sender, candidate)
            : List.of(sender);
      }
    }
    return List.of(sender);
  }

  private boolean canReduceProbeSide() {
    return !probeKeys.isEmpty() && !kind.outputsProbeRow(false);
  }

  /** Returns the share of the probe rows whose keys the build side has. */
  double getMatchFraction() {
    if (Double.isNaN(matchFraction)) {
      matchFraction =
          search.estimator.estimateMatchFraction(probeKeys, buildSide.rows().expected(), buildKeys);
    }
    return matchFraction;
  }

  private Candidate planExchangedJoin(
      KeyReduction.Inputs inputs,
      Distribution target,
      Cardinality outputRows,
      Reduction reduction) {
    // A heavy key is split while the query runs, so the target has no partition key.
    Candidate probe = sendInput(inputs.probe(), probeKeys, target);
    Candidate build = sendInput(inputs.build(), buildKeys, target);
    return checkForcedChoices(
        planHashJoin(probe, build, 1, target, outputRows), JoinMethod.REPARTITION, reduction);
  }

  private Candidate sendInput(Candidate input, List<Expression> keys, Distribution target) {
    return target.isDistributed()
        ? search.repartition(input, inputVariables, keys, target)
        : search.gather(input, inputVariables);
  }

  private Candidate planBroadcastJoin(Candidate probe, Candidate build) {
    Candidate copies = search.broadcast(build, inputVariables, probe.distribution());
    return checkForcedChoices(
        planHashJoin(
            probe, copies, probe.getTaskCount(), probe.distribution(), estimateRows(probe, build)),
        JoinMethod.BROADCAST,
        Reduction.NONE);
  }

  private void addReplicaJoin(Candidate probe, List<Candidate> candidates) {
    Relation.Table table = buildSide.table();
    Candidate build =
        table == null || probeKeys.isEmpty()
            ? null
            : ReplicaScanPlanner.planScan(
                search, table, inputVariables, buildSide.rows(), probe.distribution());
    if (build != null) {
      candidates.add(
          checkForcedChoices(
              planHashJoin(
                  probe,
                  build,
                  probe.getTaskCount(),
                  probe.distribution(),
                  estimateRows(probe, build)),
              JoinMethod.COLOCATED,
              Reduction.NONE));
    }
  }

  /** Counts how {@code join} differs from the choices that the session forces. */
  private Candidate checkForcedChoices(Candidate join, JoinMethod method, Reduction reduction) {
    PlannerOptions options = search.options;
    Distribution.Kind site = join.distribution().kind();
    boolean isAtForcedSite =
        switch (options.joinSite()) {
          case QuerySettings.AUTO -> true;
          case PlannerOptions.GATEWAY ->
              !join.isDistributed()
                  && (method != JoinMethod.LOOKUP || options.joinMethod() == method);
          case PlannerOptions.DATA ->
              site == Distribution.Kind.RANGES || site == Distribution.Kind.HASHED;
          default -> site == Distribution.Kind.SITE;
        };
    return join.addViolationIf(!isAtForcedSite)
        .addViolationIf(
            options.joinMethod() != JoinMethod.AUTO
                && (options.joinMethod() != method || isUnforcedGather(join, method)))
        .addViolationIf(
            options.reduction() != Reduction.AUTO
                && options.reduction() != reduction
                && method != JoinMethod.COLOCATED);
  }

  /** Forcing a repartition asks for several nodes, unless the gateway is the forced site. */
  private boolean isUnforcedGather(Candidate join, JoinMethod method) {
    return method == JoinMethod.REPARTITION
        && !join.isDistributed()
        && !search.options.joinSite().equals(PlannerOptions.GATEWAY);
  }

  /** An input that was aggregated below the join has fewer rows, and so has the join. */
  private Cardinality estimateRows(Candidate probe, @Nullable Candidate build) {
    double buildFactor = build == null ? 1 : build.rows().expected() / buildSide.rows().expected();
    return rows.scale(
        Math.min(1, probe.rows().expected() / probeSide.rows().expected() * buildFactor));
  }

  /** Joins with {@code buildCopyCount} copies of the build side, divided among the tasks. */
  private Candidate planHashJoin(
      Candidate probe,
      Candidate build,
      int buildCopyCount,
      Distribution placement,
      Cardinality outputRows) {
    // A join that spills outputs its rows partition by partition.
    Distribution distribution = placement.withoutOrder();
    int taskCount = distribution.footprint().getNodeCount();
    double buildRows = build.rows().expected() * buildCopyCount;
    Cost work =
        search.model.estimateHashJoin(buildRows, probe.rows().expected(), outputRows.expected());
    if (probeKeys.isEmpty()) {
      work =
          work.then(
              search.model.estimateNestedLoopJoin(
                  probe.rows().expected(), build.rows().expected()));
    }
    double taskBytes =
        build.rows().pessimistic()
            * buildCopyCount
            / taskCount
            * search.estimator.estimateHeapBytes(build.variables());
    List<Integer> outputs = shape.selectOutputs(probe, build.variables(), distribution);
    return new Candidate(
        () ->
            Candidate.dropUnusedProbeKey(
                new PlanNode.HashJoin(
                    probe.createNode(),
                    build.createNode(),
                    probe.resolve(probeKeys),
                    build.resolve(buildKeys),
                    shape.createSpecification(probe, build.variables(), residual, outputs))),
        List.of(probe, build),
        outputs,
        outputRows,
        build
            .price()
            .alongside(probe.price())
            .then(distribution.footprint().spreadWork(work))
            .then(search.pricer.priceMemory(taskBytes)),
        distribution,
        () ->
            shape.describe(
                search, probeKeys.isEmpty() ? "Nested Loop Join" : "Hash Join", conjuncts));
  }

  /** See {@link LookupJoinPlanner#planJoins}. */
  List<Candidate> planLookupJoins(Candidate probe, @Nullable RowLimit expectedRows) {
    Relation.Table table = buildSide.table();
    if (table == null || kind.preservesBuildSide() || kind == JoinKind.NULL_AWARE_ANTI) {
      return List.of();
    }
    if (lookups == null) {
      lookups =
          new LookupJoinPlanner(search, shape, probeSide.variables(), probeKeys, table, conjuncts);
    }
    return lookups.planJoins(probe, estimateRows(probe, null), expectedRows).stream()
        .map(join -> checkForcedChoices(join, JoinMethod.LOOKUP, Reduction.NONE))
        .toList();
  }

  private void addNestedLookup(Candidate probe, List<Candidate> candidates) {
    Relation build = buildSide.relation();
    Candidate join =
        build == null
                || buildSide.table() != null
                || buildSide.rows().expected() <= probe.rows().expected()
            ? null
            : new NestedLookupPlanner(search, shape, conjuncts)
                .planJoin(probe, build, estimateRows(probe, null));
    if (join != null) {
      candidates.add(checkForcedChoices(join, JoinMethod.LOOKUP, Reduction.NONE));
    }
  }

  /** The child streams and its parent is buffered, unless the kind has no mirror image. */
  private void addPathJoin(Candidate probe, Candidate build, List<Candidate> candidates) {
    if (kind == JoinKind.NULL_AWARE_ANTI) {
      return;
    }
    for (int probeKey : probe.distribution().orderedKeys()) {
      for (int buildKey : build.distribution().orderedKeys()) {
        Relation.Table probeTable = search.variables.getTable(probeKey);
        Relation.Table buildTable = search.variables.getTable(buildKey);
        Relation.Table parent = buildTable;
        List<Expression> remaining = removePathEqualities(probeTable, buildTable);
        if (remaining == null && kind == JoinKind.SINGLE) {
          parent = probeTable;
          remaining = removePathEqualities(buildTable, probeTable);
        }
        if (remaining != null
            && search.canCutRangesAt(parent.descriptor(), probe.distribution().footprint())) {
          Candidate join =
              planPathJoin(probe, build, probeKey, buildKey, parent.descriptor(), remaining);
          candidates.add(checkForcedChoices(join, JoinMethod.COLOCATED, Reduction.NONE));
          return;
        }
      }
    }
  }

  /** Returns the other conjuncts, or null unless the join follows the path of {@code child}. */
  private @Nullable List<Expression> removePathEqualities(
      Relation.Table child, Relation.Table parent) {
    ForeignKey key = child.descriptor().parentKey();
    if (key == null || key.referencedTableId() != parent.descriptor().id()) {
      return null;
    }
    List<Expression> remaining = new ArrayList<>(conjuncts);
    for (int position = 0; position < key.columns().size(); position++) {
      Expression left =
          search.variables.getReference(child.firstVariable() + key.columns().get(position));
      Expression right =
          search.variables.getReference(
              parent.firstVariable() + key.referencedColumns().get(position));
      if (!remaining.removeAll(
          List.of(
              new Comparison(ComparisonOperator.EQUAL, left, right),
              new Comparison(ComparisonOperator.EQUAL, right, left)))) {
        return null;
      }
    }
    return remaining;
  }

  private Candidate planPathJoin(
      Candidate probe,
      Candidate build,
      int probeKey,
      int buildKey,
      TableDescriptor parent,
      List<Expression> remaining) {
    Set<Integer> orderedKeys = new TreeSet<>();
    if (kind.outputsPairs() || !kind.preservesBuildSide()) {
      orderedKeys.addAll(probe.distribution().orderedKeys());
    }
    if (kind.outputsPairs() || kind.preservesBuildSide()) {
      // Within a group, only the keys of the parent and of its ancestors are constant.
      build.distribution().orderedKeys().stream()
          .filter(
              key ->
                  search.variables.getTable(key).descriptor().suffixDepth() <= parent.suffixDepth())
          .forEach(orderedKeys::add);
    }
    int buildCutDepth = Objects.requireNonNull(build.distribution().ranges()).cutDepth();
    Distribution distribution =
        probe
            .distribution()
            .limitCutDepth(Math.min(buildCutDepth, parent.suffixDepth()))
            .withKeys(orderedKeys, mergePartitionKeys(probe, build));
    List<Integer> outputs = shape.selectOutputs(probe, build.variables(), distribution);
    Cardinality outputRows = estimateRows(probe, build);
    Cost work =
        search.model.estimateMergeJoin(
            probe.rows().expected(), build.rows().expected(), outputRows.expected());
    Cost remoteReads =
        new AccessPlanner(search)
            .priceScanAt(
                search.variables.getTable(buildKey).descriptor(),
                search.variables.getTable(probeKey).descriptor(),
                distribution.footprint());
    return new Candidate(
        () ->
            new PlanNode.PathJoin(
                probe.createNode(),
                build.createNode(),
                probe.getColumn(probeKey),
                build.getColumn(buildKey),
                shape.createSpecification(probe, build.variables(), remaining, outputs)),
        List.of(probe, build),
        outputs,
        outputRows,
        build
            .price()
            .alongside(probe.price())
            .then(distribution.footprint().spreadWork(work))
            .then(remoteReads),
        distribution,
        () -> shape.describe(search, "Path Join", conjuncts));
  }

  /** A side that the join pads with NULL no longer has all equal values in one task. */
  private List<Distribution.PartitionKey> mergePartitionKeys(Candidate probe, Candidate build) {
    List<Distribution.PartitionKey> keys = new ArrayList<>();
    if (!kind.preservesBuildSide()) {
      keys.addAll(probe.distribution().partitionKeys());
    }
    if (!kind.outputsProbeRow(true) && !kind.outputsProbeRow(false)) {
      keys.addAll(build.distribution().partitionKeys());
    }
    return keys;
  }
}
