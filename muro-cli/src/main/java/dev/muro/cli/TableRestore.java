package dev.muro.cli;

import dev.muro.backup.ArchivedState;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.pgwire.copy.CopyFormatter;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.storage.Store;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.table.read.TableCursor;
import dev.muro.types.Identifiers;
import dev.muro.types.StoredNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Copies one table of a backup into a running cluster, as an ordinary client's transaction. */
record TableRestore(
    BackupLocation location, @Nullable Instant time, String tableName, String newName) {
  /** Returns the restored time. The table's data is staged below the temporary directory. */
  Instant restoreTable(Connection connection) throws IOException, SQLException {
    Path directory = Files.createTempDirectory("muro-restore");
    try (BackupRepository repository = new BackupRepository(location);
        Store store = RocksStore.open(directory.resolve("store"))) {
      ArchivedState state = new ArchivedState(repository, time, store);
      Catalog catalog = state.readCatalog();
      TableDescriptor table = catalog.getTable(tableName);
      List<Integer> columnIndexes =
          IntStream.range(0, table.columns().size())
              .filter(index -> !table.columns().get(index).hidden())
              .boxed()
              .toList();
      connection.setAutoCommit(false);
      try (Statement statement = connection.createStatement()) {
        // A name that is taken, or a missing type, fails before the long extraction.
        String creation = formatCreation(table, columnIndexes);
        statement.execute(creation);
        connection.rollback();
        TableCursor cursor = state.extractTable(catalog, table);
        statement.execute(creation);
        copyRows(
            cursor,
            columnIndexes,
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + StoredNames.quoteName(newName) + " FROM STDIN"));
      }
      connection.commit();
      return state.getTime();
    } finally {
      ClusterDirectory.deleteRecursively(directory);
    }
  }

  private String formatCreation(TableDescriptor table, List<Integer> columnIndexes) {
    List<String> elements = new ArrayList<>();
    for (int index : columnIndexes) {
      ColumnDescriptor column = table.columns().get(index);
      elements.add(
          Identifiers.quoteIfNeeded(column.name())
              + " "
              + column.type()
              + (column.notNull() ? " NOT NULL" : ""));
    }
    if (columnIndexes.containsAll(table.primaryKey())) {
      elements.add(
          table.primaryKey().stream()
              .map(index -> Identifiers.quoteIfNeeded(table.columns().get(index).name()))
              .collect(Collectors.joining(", ", "PRIMARY KEY (", ")")));
    }
    return "CREATE TABLE "
        + StoredNames.quoteName(newName)
        + " ("
        + String.join(", ", elements)
        + ")";
  }

  private static void copyRows(TableCursor cursor, List<Integer> columnIndexes, CopyIn copy)
      throws SQLException {
    CopyFormatter formatter = new CopyFormatter(CopyOptions.TEXT, new BitSet(), ZoneOffset.UTC);
    for (List<TableCursor.Match> page = cursor.readNext(1024);
        page != null;
        page = cursor.readNext(1024)) {
      for (TableCursor.Match match : page) {
        byte[] line =
            formatter.formatLine(
                columnIndexes.stream().map(Arrays.asList(match.getRow())::get).toArray(),
                columnIndexes.size());
        copy.writeToCopy(line, 0, line.length);
      }
    }
    copy.endCopy();
  }
}
