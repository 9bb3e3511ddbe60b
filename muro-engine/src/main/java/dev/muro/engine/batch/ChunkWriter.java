package dev.muro.engine.batch;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.transaction.ReadOnlyTransaction;
import dev.muro.jobs.JobFence;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.replica.Layout;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs a batch's query once, and stores its rows in chunks that each belong to one group. */
final class ChunkWriter {
  /** Keeps a chunk's commit a short task of the node loop. */
  private static final int MAX_CHUNK_ROWS = 250;

  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** The heap size of the rows that are located and committed together. */
  private static final int PAGE_BYTES = 4 << 20;

  /**
   * All chunks are stored in one group. This admits about 100 million rows of a key and an amount.
   */
  private static final long MAX_BATCH_BYTES = 1L << 30;

  private static final int VALUE_OVERHEAD_BYTES = 16;

  private static final class OpenChunk {
    final Bytes firstKey;
    final List<@Nullable Object[]> rows = new ArrayList<>();
    long heapBytes;

    OpenChunk(Bytes firstKey) {
      this.firstKey = firstKey;
    }
  }

  private final EngineServices services;
  private final ChunkStore store;
  private final JobFence fence;
  private final CompiledStatement query;
  private final Bytes prefix;
  private final List<SqlType> parameterTypes;
  private final @Nullable RowLocator locator;
  private final Span anchors;
  private final Map<GroupId, OpenChunk> openChunks = new LinkedHashMap<>();
  private final List<KeyValue> unwrittenChunks = new ArrayList<>();
  private long chunkCount;
  private long totalBytes;

  ChunkWriter(
      EngineServices services,
      ChunkStore store,
      JobFence fence,
      CompiledStatement query,
      Bytes prefix) {
    this.services = services;
    this.store = store;
    this.fence = fence;
    this.query = query;
    this.prefix = prefix;
    parameterTypes = listParameterTypes(query);
    locator = RowLocator.findLocator(query).orElse(null);
    anchors = locator == null ? StorageKeys.createSpan(ChunkStore.KEY_SPACE_ID) : locator.getSpan();
  }

  /** Returns the array type of each result column of {@code query}, or fails with 0A000. */
  static List<SqlType> listParameterTypes(CompiledStatement query) {
    return query.getResultColumns().orElseThrow().stream()
        .map(column -> column.type().withoutModifiers().getArrayType())
        .toList();
  }

  /** Blocks until all chunks are committed. Call it once. */
  BatchRecord.Chunks storeChunks(StatementContext context) {
    Catalog catalog = query.getSchema().catalog();
    EngineTransaction transaction =
        new ReadOnlyTransaction(
            services, new TransactionOptions(true, true, true, false, Duration.ZERO, null));
    try (StatementResult result = transaction.execute(query, context);
        KvSnapshot snapshot =
            Futures.await(store.client().beginFixedSnapshot(catalog.version(), List.of(anchors)))) {
      for (var rows = fetchPage(result); ; rows = fetchPage(result)) {
        addRows(rows, new TableReader(catalog, snapshot, services.hints()));
        if (rows.stream().mapToLong(this::estimateHeapBytes).sum() < PAGE_BYTES) {
          break;
        }
      }
    } finally {
      transaction.rollback();
    }
    closeAllChunks();
    return new BatchRecord.Chunks(parameterTypes, anchors, chunkCount);
  }

  /** Returns rows of less than {@link #PAGE_BYTES} only at the end of {@code result}. */
  private List<@Nullable Object[]> fetchPage(StatementResult result) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (long heapBytes = 0; heapBytes < PAGE_BYTES; ) {
      @Nullable Object[] row = result.fetchRow();
      if (row == null) {
        break;
      }
      rows.add(row.clone());
      heapBytes += estimateHeapBytes(row);
    }
    return rows;
  }

  private long estimateHeapBytes(@Nullable Object[] row) {
    long heapBytes = VALUE_OVERHEAD_BYTES;
    for (int column = 0; column < parameterTypes.size(); column++) {
      heapBytes += Values.estimateHeapBytes(row[column]);
    }
    return heapBytes;
  }

  private void addRows(List<@Nullable Object[]> rows, TableReader reader) {
    Layout layout = services.directory().getLayout();
    List<Bytes> keys =
        locator == null
            ? Collections.nCopies(rows.size(), anchors.start())
            : locator.locateRows(rows, reader, layout);
    for (int index = 0; index < rows.size(); index++) {
      Bytes key = keys.get(index);
      GroupId group = layout.locateKey(key).getGroupId();
      OpenChunk chunk = openChunks.computeIfAbsent(group, _ -> new OpenChunk(key));
      chunk.rows.add(rows.get(index));
      chunk.heapBytes += estimateHeapBytes(rows.get(index));
      if (chunk.rows.size() == MAX_CHUNK_ROWS || chunk.heapBytes >= MAX_CHUNK_BYTES) {
        openChunks.remove(group);
        encodeChunk(chunk);
      }
    }
    if (openChunks.values().stream().mapToLong(chunk -> chunk.heapBytes).sum() > PAGE_BYTES) {
      closeAllChunks();
    } else {
      flushChunks();
    }
  }

  private void closeAllChunks() {
    openChunks.values().forEach(this::encodeChunk);
    openChunks.clear();
    flushChunks();
  }

  private void flushChunks() {
    if (!unwrittenChunks.isEmpty()) {
      store.writeChunks(fence, unwrittenChunks);
    }
    unwrittenChunks.clear();
  }

  private void encodeChunk(OpenChunk chunk) {
    @Nullable Object[] arrays = new Object[parameterTypes.size()];
    for (int column = 0; column < arrays.length; column++) {
      List<@Nullable Object> elements = new ArrayList<>(chunk.rows.size());
      for (@Nullable Object[] row : chunk.rows) {
        elements.add(row[column]);
      }
      arrays[column] = SqlArray.of(elements);
    }
    Bytes value = RowCodec.encode(arrays);
    totalBytes += value.length();
    if (totalBytes > MAX_BATCH_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of a batch's query exceed %d bytes; select only keys, or divide the batch"
              .formatted(MAX_BATCH_BYTES));
    }
    unwrittenChunks.add(
        new KeyValue(
            new BytesWriter()
                .writeRaw(prefix)
                .writeRaw(chunk.firstKey)
                .writeLong(chunkCount++)
                .toBytes(),
            value));
  }
}
