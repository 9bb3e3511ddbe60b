package dev.muro.planner.statistics;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Sketches blocks of a table's rows on the node that stores them. Blocks its caller. */
final class BlockSketcher {
  /** Small, so that no read occupies a thread that transactions share for long. */
  private static final int ROWS_PER_READ = 512;

  /** A longer read has mostly waited. */
  private static final long MAX_CHARGED_NANOS = 5_000_000;

  private final KvClient client;
  private final Environment environment;

  BlockSketcher(KvClient client, Environment environment) {
    this.environment = environment;
    this.client = client;
  }

  StatisticsMessage.Sketched sketchBlocks(StatisticsMessage.Sketch request) {
    Catalog catalog = request.catalog();
    TableDescriptor table = catalog.getTable(request.tableId());
    BitSet projection = new BitSet();
    projection.set(0, table.columns().size());
    TableScan scan = new TableScan(table, table.getClusteredIndex(), projection, false, false);
    TableSketch sketch =
        new TableSketch(
            table.columns().size(),
            request.sampleSize(),
            Values.hash((long) request.blocks().getFirst().index()));
    List<Span> readSuffixes = new ArrayList<>();
    for (StatisticsMessage.Block block : request.blocks()) {
      try (KvSnapshot snapshot =
          Futures.await(
              client.beginFixedSnapshot(
                  KvClient.ANY_SCHEMA_VERSION, listSpans(table, block.suffixes())))) {
        TableCursor cursor =
            new TableReader(catalog, snapshot, KeyHints.NONE).scanSuffixes(scan, block.suffixes());
        readSuffixes.add(sketchBlock(cursor, block, request, sketch));
      }
    }
    return new StatisticsMessage.Sketched(sketch.encode(), readSuffixes);
  }

  /** Returns the keys of the rows of {@code table} in {@code suffixes}, in all its parts. */
  static List<Span> listSpans(TableDescriptor table, Span suffixes) {
    return table.layout().listKeySpaces().stream()
        .map(id -> StorageKeys.createSpan(id, suffixes))
        .toList();
  }

  private void pauseAfterWork(long workNanos) {
    long pauseNanos =
        environment
            .controls()
            .background()
            .chargeWork(BackgroundClass.STATISTICS, Math.min(workNanos, MAX_CHARGED_NANOS));
    LockSupport.parkNanos(pauseNanos);
  }

  /** Returns the suffixes that it has read. */
  private Span sketchBlock(
      TableCursor cursor,
      StatisticsMessage.Block block,
      StatisticsMessage.Sketch request,
      TableSketch sketch) {
    long readBytes = 0;
    long startNanos = environment.clock().getMonotonicNanos();
    for (var matches = cursor.readNext(ROWS_PER_READ);
        matches != null;
        matches = cursor.readNext(ROWS_PER_READ)) {
      for (TableCursor.Match match : matches) {
        readBytes +=
            (long) TableStatistics.ROW_OVERHEAD_BYTES
                + sketch.addRow(match.getRow(), block.index() % 2 == 0);
      }
      pauseAfterWork(environment.clock().getMonotonicNanos() - startNanos);
      startNanos = environment.clock().getMonotonicNanos();
      if (readBytes >= request.maxBlockBytes() && !matches.isEmpty()) {
        @Nullable Object[] lastRow = matches.getLast().getRow();
        Bytes lastKey = (Bytes) Objects.requireNonNull(lastRow[lastRow.length - 1]);
        return new Span(block.suffixes().start(), StorageKeys.getSuffix(lastKey).successor());
      }
    }
    return block.suffixes();
  }
}
