package dev.muro.schema.sequence;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.SuspendedCounter;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.schema.sequence.SequenceAllocator.Counter;
import dev.muro.schema.sequence.SequenceAllocator.Fallback;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Gives restored sequences new counters. A node can still have a block of the original counter from
 * after the restored time, whose values the restored counter would issue again.
 */
public final class RestoredCounters {
  private static final int COUNTERS_PER_TRANSACTION = 512;

  /** Differs between any two restores into one cluster, and so do the identifiers. */
  private final long schemaVersion;

  private RestoredCounters(long schemaVersion) {
    this.schemaVersion = schemaVersion;
  }

  /**
   * Copies the counters of {@code catalog} with {@code schemaVersion}, and returns a catalog that
   * uses the copies. Blocks.
   */
  public static Catalog replaceCounters(KvClient client, Catalog catalog, long schemaVersion) {
    RestoredCounters counters = new RestoredCounters(schemaVersion);
    catalog.listObjects(SequenceDescriptor.class).stream()
        .gather(Gatherers.windowFixed(COUNTERS_PER_TRANSACTION))
        .forEach(
            sequences ->
                Transactions.runWithRetries(
                    client,
                    schemaVersion,
                    transaction -> {
                      counters.copyCounters(transaction, sequences);
                      return true;
                    }));
    return catalog.withObjects(catalog.objects().stream().map(counters::convertObject).toList());
  }

  private void copyCounters(KvTransaction transaction, List<SequenceDescriptor> sequences) {
    List<ReadResult> results =
        Futures.await(
            transaction.read(
                sequences.stream()
                    .flatMap(
                        sequence ->
                            Stream.of(
                                sequence.getCounterKey(),
                                SystemKeys.createLegacyCounterKey(sequence.counterId())))
                    .<ReadRequest>map(ReadRequest.Get::new)
                    .toList()));
    for (int index = 0; index < sequences.size(); index++) {
      Bytes current = results.get(2 * index).getValue();
      Bytes stored = current != null ? current : results.get(2 * index + 1).getValue();
      if (stored != null) {
        transaction.put(
            convertSequence(sequences.get(index)).getCounterKey(),
            SequenceCounters.COUNTER_CODEC.encode(
                convertCounter(SequenceCounters.COUNTER_CODEC.decode(stored))));
      }
    }
  }

  /** Also removes the references to nodes, which belong to the original cluster. */
  private Counter convertCounter(Counter stored) {
    return new Counter(
        stored.value(),
        stored.isCalled(),
        stored.epoch(),
        List.of(),
        stored.fallbacks().stream()
            .map(
                fallback ->
                    new Fallback(
                        convertSequence(fallback.definition()),
                        fallback.value(),
                        fallback.isUnused(),
                        0))
            .toList(),
        null);
  }

  private SchemaObject convertObject(SchemaObject object) {
    return switch (object) {
      case SequenceDescriptor sequence -> convertSequence(sequence);
      case SuspendedCounter(long counterId) -> new SuspendedCounter(convertId(counterId));
      default -> object;
    };
  }

  private SequenceDescriptor convertSequence(SequenceDescriptor sequence) {
    return sequence.withCounter(convertId(sequence.counterId()), sequence.firstValue());
  }

  private long convertId(long counterId) {
    return new SplittableRandom(counterId + schemaVersion).nextLong();
  }
}
