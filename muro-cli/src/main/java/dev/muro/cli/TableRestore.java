package dev.muro.cli;

import dev.muro.backup.ArchivedState;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.pgwire.copy.CopyFormatter;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.storage.Store;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.table.read.TableCursor;
import dev.muro.types.NameString;
import dev.muro.types.StoredNames;
import dev.muro.types.format.TextFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** Copies one table of a backup into a running cluster, as an ordinary client's transaction. */
record TableRestore(
    BackupLocation location, @Nullable Instant time, String tableName, String newName) {
  /** The server's limit. A parameter may be twice as long. */
  private static final int MAX_COPY_RECORD_BYTES = 16 << 20;

  /** Returns the restored time. The table's data is staged below the temporary directory. */
  Instant restoreTable(Connection connection) throws IOException, SQLException {
    Path directory = Files.createTempDirectory("muro-restore");
    try (BackupRepository repository = new BackupRepository(location);
        Store store = RocksStore.open(directory.resolve("store"))) {
      ArchivedState state = new ArchivedState(repository, time, store);
      Catalog catalog = state.readCatalog();
      TableDescriptor table = findTable(catalog);
      RestoredTable copy =
          new RestoredTable(
              catalog,
              table,
              splitName(newName),
              new RestoredTablePlacement(catalog, table, state.mapSiteNames())
                  .findConstraint(connection));
      connection.setAutoCommit(false);
      try (Statement statement = connection.createStatement()) {
        // A name that is taken, or a missing type, fails before the long extraction.
        var _ = copy.createTable(statement);
        connection.rollback();
        TableCursor cursor = state.extractTable(catalog, copy.table());
        BackupSecrets.printWarnings(copy.createTable(statement));
        copyRows(cursor, copy, connection);
      }
      connection.commit();
      return state.getTime();
    } finally {
      ClusterDirectory.deleteRecursively(directory);
    }
  }

  private TableDescriptor findTable(Catalog catalog) {
    NameString name = splitName(tableName);
    return catalog
        .findTable(name.schema() == null ? tableName : StoredNames.join(name.schema(), name.name()))
        .orElseGet(() -> catalog.getTable(tableName));
  }

  /** Splits the unquoted {@code name} or {@code schema.name}. A schema's name has no dot. */
  private static NameString splitName(String text) {
    int dotIndex = text.indexOf('.');
    return new NameString(
        dotIndex < 0 ? null : text.substring(0, dotIndex), text.substring(dotIndex + 1));
  }

  private static void copyRows(TableCursor cursor, RestoredTable table, Connection connection)
      throws SQLException {
    CopyFormatter formatter = new CopyFormatter(CopyOptions.TEXT, new BitSet(), ZoneOffset.UTC);
    List<Integer> columnIndexes = table.listColumnIndexes();
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    String copySql = "COPY " + table.newName().toSql() + " FROM STDIN";
    CopyIn copy = copies.copyIn(copySql);
    for (List<TableCursor.Match> page = cursor.readNext(1024);
        page != null;
        page = cursor.readNext(1024)) {
      for (TableCursor.Match match : page) {
        Object[] row = columnIndexes.stream().map(Arrays.asList(match.getRow())::get).toArray();
        byte[] line = formatter.formatLine(row, row.length);
        if (line.length < MAX_COPY_RECORD_BYTES) {
          copy.writeToCopy(line, 0, line.length);
        } else {
          copy.endCopy();
          insertRow(row, table, connection);
          copy = copies.copyIn(copySql);
        }
      }
    }
    copy.endCopy();
  }

  private static void insertRow(@Nullable Object[] row, RestoredTable table, Connection connection)
      throws SQLException {
    try (PreparedStatement insertion =
        connection.prepareStatement(
            "INSERT INTO %s VALUES (?%s)"
                .formatted(table.newName().toSql(), ", ?".repeat(row.length - 1)))) {
      for (int index = 0; index < row.length; index++) {
        Object value = row[index];
        insertion.setObject(
            index + 1,
            value == null ? null : TextFormat.format(value, ZoneOffset.UTC),
            Types.OTHER);
      }
      insertion.execute();
    }
  }
}
