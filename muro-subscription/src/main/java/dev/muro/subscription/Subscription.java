package dev.muro.subscription;

import dev.muro.common.Codec;
import dev.muro.jobs.JobRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a subscription, which is the payload of its job.
 *
 * @param slotName null if no slot at the source belongs to it
 * @param nextTableId the identifier of the next added table
 * @param skippedLsn that of the commit which SKIP has named, or 0
 */
record Subscription(
    ConnectionString connection,
    List<String> publications,
    @Nullable String slotName,
    int ownerId,
    List<Table> tables,
    int nextTableId,
    long skippedLsn) {
  static final Codec<Subscription> CODEC = Codec.ofStored(Subscription.class);

  /** A followed table. It gets a new {@code id} if it is removed and added again. */
  record Table(int id, TableName name, boolean needsCopy) {}

  /** The name of a table at both the source and the target. */
  record TableName(String schema, String name) {
    String toSql() {
      return SourceConnection.quoteIdentifier(schema)
          + "."
          + SourceConnection.quoteIdentifier(name);
    }

    @Override
    public String toString() {
      return schema + "." + name;
    }
  }

  static Subscription of(JobRecord job) {
    return CODEC.decode(job.payload());
  }

  /** Returns this definition with exactly the tables {@code names}. */
  Subscription withTables(List<TableName> names, boolean copiesNewTables) {
    Map<TableName, Table> known = new HashMap<>();
    tables.forEach(table -> known.put(table.name, table));
    List<Table> result = new ArrayList<>();
    int nextId = nextTableId;
    for (TableName name : names) {
      Table table = known.get(name);
      result.add(table == null ? new Table(nextId++, name, copiesNewTables) : table);
    }
    return new Subscription(
        connection, publications, slotName, ownerId, result, nextId, skippedLsn);
  }

  Subscription withSource(ConnectionString newConnection, List<String> newPublications) {
    return new Subscription(
        newConnection, newPublications, slotName, ownerId, tables, nextTableId, skippedLsn);
  }

  Subscription withSlotName(@Nullable String name) {
    return new Subscription(
        connection, publications, name, ownerId, tables, nextTableId, skippedLsn);
  }

  Subscription withOwnerId(int id) {
    return new Subscription(
        connection, publications, slotName, id, tables, nextTableId, skippedLsn);
  }

  Subscription withSkippedLsn(long lsn) {
    return new Subscription(connection, publications, slotName, ownerId, tables, nextTableId, lsn);
  }
}
