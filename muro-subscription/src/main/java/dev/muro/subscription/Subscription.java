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
 * @param listedAtLsn the source's position before it listed {@code tables}
 * @param nextTableId the identifier of the next added table
 * @param skippedLsn that of the commit which SKIP has named, or 0
 */
record Subscription(
    ConnectionString connection,
    List<String> publications,
    @Nullable String slotName,
    int ownerId,
    List<Table> tables,
    long listedAtLsn,
    int nextTableId,
    long skippedLsn) {
  static final Codec<Subscription> CODEC = Codec.ofStored(Subscription.class);

  /**
   * A followed table. It gets a new {@code id} if it is removed and added again. The source's
   * changes name it by {@code sourceOid}, which outlasts a rename.
   */
  record Table(int id, int sourceOid, TableName name, boolean needsCopy) {}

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

  /** Returns this definition with exactly the {@code published} tables. */
  Subscription withTables(SourceConnection.PublishedTables published, boolean copiesNewTables) {
    Map<Integer, Table> known = new HashMap<>();
    tables.forEach(table -> known.put(table.sourceOid, table));
    List<Table> result = new ArrayList<>();
    int nextId = nextTableId;
    for (Map.Entry<Integer, TableName> entry : published.namesByOid().entrySet()) {
      Table table = known.get(entry.getKey());
      result.add(
          new Table(
              table == null ? nextId++ : table.id,
              entry.getKey(),
              entry.getValue(),
              table == null ? copiesNewTables : table.needsCopy));
    }
    return new Subscription(
        connection, publications, slotName, ownerId, result, published.lsn(), nextId, skippedLsn);
  }

  Subscription withSource(ConnectionString newConnection, List<String> newPublications) {
    return new Subscription(
        newConnection,
        newPublications,
        slotName,
        ownerId,
        tables,
        listedAtLsn,
        nextTableId,
        skippedLsn);
  }

  Subscription withSlotName(@Nullable String name) {
    return new Subscription(
        connection, publications, name, ownerId, tables, listedAtLsn, nextTableId, skippedLsn);
  }

  Subscription withOwnerId(int id) {
    return new Subscription(
        connection, publications, slotName, id, tables, listedAtLsn, nextTableId, skippedLsn);
  }

  Subscription withSkippedLsn(long lsn) {
    return new Subscription(
        connection, publications, slotName, ownerId, tables, listedAtLsn, nextTableId, lsn);
  }
}
