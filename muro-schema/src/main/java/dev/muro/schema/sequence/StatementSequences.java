package dev.muro.schema.sequence;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.SuspendedCounter;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.Bytes;
import dev.muro.schema.sequence.SequenceProtocol.Grant;
import dev.muro.schema.sequence.SequenceProtocol.ValueReturn;
import dev.muro.types.AttemptAccess;
import dev.muro.types.SequenceAccess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement's access to sequences, with the ordered values that it has prefetched. */
public final class StatementSequences implements SequenceAccess {
  private final SequenceAllocator allocator;
  private final LeaseholderClient leaseholders;
  private final Supplier<Catalog> catalogs;

  /** The number of values that a call requests if none is prefetched. */
  private final long fetchCount;

  /** The last grant of each counter. */
  private final Map<Long, GrantedValues> grants = new LinkedHashMap<>();

  StatementSequences(
      SequenceAllocator allocator,
      LeaseholderClient leaseholders,
      Supplier<Catalog> catalogs,
      long fetchCount) {
    this.allocator = allocator;
    this.leaseholders = leaseholders;
    this.catalogs = catalogs;
    this.fetchCount = fetchCount;
  }

  @Override
  public long getNextValue(String sequenceName, @Nullable AttemptAccess attempt) {
    Catalog catalog = catalogs.get();
    SequenceDescriptor sequence = catalog.getSequence(sequenceName);
    SuspendedCounter.checkNotSuspended(catalog, sequence);
    if (!sequence.isOrdered()) {
      return allocator.getBlockCache(sequence, catalog).takeValue(attempt);
    }
    GrantedValues values = findUnusedValues(sequence);
    if (values == null) {
      values =
          addGrant(
              sequence, leaseholders.requestValues(sequence, catalog.version(), fetchCount).get());
    }
    return values.takeValue(attempt);
  }

  @Override
  public Runnable prefetchValues(Map<String, Long> countsBySequenceName) {
    Catalog catalog = catalogs.get();
    Map<SequenceDescriptor, Supplier<Grant>> requests = new LinkedHashMap<>();
    countsBySequenceName.forEach(
        (name, count) ->
            catalog
                .findSequence(name)
                .filter(sequence -> sequence.isOrdered() && findUnusedValues(sequence) == null)
                .filter(sequence -> !SuspendedCounter.isSuspended(catalog, sequence))
                .ifPresent(
                    sequence ->
                        requests.put(
                            sequence,
                            leaseholders.requestValues(sequence, catalog.version(), count))));
    List<GrantedValues> prefetched = new ArrayList<>();
    requests.forEach((sequence, request) -> prefetched.add(addGrant(sequence, request.get())));
    return () -> prefetched.forEach(GrantedValues::returnUnusedValues);
  }

  /** Returns to their leaseholders the values that were fetched and not taken. */
  public void returnUnusedValues() {
    grants.values().forEach(GrantedValues::returnUnusedValues);
  }

  @Override
  public long getSequenceId(String sequenceName) {
    return catalogs.get().getSequence(sequenceName).getId();
  }

  @Override
  public boolean isOrdered(String sequenceName) {
    return catalogs
        .get()
        .findSequence(sequenceName)
        .filter(SequenceDescriptor::isOrdered)
        .isPresent();
  }

  @Override
  public boolean containsSequence(long sequenceId) {
    return catalogs.get().listObjects(SequenceDescriptor.class).stream()
        .anyMatch(sequence -> sequence.getId() == sequenceId);
  }

  @Override
  public Map.Entry<Long, Boolean> readPosition(String sequenceName) {
    return allocator.readPosition(catalogs.get().getSequence(sequenceName));
  }

  @Override
  public void setValue(String sequenceName, long value, boolean isCalled, Set<Bytes> fenceKeys) {
    Catalog catalog = catalogs.get();
    SequenceDescriptor sequence = catalog.getSequence(sequenceName);
    grants.remove(sequence.counterId());
    allocator.setCounter(sequence, catalog.version(), value, isCalled, fenceKeys);
  }

  @Override
  public @Nullable String findOwnedSequence(String tableName, String columnName) {
    Catalog catalog = catalogs.get();
    LongNames names = new LongNames(catalog);
    String table = catalog.containsName(tableName) ? tableName : names.resolveIdentifier(tableName);
    if (catalog.views().containsKey(table)) {
      // A view owns no sequence, but the column must exist.
      var _ =
          SecuredObject.ofTable(table).getColumnIndex(catalog, names.resolveIdentifier(columnName));
      return null;
    }
    return catalog
        .findOwnedSequence(
            table, catalog.getTable(table).getColumnIndex(names.resolveIdentifier(columnName)))
        .map(SequenceDescriptor::name)
        .orElse(null);
  }

  private @Nullable GrantedValues findUnusedValues(SequenceDescriptor sequence) {
    GrantedValues values = grants.get(sequence.counterId());
    return values != null && values.takenCount < values.keptCount ? values : null;
  }

  private GrantedValues addGrant(SequenceDescriptor sequence, Grant grant) {
    GrantedValues values = new GrantedValues(sequence, grant);
    grants.put(sequence.counterId(), values);
    return values;
  }

  /** A grant whose values the statement takes in order. */
  private final class GrantedValues {
    private final SequenceDescriptor sequence;
    private final Grant grant;
    private long takenCount;

    /** The values from this index on were returned, and must not be taken. */
    private long keptCount;

    GrantedValues(SequenceDescriptor sequence, Grant grant) {
      this.sequence = sequence;
      this.grant = grant;
      this.keptCount = grant.count();
    }

    long takeValue(@Nullable AttemptAccess attempt) {
      if (grant.count() == 0) {
        throw SequenceCounters.createLimitError(sequence);
      }
      long index = takenCount++;
      if (attempt != null) {
        // A replay must not reuse the value itself: it may follow a lock holder with a later one.
        attempt.addReplayAction(() -> returnValuesFrom(index));
      }
      return grant.firstValue() + index * sequence.increment();
    }

    void returnUnusedValues() {
      returnValuesFrom(takenCount);
    }

    private void returnValuesFrom(long index) {
      if (index < keptCount) {
        keptCount = index;
        leaseholders.returnValues(sequence, new ValueReturn(grant, index));
      }
    }
  }
}
