package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.SchemaChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a statement drop the tables of a rewrite that only deletes their old entries. On full disks
 * that phase cannot end, and the drop is the remedy.
 */
public final class RetiredRewrites {
  private RetiredRewrites() {}

  /** Returns whether {@code job} is retired, and {@code statement} drops all of its tables. */
  public static boolean canAbandon(
      Catalog catalog, RewriteJob job, @Nullable SchemaChange statement) {
    if (job.phase() != RewriteJob.Phase.RETIRED
        || !(statement instanceof BoundStatement.DropTable
            || statement instanceof BoundStatement.DropSchemas)) {
      return false;
    }
    try {
      Catalog finished = Rewrites.finish(catalog, job.id());
      Catalog target =
          new CatalogEditor(finished, _ -> 0, _ -> {}, 0).applyChange(statement).catalog();
      return lacksTables(catalog, job, target);
    } catch (MuroException _) {
      // The statement itself reports that.
      return false;
    }
  }

  /** Finishes the jobs of {@code stored} whose tables it has lost since {@code before}. */
  public static StoredCatalog finishAbandonedJobs(Catalog before, StoredCatalog stored) {
    StoredCatalog result = stored;
    for (RewriteJob job : stored.rewrites()) {
      if (job.phase() == RewriteJob.Phase.RETIRED && lacksTables(before, job, stored.catalog())) {
        result =
            result.withRewrite(
                job.withPhase(RewriteJob.Phase.FINISHED, stored.catalog().version()));
      }
    }
    return result;
  }

  private static boolean lacksTables(Catalog before, RewriteJob job, Catalog after) {
    List<TableDescriptor> tables = Rewrites.listTables(before, job.id());
    return !tables.isEmpty()
        && tables.stream().noneMatch(table -> after.tables().containsKey(table.id()));
  }
}
