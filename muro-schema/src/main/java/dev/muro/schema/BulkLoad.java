package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.schema.store.CatalogStore;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts rows into key spaces that only the private catalog of one transaction names. No other
 * transaction can see them before that one commits, so each batch commits by itself, and the load
 * is not bound by the limits of a transaction.
 */
public record BulkLoad(KvClient client, Catalog catalog, TableDescriptor table) {

  /** Stores {@code rows}, which have passed their NOT NULL and CHECK constraints. Blocks. */
  public void insertRows(List<@Nullable Object[]> rows, EvaluationContext evaluation) {
    KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    TableWriter writer =
        new TableWriter(
            catalog, transaction, KeyHints.NONE, evaluation, DeferredChecks.UNIQUE_KEYS);
    try {
      writer.insertCheckedRows(table, rows);
      Futures.await(transaction.commit());
    } catch (ConditionFailedException e) {
      throw writer.createUniqueViolation(e.getKey());
    } catch (MuroException e) {
      throw CatalogStore.toNotApplied(e, "table \"" + table.name() + "\"");
    } finally {
      transaction.rollback();
    }
  }
}
