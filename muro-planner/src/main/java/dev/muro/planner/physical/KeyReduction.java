package dev.muro.planner.physical;

import dev.muro.exec.plan.KeyFilterKind;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.expr.Expression;
import java.util.List;

/**
 * Adds a semijoin reduction: a filter of the build side's keys drops probe rows before they are
 * sent.
 */
final class KeyReduction {
  private static final double BLOOM_BYTES_PER_KEY = 1.5;

  /** The sorted differences of 32-bit hashes, which the tasks send for a Bloom filter. */
  private static final double FINGERPRINT_BYTES_PER_KEY = 3;

  /** A filter passes all rows unless the queries' memory has this much for each key. */
  private static final double MEMORY_BYTES_PER_KEY = 128;

  private static final double BLOOM_FALSE_POSITIVE_RATE = 0.01;

  /** The size of a key's hash. */
  private static final double EXACT_BYTES_PER_KEY = 8;

  /** A join's inputs, before their exchanges. */
  record Inputs(Candidate probe, Candidate build) {}

  private final Search search;
  private final List<Expression> probeKeys;
  private final List<Expression> buildKeys;

  KeyReduction(Search search, List<Expression> probeKeys, List<Expression> buildKeys) {
    this.search = search;
    this.probeKeys = probeKeys;
    this.buildKeys = buildKeys;
  }

  /** Reduces {@code inputs}, of whose probe rows the share {@code matchFraction} has a match. */
  Inputs reduceProbeSide(Inputs inputs, KeyFilterKind kind, double matchFraction) {
    Candidate probe = inputs.probe();
    Candidate build = inputs.build();
    int filterId = search.createFilterId();
    double keyCount = search.estimator.estimateDistinctKeys(build.rows().expected(), buildKeys, 1);
    double partialKeyCount =
        search.estimator.estimateDistinctKeys(
            build.rows().expected(), buildKeys, build.getTaskCount());
    boolean isBloom = kind == KeyFilterKind.BLOOM;
    double filterBytes = keyCount * (isBloom ? BLOOM_BYTES_PER_KEY : EXACT_BYTES_PER_KEY);
    double partialBytes =
        partialKeyCount * (isBloom ? FINGERPRINT_BYTES_PER_KEY : EXACT_BYTES_PER_KEY);
    double passedFraction =
        keyCount * MEMORY_BYTES_PER_KEY > search.environment.memoryBytes()
            ? 1
            : matchFraction + (isBloom ? BLOOM_FALSE_POSITIVE_RATE * (1 - matchFraction) : 0);
    Footprint gateway = search.pricer.getGateway();
    Footprint builders = build.distribution().footprint();
    Footprint probers = probe.distribution().footprint();
    String name = (isBloom ? "Bloom Filter " : "Key Filter ") + filterId;

    Candidate collecting =
        build.addOperator(
            node ->
                new PlanNode.KeyFilterBuild(
                    node, filterId, build.resolve(buildKeys), kind, (long) Math.ceil(keyCount)),
            build.variables(),
            build.rows(),
            search
                .model
                .estimateKeyFiltering(build.rows().expected(), 0)
                .then(search.model.estimateKeyCollection(partialKeyCount)),
            () -> "Build " + name + " of " + search.variables.format(buildKeys, ", "));
    Price arrival =
        probe
            .price()
            .waitUntil(
                build.price().latencySeconds()
                    + search.priceBarrier(builders, probers).responseSeconds())
            .then(search.pricer.priceBytes(builders, gateway, false, partialBytes))
            .then(search.model.estimateKeyCollection(partialKeyCount))
            .then(search.pricer.priceBytes(gateway, probers, true, filterBytes))
            // One thread merges the keys, and sends the filter to every site. Every task's node
            // decodes it.
            .then(search.model.estimateSending(filterBytes * probers.getSharesBySite().size()))
            .then(
                probers.spreadWork(
                    search.model.estimateCoding(
                        probers.getNodeCount() * filterBytes / Long.BYTES / 2)));
    Candidate reduced =
        probe
            .withPrice(arrival)
            .addOperator(
                node -> new PlanNode.KeyFilterProbe(node, filterId, probe.resolve(probeKeys)),
                probe.variables(),
                probe.rows().scale(passedFraction),
                search.model.estimateKeyFiltering(probe.rows().expected(), keyCount),
                () -> "Reduce by " + name + " on " + search.variables.format(probeKeys, ", "));
    return new Inputs(reduced, collecting);
  }
}
