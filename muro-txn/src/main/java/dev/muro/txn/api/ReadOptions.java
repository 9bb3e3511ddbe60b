package dev.muro.txn.api;

/**
 * How a read-write transaction protects its later reads.
 *
 * @param policy {@link ReadPolicy#SNAPSHOT} may be used only before the first lock, and permits no
 *     writes
 * @param allowsLeases whether a read lease in this site may serve shared reads and presence checks,
 *     and validate them at the commit. They then lock nothing, so a change fails the commit with
 *     40001
 * @param checksOnly whether the reads only check constraints. Those concern the latest state, so
 *     {@link KvTransaction#confirmReads} need not reconcile them with the reserved deltas
 * @param speculates whether {@link LockingReader#readForUpdate} may return the values of undecided
 *     prepares; the commit then succeeds only if they do. The caller must show nothing before that,
 *     and replay after 40001. After such a read, {@link KvTransaction#confirmReads} and a commit
 *     without writes fail with {@link ConditionFailedException}. It cannot be turned off again
 * @param readsAhead whether the reads are for later statements, whose equal reads then send
 *     nothing. No savepoint may precede them, since its undo releases their locks
 */
public record ReadOptions(
    ReadPolicy policy,
    boolean allowsLeases,
    boolean checksOnly,
    boolean speculates,
    boolean readsAhead) {
  public static final ReadOptions DEFAULT =
      new ReadOptions(ReadPolicy.LOCK, false, false, false, false);

  public ReadOptions withPolicy(ReadPolicy newPolicy) {
    return new ReadOptions(newPolicy, allowsLeases, checksOnly, speculates, readsAhead);
  }

  public ReadOptions withLeases(boolean isAllowed) {
    return new ReadOptions(policy, isAllowed, checksOnly, speculates, readsAhead);
  }

  public ReadOptions withChecksOnly(boolean isEnabled) {
    return new ReadOptions(policy, allowsLeases, isEnabled, speculates, readsAhead);
  }

  public ReadOptions withSpeculation() {
    return new ReadOptions(policy, allowsLeases, checksOnly, true, readsAhead);
  }

  public ReadOptions withReadAhead(boolean isEnabled) {
    return new ReadOptions(policy, allowsLeases, checksOnly, speculates, isEnabled);
  }
}
