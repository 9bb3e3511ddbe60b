package dev.muro.txn.state;

/**
 * The scalar part of a group's replicated state. The numbers never decrease.
 *
 * @param lastCommitTimestamp the highest timestamp of an applied write, fence or merge
 * @param ceiling no read is served above it, and every later leader writes above it. It is at least
 *     every applied commit and prepare timestamp
 * @param collectionThreshold reads below it are rejected, since their versions may be collected
 * @param outcomeHorizon commits that started below it are rejected, and their records expire
 * @param readLeasesEnabled whether a new leader must wait out its predecessors' read leases
 * @param closedTimestamp every write at or below it is applied; a restarted replica serves up to it
 */
public record GroupLimits(
    long lastCommitTimestamp,
    long ceiling,
    long collectionThreshold,
    long outcomeHorizon,
    boolean readLeasesEnabled,
    long closedTimestamp) {
  static final GroupLimits INITIAL = new GroupLimits(0, 1, 0, 0, false, 0);

  GroupLimits raiseTimestamps(long commitTimestamp, long newCeiling) {
    return new GroupLimits(
        Math.max(lastCommitTimestamp, commitTimestamp),
        Math.max(ceiling, newCeiling),
        collectionThreshold,
        outcomeHorizon,
        readLeasesEnabled,
        closedTimestamp);
  }

  /**
   * Returns the limits after a merge of {@code source}, which served nothing above {@code
   * handoffTimestamp}.
   */
  GroupLimits inheritFrom(GroupLimits source, long handoffTimestamp) {
    return new GroupLimits(
        Math.max(lastCommitTimestamp, Math.max(source.lastCommitTimestamp, handoffTimestamp)),
        Math.max(ceiling, Math.max(source.ceiling, handoffTimestamp)),
        Math.max(collectionThreshold, source.collectionThreshold),
        Math.max(outcomeHorizon, source.outcomeHorizon),
        readLeasesEnabled,
        closedTimestamp);
  }

  GroupLimits applyAdvance(Command.Advance advance) {
    return new GroupLimits(
        lastCommitTimestamp,
        Math.max(ceiling, advance.ceiling()),
        Math.max(collectionThreshold, advance.collectionThreshold()),
        Math.max(outcomeHorizon, advance.outcomeHorizon()),
        advance.readLeasesEnabled(),
        Math.max(closedTimestamp, advance.closedTimestamp()));
  }
}
