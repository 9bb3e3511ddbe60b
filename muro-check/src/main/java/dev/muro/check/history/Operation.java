package dev.muro.check.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A call with its arguments and results. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Operation
    permits LedgerOperation,
        Operation.ListTransaction,
        Operation.Transfer,
        Operation.Audit,
        Operation.Booking,
        Operation.BatchInsert,
        Operation.BatchAudit,
        Operation.GroupMove,
        Operation.SchemaChange,
        Operation.Claim,
        Operation.Payout {
  Call call();

  /** Returns whether the operation writes when it succeeds. */
  boolean hasWrites();

  /** Returns the session's {@code muro.max_staleness}, where it is not always 0. */
  default long maxStalenessMicros() {
    return 0;
  }

  /** Returns one entry per result: the timestamp in its stale-read notice, or null without one. */
  default List<@Nullable Long> listStaleMarks() {
    return List.of();
  }

  /**
   * Reads of and appends to lists. It has every append that was planned, and the reads that were
   * answered.
   */
  record ListTransaction(Call call, long maxStalenessMicros, List<ListStep> steps)
      implements Operation {
    @Override
    public boolean hasWrites() {
      return steps.stream().anyMatch(ListStep.Append.class::isInstance);
    }

    public List<ListStep.Read> listReads() {
      return steps.stream()
          .filter(ListStep.Read.class::isInstance)
          .map(ListStep.Read.class::cast)
          .toList();
    }

    @Override
    public List<@Nullable Long> listStaleMarks() {
      return listReads().stream().<@Nullable Long>map(ListStep.Read::staleAsOfMicros).toList();
    }
  }

  /** Updates two balances and inserts one entry for each. */
  record Transfer(Call call, long fromAccount, long toAccount, long amount) implements Operation {
    @Override
    public boolean hasWrites() {
      return true;
    }
  }

  /**
   * Totals over all accounts and entries from one transaction; {@code totals} null if it failed.
   */
  record Audit(
      Call call, long maxStalenessMicros, @Nullable Long staleAsOfMicros, @Nullable Totals totals)
      implements Operation {
    @Override
    public boolean hasWrites() {
      return false;
    }

    @Override
    public List<@Nullable Long> listStaleMarks() {
      return totals == null ? List.of() : Collections.singletonList(staleAsOfMicros);
    }
  }

  /**
   * An audit's result.
   *
   * @param unbalancedAccountCount accounts whose balance is negative, or not the opening one plus
   *     their entries
   */
  record Totals(
      long accountCount,
      long balanceSum,
      long entryCount,
      long entrySum,
      long unbalancedAccountCount) {}

  /** Counts the bookings of a slot by a predicate, then inserts one that stores the count. */
  record Booking(Call call, long slot) implements Operation {
    @Override
    public boolean hasWrites() {
      return true;
    }
  }

  /** Inserts {@code rowCount} rows in one statement. */
  record BatchInsert(Call call, int rowCount) implements Operation {
    @Override
    public boolean hasWrites() {
      return true;
    }
  }

  /** A default read of the number of rows of each {@link BatchInsert}, by its call's id. */
  record BatchAudit(Call call, Map<Long, Integer> rowCounts) implements Operation {
    @Override
    public boolean hasWrites() {
      return false;
    }

    @Override
    public List<@Nullable Long> listStaleMarks() {
      return call.wasAcknowledged() ? Collections.singletonList(null) : List.of();
    }
  }

  /** Splits or merges the replica groups of a table. It writes no row. */
  record GroupMove(Call call, String table) implements Operation {
    @Override
    public boolean hasWrites() {
      return false;
    }
  }

  /** Drops or builds the index that bookings count through, or changes a table's layout. */
  record SchemaChange(Call call, String sql) implements Operation {
    @Override
    public boolean hasWrites() {
      return true;
    }
  }

  /** Inserts a row with a unique name that clients at other sites insert at the same time. */
  record Claim(Call call, String name) implements Operation {
    @Override
    public boolean hasWrites() {
      return true;
    }
  }

  /** Claims an order that has no payout, and inserts one. */
  record Payout(Call call) implements Operation {
    @Override
    public boolean hasWrites() {
      return true;
    }
  }
}
