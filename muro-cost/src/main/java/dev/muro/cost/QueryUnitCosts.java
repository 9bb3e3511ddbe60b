package dev.muro.cost;

/**
 * What the steps of an analytic query take. Times are on one core.
 *
 * @param scanRowSeconds stepping to one row of a large scan
 * @param scanValueSeconds decoding one value of a large scan
 * @param mergeRowSeconds advancing a path join by one parent row, or by all its children
 * @param codeValueSeconds encoding, compressing and decoding one value of an exchange
 * @param taskSeconds starting and ending one stage on one node
 * @param taskBytes the plan and the control messages of one stage on one node
 * @param streamBytes the requests and framing of one producer's stream to one consumer
 */
public record QueryUnitCosts(
    double scanRowSeconds,
    double scanValueSeconds,
    double mergeRowSeconds,
    double codeValueSeconds,
    double taskSeconds,
    double taskBytes,
    double streamBytes) {
  /** See docs/internals/cost-model.md for their calibration. */
  public static final QueryUnitCosts DEFAULT =
      new QueryUnitCosts(15e-9, 5e-9, 30e-9, 60e-9, 8e-3, 3300, 100);
}
