package dev.muro.engine.transaction;

import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The states of a {@link TransactionCatalog}. The legal transitions are:
 *
 * <ul>
 *   <li>{@link Unbound} to {@link Leased}, with a statement;
 *   <li>{@link Leased} to {@link Unbound}, if nothing was read;
 *   <li>{@link Leased} to {@link AtSnapshot}, when a block opens its snapshot;
 *   <li>{@link AtSnapshot} to {@link Leased}, with the first lock or write;
 *   <li>{@link Leased} to {@link Changed}, with the first schema change.
 * </ul>
 */
sealed interface CatalogState {
  /** Returns whether the catalog is known to be current, without waiting. */
  default boolean isKnownCurrent() {
    return !(this instanceof Pinned pinned)
        || (pinned.requiredVersion().state() == Future.State.SUCCESS
            && pinned.requiredVersion().resultNow() <= pinned.schema().catalog().version());
  }

  /** No result depends on a catalog yet, so the next statement chooses it. */
  record Unbound() implements CatalogState {}

  /** The transaction uses a committed catalog. */
  sealed interface Pinned extends CatalogState {
    StoredCatalog schema();

    /** Returns a version that has every change that was acknowledged before the first statement. */
    CompletableFuture<Long> requiredVersion();

    Pinned withRequiredVersion(CompletableFuture<Long> version);
  }

  /** {@code schema} came from the node's cache. Leases and fences tell whether it is current. */
  record Leased(StoredCatalog schema, CompletableFuture<Long> requiredVersion) implements Pinned {
    @Override
    public Leased withRequiredVersion(CompletableFuture<Long> version) {
      return new Leased(schema, version);
    }
  }

  /**
   * All reads so far are of {@code snapshot}, so an outdated {@code schema} can advance to the
   * snapshot's catalog without a retry.
   *
   * @param readFailure why the catalog of a fence that the snapshot has met could not be read
   */
  record AtSnapshot(
      StoredCatalog schema,
      CompletableFuture<Long> requiredVersion,
      KvSnapshot snapshot,
      @Nullable GroupUnavailableException readFailure)
      implements Pinned {
    @Override
    public AtSnapshot withRequiredVersion(CompletableFuture<Long> version) {
      return new AtSnapshot(schema, version, snapshot, readFailure);
    }
  }

  /**
   * The transaction uses the private copy of {@code changes}, whose base has every change that was
   * acknowledged before the first statement.
   */
  record Changed(SchemaTransaction changes) implements CatalogState {}
}
