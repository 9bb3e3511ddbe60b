package dev.muro.allocator.search;

import java.util.Arrays;
import java.util.List;

/**
 * Labels a sequence of key buckets with their dominant origins, by the Viterbi algorithm.
 *
 * <p>The hidden Markov model has one state per origin, which emits that origin with probability
 * {@link #HOME_PROBABILITY}, and one shared state, which emits the pooled distribution. Changing
 * state has a penalty that grows with the number of buckets, so chance runs in keys that are
 * unrelated to their origin do not produce cuts.
 */
final class OriginLabeler {
  /** The label of buckets without a dominant origin. */
  static final int SHARED = -1;

  private static final double HOME_PROBABILITY = 0.85;

  /** Added to ln(bucket count): a false cut needs a run that is e^3 times rarer than expected. */
  private static final double CHANGE_PENALTY_MARGIN = 3;

  private OriginLabeler() {}

  /**
   * Returns, for each bucket, an origin's index or {@link #SHARED}.
   *
   * @param buckets for each bucket in key order, the number of samples from each origin
   */
  static int[] findLabels(List<double[]> buckets) {
    int originCount = buckets.getFirst().length;
    if (originCount == 1) {
      return new int[buckets.size()];
    }
    int[] states = findLikeliestStates(buckets, originCount);
    int runStart = 0;
    for (int i = 1; i <= states.length; i++) {
      if (i == states.length || states[i] != states[runStart]) {
        if (states[runStart] == originCount) {
          Arrays.fill(states, runStart, i, findDominantOrigin(buckets.subList(runStart, i)));
        }
        runStart = i;
      }
    }
    return states;
  }

  /** Returns the likeliest state of each bucket; state {@code originCount} is the shared one. */
  private static int[] findLikeliestStates(List<double[]> buckets, int originCount) {
    double[] pooledLogShares = Arrays.stream(computeShares(buckets)).map(Math::log).toArray();
    double homeLog = Math.log(HOME_PROBABILITY);
    double awayLog = Math.log((1 - HOME_PROBABILITY) / (originCount - 1));
    double changePenalty = Math.log(buckets.size()) + CHANGE_PENALTY_MARGIN;
    double[] logLikelihoods = new double[originCount + 1];
    int[] bestPredecessors = new int[buckets.size()];
    boolean[][] changed = new boolean[buckets.size()][originCount + 1];
    for (int i = 0; i < buckets.size(); i++) {
      double[] counts = buckets.get(i);
      double total = 0;
      double sharedEmission = 0;
      for (int origin = 0; origin < originCount; origin++) {
        total += counts[origin];
        sharedEmission += counts[origin] > 0 ? counts[origin] * pooledLogShares[origin] : 0;
      }
      bestPredecessors[i] = findMaxIndex(logLikelihoods);
      double afterChange = logLikelihoods[bestPredecessors[i]] - changePenalty;
      for (int state = 0; state <= originCount; state++) {
        double emission =
            state == originCount
                ? sharedEmission
                : counts[state] * homeLog + (total - counts[state]) * awayLog;
        changed[i][state] = afterChange > logLikelihoods[state];
        logLikelihoods[state] = Math.max(afterChange, logLikelihoods[state]) + emission;
      }
    }
    int[] states = new int[buckets.size()];
    int state = findMaxIndex(logLikelihoods);
    for (int i = buckets.size() - 1; i >= 0; i--) {
      states[i] = state;
      state = changed[i][state] ? bestPredecessors[i] : state;
    }
    return states;
  }

  private static int findDominantOrigin(List<double[]> buckets) {
    double[] shares = computeShares(buckets);
    int busiest = findMaxIndex(shares);
    return shares[busiest] >= Traffic.DOMINANT_SHARE ? busiest : SHARED;
  }

  private static double[] computeShares(List<double[]> buckets) {
    double[] sums = new double[buckets.getFirst().length];
    for (double[] counts : buckets) {
      for (int origin = 0; origin < sums.length; origin++) {
        sums[origin] += counts[origin];
      }
    }
    double total = Arrays.stream(sums).sum();
    return Arrays.stream(sums).map(sum -> sum / total).toArray();
  }

  private static int findMaxIndex(double[] values) {
    int maxIndex = 0;
    for (int i = 1; i < values.length; i++) {
      maxIndex = values[i] > values[maxIndex] ? i : maxIndex;
    }
    return maxIndex;
  }
}
