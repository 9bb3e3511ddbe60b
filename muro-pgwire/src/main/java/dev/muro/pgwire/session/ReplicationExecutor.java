package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.ReplicationSession;
import dev.muro.pgwire.engine.ReplicationStream;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.protocol.FormatCodes;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.pgwire.replication.ReplicationCommand;
import dev.muro.pgwire.replication.ReplicationParser;
import dev.muro.pgwire.replication.StreamSender;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.CurrentRole;
import dev.muro.types.ExportedSnapshot;
import dev.muro.types.Lsns;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlType;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the {@link ReplicationCommand}s of a connection with {@code replication=database}. */
final class ReplicationExecutor {
  private static final TransactionOptions EXPORT_OPTIONS =
      new TransactionOptions(true, true, false, false, Duration.ZERO, true, null);

  private final SessionServices services;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final TransactionController transactions;

  /** Has the snapshot of the slot that the previous command has created. */
  private @Nullable EngineTransaction exporter;

  private @Nullable String exportedSnapshotId;

  ReplicationExecutor(
      SessionServices services,
      MessageReader reader,
      MessageWriter writer,
      TransactionController transactions) {
    this.services = services;
    this.reader = reader;
    this.writer = writer;
    this.transactions = transactions;
  }

  /** Fails with 42501 unless the role that has logged in may replicate. */
  void checkLogin() {
    getSlots().checkRole(getLoginId());
  }

  /** Executes {@code text} and returns true, unless it is SQL. */
  boolean tryExecute(String text) {
    endExport();
    ReplicationCommand command = ReplicationParser.tryParse(text);
    if (command == null) {
      return false;
    }

    if (transactions.getState().status() == SessionState.Status.FAILED_BLOCK) {
      throw new MuroException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
    // No replay may repeat the command.
    transactions.releaseOutput();
    checkLogin();
    switch (command) {
      case ReplicationCommand.IdentifySystem _ -> identifySystem();
      case ReplicationCommand.CreateSlot create -> createSlot(create);
      case ReplicationCommand.DropSlot(String name, boolean waitsForOwner) -> {
        getSlots().dropSlot(name, waitsForOwner);
        writer.writeCommandComplete("DROP_REPLICATION_SLOT");
      }
      case ReplicationCommand.StartReplication start -> streamChanges(start);
    }
    return true;
  }

  /** Ends the snapshot of CREATE_REPLICATION_SLOT, if there is one. */
  void endExport() {
    if (exporter != null) {
      exporter.rollback();
    }
    exporter = null;
    exportedSnapshotId = null;
  }

  private void identifySystem() {
    writeRow(
        List.of(
            new ResultColumn("systemid", SqlType.TEXT),
            new ResultColumn("timeline", SqlType.INT4),
            new ResultColumn("xlogpos", SqlType.TEXT),
            new ResultColumn("dbname", SqlType.TEXT)),
        Long.toString(getSlots().getSystemId() & Long.MAX_VALUE),
        1L,
        Lsns.format(getSlots().readCurrentLsn()),
        getSettings().getValue(SessionValues.DATABASE));
    writer.writeCommandComplete("IDENTIFY_SYSTEM");
  }

  private void createSlot(ReplicationCommand.CreateSlot create) {
    ReplicationSession slots = getSlots();
    boolean isInBlock = transactions.getState().status() != SessionState.Status.NO_BLOCK;
    long lsn =
        switch (create.action()) {
          case NOTHING -> slots.createSlot(create.name(), create.plugin(), create.isTemporary());
          case EXPORT -> {
            requireState(!isInBlock, "(SNAPSHOT 'export') must not be called inside a transaction");
            yield slots.createSlot(
                create.name(), create.plugin(), create.isTemporary(), this::exportSnapshot);
          }
          case USE -> {
            requireState(
                isInBlock && !transactions.hasEngineTransaction(),
                "(SNAPSHOT 'use') must be called inside a transaction, before any query");
            yield slots.createSlot(
                create.name(),
                create.plugin(),
                create.isTemporary(),
                () -> transactions.getOrBeginOpenTransaction().exportSnapshot().timestamp());
          }
        };
    writeRow(
        Stream.of("slot_name", "consistent_point", "snapshot_name", "output_plugin")
            .map(name -> new ResultColumn(name, SqlType.TEXT))
            .toList(),
        create.name(),
        Lsns.format(lsn),
        exportedSnapshotId,
        create.plugin());
    writer.writeCommandComplete("CREATE_REPLICATION_SLOT");
  }

  private static void requireState(boolean isValid, String requirement) {
    if (!isValid) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION, "CREATE_REPLICATION_SLOT ... " + requirement);
    }
  }

  private long exportSnapshot() {
    EngineTransaction transaction = services.engine().begin(EXPORT_OPTIONS);
    exporter = transaction;
    ExportedSnapshot snapshot = transaction.exportSnapshot();
    exportedSnapshotId = snapshot.id();
    return snapshot.timestamp();
  }

  private void streamChanges(ReplicationCommand.StartReplication start) {
    if (transactions.getState().status() != SessionState.Status.NO_BLOCK) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "START_REPLICATION cannot run inside a transaction block");
    }
    ReplicationStream.Options options =
        new ReplicationStream.Options(
            start.publicationNames(), start.isBinary(), getSettings().getTimeZone());
    try (ReplicationStream stream =
        getSlots().startStream(start.slotName(), start.lsn(), getLoginId(), options)) {
      services
          .engine()
          .getAuditLog()
          .recordEvent(
              "replication",
              AuditLog.describeStatement(
                  getSettings().getValues(),
                  "START_REPLICATION SLOT %s (publication_names %s)"
                      .formatted(start.slotName(), start.publicationNames())));
      new StreamSender(reader, writer, services.clock(), stream).sendStream();
    }
    writer.writeCommandComplete("COPY 0");
    writer.writeCommandComplete("START_REPLICATION");
  }

  private void writeRow(List<ResultColumn> columns, @Nullable Object... values) {
    writer.writeRowDescription(columns, FormatCodes.ALL_TEXT);
    writer
        .createRowWriter(columns, FormatCodes.ALL_TEXT, ZoneOffset.UTC, Integer.MAX_VALUE)
        .writeRow(values);
  }

  private ReplicationSession getSlots() {
    return transactions.getObjects().getSlots();
  }

  private Settings getSettings() {
    return transactions.getState().settings();
  }

  private int getLoginId() {
    return CurrentRole.getLogin(getSettings().getValues()).id();
  }
}
