package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/** The outcomes of the inserts into one table, which may be dropped and created again. */
final class InsertHistory {
  private record Acknowledgement(long timeNanos, int tableId) {}

  private final String tableName;
  private final ToIntFunction<TableDescriptor> incarnation;
  private final LongSupplier clock;
  private final Map<Long, Acknowledgement> acknowledgements = new TreeMap<>();
  private final Set<Long> refusedIds = new HashSet<>();
  private final Set<Long> observedIds = new HashSet<>();
  private long nextId;

  /** Creates a history in which {@code incarnation} tells a table from its dropped predecessors. */
  InsertHistory(String tableName, ToIntFunction<TableDescriptor> incarnation, LongSupplier clock) {
    this.incarnation = incarnation;
    this.tableName = tableName;
    this.clock = clock;
  }

  int getAcknowledgedCount() {
    return acknowledgements.size();
  }

  /** Starts {@code insert} with a new primary key, and records its outcome. */
  CompletableFuture<?> recordInsert(LongFunction<CompletableFuture<SqlSession.Result>> insert) {
    long id = nextId++;
    return insert
        .apply(id)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                int tableId = incarnation.applyAsInt(result.catalog().getTable(tableName));
                acknowledgements.put(id, new Acknowledgement(clock.getAsLong(), tableId));
              } else if (Futures.unwrap(failure) instanceof MuroException error
                  && error.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN
                  && error.getSqlState() != SqlState.CONNECTION_FAILURE) {
                refusedIds.add(id);
              }
            });
  }

  /** Checks a snapshot that must reflect all that was acknowledged before {@code freshAtNanos}. */
  void checkContents(TableAudit.Contents contents, long freshAtNanos) {
    Optional<Integer> tableId =
        contents.catalog().findTable(tableName).map(incarnation::applyAsInt);
    if (tableId.isEmpty()) {
      return;
    }
    Set<Long> ids = new HashSet<>();
    contents.tables().get(tableName).forEach(row -> ids.add(row.getFirst()));
    observedIds.addAll(ids);
    acknowledgements.forEach(
        (id, acknowledgement) -> {
          boolean inThisTable = acknowledgement.tableId() == tableId.get();
          if (!inThisTable || acknowledgement.timeNanos() < freshAtNanos) {
            assertThat(ids.contains(id))
                .as("presence of row %d with %s in table %d", id, acknowledgement, tableId.get())
                .isEqualTo(inThisTable);
          }
        });
    assertThat(refusedIds).as("refused rows of %s", tableName).noneMatch(observedIds::contains);
  }
}
