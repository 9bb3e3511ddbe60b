package dev.muro.subscription;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.jobs.JobContext;
import java.util.List;

/**
 * Commits many transactions of the source as one, together with the job's checkpoint. So each is
 * applied whole and exactly once, and a round trip is shared among them.
 */
record BatchApplier(SubscriptionContext context, JobContext job, TargetSession session) {
  /** Applies {@code batch}. After a conflict, exactly the transactions before it are applied. */
  void applyBatch(ChangeBatch batch) {
    if (!batch.getTransactions().isEmpty()) {
      applyTransactions(batch, batch.getTransactions());
    }
  }

  private void applyTransactions(ChangeBatch batch, List<ChangeBatch.Transaction> transactions) {
    try {
      commitTransactions(batch, transactions, /* keepsOrder= */ false);
    } catch (MuroException e) {
      if (SubscriptionJob.isTransient(e)) {
        throw e;
      }
      int middle = transactions.size() / 2;
      if (middle == 0) {
        applyInOrder(batch, transactions.getFirst());
      } else {
        applyTransactions(batch, transactions.subList(0, middle));
        applyTransactions(batch, transactions.subList(middle, transactions.size()));
      }
    }
  }

  private void applyInOrder(ChangeBatch batch, ChangeBatch.Transaction transaction) {
    try {
      // The failure may have come from an outdated column or table.
      var _ = context.fetchCatalog();
      commitTransactions(batch, List.of(transaction), /* keepsOrder= */ true);
    } catch (MuroException e) {
      throw SubscriptionJob.isTransient(e)
          ? e
          : SubscriptionJob.describeFailure(
              "the source's transaction with LSN "
                  + SourceConnection.formatLsn(transaction.commit().lsn()),
              e,
              context);
    }
  }

  private void commitTransactions(
      ChangeBatch batch, List<ChangeBatch.Transaction> transactions, boolean keepsOrder) {
    PgoutputDecoder.Commit last = transactions.getLast().commit();
    Bytes expected = job.getJob().progress().checkpoint();
    Bytes checkpoint =
        SubscriptionProgress.of(job.getJob()).advanceTo(last.endLsn(), last.timeMicros()).encode();
    session.runTransaction(
        /* isSingleCopy= */ false,
        () -> {
          ChangeMerger merger = new ChangeMerger(session, context.getCachedCatalog(), keepsOrder);
          for (int index = transactions.getFirst().startIndex();
              index < transactions.getLast().endIndex();
              index++) {
            merger.addChange(batch.readChange(index));
          }
          merger.executeChanges();
          session.accessKeys(
              keys -> {
                job.replaceCheckpoint(keys, expected, checkpoint);
                return true;
              });
        });
    job.adoptCheckpoint(checkpoint);
  }
}
