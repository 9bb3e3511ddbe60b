package dev.muro.subscription;

import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the system views show of a subscription.
 *
 * @param connection the connection string, without its password
 * @param lagSeconds the age of the applied state; null before the first copy has begun
 */
public record SubscriptionStatus(
    JobRecord job,
    String state,
    int ownerId,
    @Nullable String connection,
    @Nullable String slotName,
    List<String> publications,
    int tableCount,
    List<String> uncopiedTables,
    String appliedLsn,
    String skippedLsn,
    @Nullable Double lagSeconds) {
  static SubscriptionStatus of(JobRecord job, long wallNanos) {
    Subscription subscription = Subscription.of(job);
    SubscriptionProgress progress = SubscriptionProgress.of(job);
    List<String> uncopiedTables =
        subscription.tables().stream()
            .filter(table -> !progress.isCopied(table))
            .map(table -> table.name().toString())
            .toList();
    boolean hasError = job.progress().error() != null;
    String state;
    if (job.state() != JobState.RUNNING) {
      state = hasError ? "stopped" : "disabled";
    } else if (hasError) {
      state = "retrying";
    } else {
      state = uncopiedTables.isEmpty() ? "following" : "copying";
    }
    return new SubscriptionStatus(
        job,
        state,
        subscription.ownerId(),
        subscription.connection().formatWithoutPassword(),
        subscription.slotName(),
        subscription.publications(),
        subscription.tables().size(),
        uncopiedTables,
        SourceConnection.formatLsn(progress.lsn()),
        SourceConnection.formatLsn(subscription.skippedLsn()),
        progress.currentAtMicros() == 0
            ? null
            : Math.max(0, wallNanos / 1e9 - progress.currentAtMicros() / 1e6));
  }

  public SubscriptionStatus withoutConnection() {
    return new SubscriptionStatus(
        job,
        state,
        ownerId,
        null,
        slotName,
        publications,
        tableCount,
        uncopiedTables,
        appliedLsn,
        skippedLsn,
        lagSeconds);
  }
}
