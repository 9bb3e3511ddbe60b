package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Codec;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.SpanPass;
import dev.muro.schema.rewrite.RewriteProtocol.Chunk;
import dev.muro.schema.rewrite.RewriteProtocol.PassResult;
import dev.muro.schema.rewrite.RewriteProtocol.RunPass;
import dev.muro.schema.store.CatalogCache;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvSnapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One pass of a rewrite over all rows of its tables: its spans, its result and its checkpoint. */
final class RewritePass implements SpanPass.Observer<PassResult> {
  private record Checkpoint(
      long phaseVersion, List<Chunk> chunks, long writtenBytes, long timestamp) {
    static final Codec<Checkpoint> CODEC = Codec.ofStored(Checkpoint.class);
  }

  private final CatalogCache cache;
  private final JobContext execution;
  private final SpanPass<RunPass, PassResult> backfill;
  private final RewriteJob job;
  private final TableBackfill.Pass pass;

  /** By the key space at whose leaders the table's rows are processed. */
  private final Map<Integer, Integer> tableIds = new LinkedHashMap<>();

  private PassResult result = PassResult.EMPTY;

  RewritePass(
      CatalogCache cache,
      JobContext execution,
      SpanPass<RunPass, PassResult> backfill,
      Catalog catalog,
      RewriteJob job,
      TableBackfill.Pass pass) {
    this.cache = cache;
    this.execution = execution;
    this.backfill = backfill;
    this.job = job;
    this.pass = pass;
    for (TableDescriptor table : Rewrites.listTables(catalog, job.id())) {
      new TableBackfill(catalog, table, pass)
          .findSourceKeySpace()
          .ifPresent(source -> tableIds.put(source, table.id()));
    }
  }

  /** Continues from the job's checkpoint. A cancelled or failed pass is incomplete. Blocks. */
  PassResult runPass() {
    List<Span> spans = listAllSpans();
    Checkpoint checkpoint = execution.findCheckpoint(Checkpoint.CODEC).orElse(null);
    if (checkpoint != null && checkpoint.phaseVersion() == job.phaseVersion()) {
      spans = toSpans(checkpoint.chunks());
      result = new PassResult(checkpoint.writtenBytes(), checkpoint.timestamp(), 0, null);
    }
    var _ = processSpans(spans, 0);
    if (result.failure() != null && pass == TableBackfill.Pass.TRIM) {
      // Without the shadow, readers would no longer skip the rows that are left.
      throw result.failure().toException();
    }
    return result;
  }

  /** Runs a read-only pass at {@code snapshot}, and returns its sum. Blocks. */
  long sumChecksums(KvSnapshot snapshot) {
    boolean isComplete = processSpans(listAllSpans(), snapshot.getTimestamp());
    if (result.failure() != null) {
      throw result.failure().toException();
    }
    if (!isComplete) {
      throw new MuroException(SqlState.QUERY_CANCELED, "the phase ended during pass " + pass);
    }
    return result.checksum();
  }

  boolean hasWork() {
    return !tableIds.isEmpty();
  }

  @Override
  public void addResult(PassResult stepResult) {
    result = result.addResult(stepResult);
  }

  /** Saves nothing for a read-only pass, whose snapshot ends with its owner. */
  @Override
  public void saveProgress(List<Span> remainingSpans) {
    if (!pass.isReadOnly()) {
      List<Chunk> chunks = remainingSpans.stream().map(this::toChunk).toList();
      execution.saveCheckpoint(
          Checkpoint.CODEC.encode(
              new Checkpoint(
                  job.phaseVersion(), chunks, result.writtenBytes(), result.timestamp())),
          backfill.estimateFraction(listAllSpans(), remainingSpans));
    }
  }

  /**
   * Returns whether the pass has failed, the phase has ended, or the job is undone and needs no
   * more copies.
   */
  @Override
  public boolean shouldStop() {
    RewriteJob current = cache.getCurrent().findRewrite(job.id());
    return result.failure() != null
        || current == null
        || current.phaseVersion() != job.phaseVersion()
        || (pass == TableBackfill.Pass.COPY && current.failure() != null);
  }

  private boolean processSpans(List<Span> spans, long snapshotTimestamp) {
    RunPass request =
        new RunPass(
            job.id(),
            job.phaseVersion(),
            pass,
            tableIds,
            execution.getJob().payload(),
            snapshotTimestamp);
    return backfill.processSpans(execution, request, spans, this);
  }

  private List<Span> listAllSpans() {
    return tableIds.keySet().stream()
        .map(source -> StorageKeys.createSpan(source, StorageKeys.ALL_SUFFIXES))
        .toList();
  }

  private Chunk toChunk(Span span) {
    return new Chunk(
        requireNonNull(tableIds.get(StorageKeys.getKeySpaceId(span.start()))),
        StorageKeys.getSuffixes(span));
  }

  private List<Span> toSpans(List<Chunk> chunks) {
    Map<Integer, Integer> sources = new LinkedHashMap<>();
    tableIds.forEach((source, tableId) -> sources.put(tableId, source));
    return chunks.stream()
        .map(
            chunk ->
                StorageKeys.createSpan(
                    requireNonNull(sources.get(chunk.tableId())), chunk.suffixes()))
        .toList();
  }
}
