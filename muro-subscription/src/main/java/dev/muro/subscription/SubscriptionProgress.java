package dev.muro.subscription;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.jobs.JobRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * The checkpoint of a subscription's job.
 *
 * @param lsn every copied table has exactly the source's commits that begin before it
 * @param currentAtMicros a wall time at which the source had no later commit; 0 if none is known
 * @param startedTableIds the tables that were empty when their copy began
 */
record SubscriptionProgress(
    long lsn, long currentAtMicros, List<Integer> startedTableIds, List<Integer> copiedTableIds) {
  private static final Codec<SubscriptionProgress> CODEC =
      Codec.ofStored(SubscriptionProgress.class);

  static SubscriptionProgress of(JobRecord job) {
    Bytes checkpoint = job.progress().checkpoint();
    return checkpoint.isEmpty()
        ? new SubscriptionProgress(0, 0, List.of(), List.of())
        : CODEC.decode(checkpoint);
  }

  Bytes encode() {
    return CODEC.encode(this);
  }

  boolean isCopied(Subscription.Table table) {
    return !table.needsCopy() || copiedTableIds.contains(table.id());
  }

  SubscriptionProgress advanceTo(long newLsn, long newCurrentAtMicros) {
    return new SubscriptionProgress(
        Math.max(lsn, newLsn),
        Math.max(currentAtMicros, newCurrentAtMicros),
        startedTableIds,
        copiedTableIds);
  }

  SubscriptionProgress withStarted(List<Subscription.Table> tables) {
    return new SubscriptionProgress(
        lsn, currentAtMicros, tables.stream().map(Subscription.Table::id).toList(), copiedTableIds);
  }

  SubscriptionProgress addCopied(Subscription.Table table) {
    return new SubscriptionProgress(
        lsn,
        currentAtMicros,
        startedTableIds,
        Stream.concat(copiedTableIds.stream(), Stream.of(table.id())).toList());
  }
}
