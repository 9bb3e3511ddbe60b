package dev.muro.table.hint;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import java.util.BitSet;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the entries of a global index from the rows that this site stores. A site that is cut off
 * from the index can then still find its own rows.
 */
public record SiteHintLoader(
    TableReader reader, KvSnapshot snapshot, TableDescriptor table, IndexDescriptor index) {
  private static final Logger LOG = LoggerFactory.getLogger(SiteHintLoader.class);
  private static final int PAGE_ROWS = 16_384;

  /** Passes each row's index key and suffix to {@code sink}. */
  public void scanRows(BiConsumer<Bytes, Bytes> sink) {
    for (Span span : snapshot.listSpansInSite(table.getClusteredIndex().getSpan())) {
      try {
        scanSpan(span, sink);
      } catch (GroupUnavailableException e) {
        LOG.info(
            "no hints of index {} from group {}: its copy is too old",
            index.name(),
            e.getGroupId());
      }
    }
  }

  private void scanSpan(Span span, BiConsumer<Bytes, Bytes> sink) {
    BitSet projection = new BitSet();
    index.listReadColumns().forEach(projection::set);
    table.primaryKey().forEach(projection::set);
    TableScan scan = new TableScan(table, table.getClusteredIndex(), projection, false, false);
    TableCursor cursor = reader.scanSuffixes(scan, StorageKeys.getSuffixes(span));
    for (var page = cursor.readNext(PAGE_ROWS); page != null; page = cursor.readNext(PAGE_ROWS)) {
      for (TableCursor.Match match : page) {
        if (IndexExpressions.hasEntry(index, match.getRow())) {
          sink.accept(
              IndexKeys.encodeEntry(table, index, Bytes.EMPTY, match.getRow()),
              IndexKeys.getSuffix(match.getRow()));
        }
      }
    }
  }
}
