package dev.muro.cost;

/**
 * What elementary operations take on one core.
 *
 * @param seekSeconds positioning on one key in the store
 * @param scanRowSeconds stepping to and decoding one stored row
 * @param processRowSeconds evaluating a filter or projection on one row
 * @param hashRowSeconds inserting one row into a hash table, or probing with one
 * @param compareSeconds one comparison while sorting
 * @param applyWriteSeconds logging and applying one transaction on one replica
 * @param messageSeconds sending and receiving one message, both ends together
 * @param byteSeconds encoding, encrypting, decrypting and decoding one byte
 * @param fsyncSeconds elapsed time of one log synchronization
 * @param diskBytesPerSecond sequential disk throughput
 * @param queries the steps of analytic queries
 */
public record UnitCosts(
    double seekSeconds,
    double scanRowSeconds,
    double processRowSeconds,
    double hashRowSeconds,
    double compareSeconds,
    double applyWriteSeconds,
    double messageSeconds,
    double byteSeconds,
    double fsyncSeconds,
    double diskBytesPerSecond,
    QueryUnitCosts queries) {

  /** Initial estimates for RocksDB and TLS on one core; see docs/internals/cost-model.md. */
  public static final UnitCosts DEFAULT =
      new UnitCosts(
          10e-6,
          0.4e-6,
          0.01e-6,
          0.03e-6,
          0.03e-6,
          40e-6,
          20e-6,
          4e-9,
          1e-3,
          500e6,
          QueryUnitCosts.DEFAULT);

  /** Returns these costs with the CPU time of seeks, commits and messages times {@code factor}. */
  public UnitCosts scaleRequestCosts(double factor) {
    return new UnitCosts(
        factor * seekSeconds,
        scanRowSeconds,
        processRowSeconds,
        hashRowSeconds,
        compareSeconds,
        factor * applyWriteSeconds,
        factor * messageSeconds,
        byteSeconds,
        fsyncSeconds,
        diskBytesPerSecond,
        queries);
  }
}
