package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.Triggers;
import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.engine.EngineServices;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The waits that keep the holders of LOCK, FOR UPDATE and FOR SHARE from a needless 40001. */
final class ExplicitLockWaits {
  /** The blocker of a session that waits for a job. */
  private static final int NO_SESSION = 0;

  private ExplicitLockWaits() {}

  /**
   * As {@link #awaitHolders}, before a change that is bound to {@code catalog} has any effect. With
   * a lock timeout, by which the client asks to give way, it waits for all other writers too.
   */
  static void awaitHoldersBefore(
      EngineServices services,
      KvTransaction transaction,
      Catalog catalog,
      Supplier<BoundStatement.SchemaChange> binder) {
    Catalog predicted;
    try {
      predicted = services.schemaChanger().predictCatalog(binder.get(), catalog);
    } catch (MuroException _) {
      // The change reports its error under the catalog's lock.
      return;
    }
    awaitHolders(transaction, catalog, predicted);
    Duration lockTimeout = CancellationScope.getLockTimeout();
    List<Span> spans =
        lockTimeout.isPositive() ? listConflictingSpans(catalog, predicted) : List.of();
    if (!spans.isEmpty()) {
      services.rewrites().getOpenWriters().awaitWriters(spans, transaction, lockTimeout);
    }
  }

  /**
   * Waits for the present holders of explicit locks on the tables of {@code before} that {@code
   * after} replaces.
   */
  static void awaitHolders(KvTransaction transaction, Catalog before, Catalog after) {
    List<ReadRequest> scans =
        listReplacedSpans(before, after).stream()
            .<ReadRequest>map(span -> new ReadRequest.Scan(span, false, 1, 1))
            .toList();
    if (!scans.isEmpty()) {
      Futures.await(transaction.lockSpans(scans, true, ReadMode.EXCLUSION));
    }
  }

  /** Adds the tables that get other triggers or a new reference, which fails their writers too. */
  private static List<Span> listConflictingSpans(Catalog before, Catalog after) {
    Stream<TableDescriptor> triggerTables =
        before.tables().values().stream()
            .filter(
                table ->
                    !Triggers.listTriggers(before, table.name())
                        .equals(Triggers.listTriggers(after, table.name())));
    Map<Integer, Long> earlierCounts = countReferences(before);
    Stream<TableDescriptor> targets =
        countReferences(after).entrySet().stream()
            .filter(entry -> entry.getValue() > earlierCounts.getOrDefault(entry.getKey(), 0L))
            .flatMap(entry -> Stream.ofNullable(before.tables().get(entry.getKey())));
    return Stream.concat(
            listReplacedSpans(before, after).stream(),
            Stream.concat(
                    before.objects().equals(after.objects()) ? Stream.empty() : triggerTables,
                    targets)
                .filter(table -> !Schemas.isTemporary(before, table.name()))
                .flatMap(table -> table.listSpans().stream()))
        .toList();
  }

  /** Returns the number of foreign keys by the identifier of the referenced table. */
  private static Map<Integer, Long> countReferences(Catalog catalog) {
    return catalog.tables().values().stream()
        .flatMap(table -> table.foreignKeys().stream())
        .collect(
            Collectors.groupingBy(
                ForeignKey::referencedTableId, TreeMap::new, Collectors.counting()));
  }

  private static List<Span> listReplacedSpans(Catalog before, Catalog after) {
    return before.tables().values().stream()
        .filter(table -> !table.equals(after.tables().get(table.id())))
        .filter(table -> !Schemas.isTemporary(before, table.name()))
        .flatMap(table -> table.listSpans().stream())
        .toList();
  }

  /** Returns whether the session {@code processId} waits for itself, or for a job, which may. */
  static boolean isDeadlocked(EngineServices services, int processId) {
    Instant now = Instant.EPOCH.plusNanos(services.clock().getWallNanos());
    Set<Integer> reached = new HashSet<>();
    Deque<Integer> pending = new ArrayDeque<>(List.of(processId));
    while (!pending.isEmpty()) {
      services.cluster().listBlockingProcessIds(pending.remove(), now).stream()
          .filter(reached::add)
          .forEach(pending::add);
    }
    return reached.contains(processId) || reached.contains(NO_SESSION);
  }
}
