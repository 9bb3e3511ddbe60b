package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads from {@code base} only the keys that {@code filters} do not exclude. */
record FilteredReader(StoreReader base, AbsenceFilters filters) implements StoreReader {
  @Override
  public @Nullable Bytes get(Bytes key) {
    if (filters.excludesKey(key)) {
      return null;
    }
    Bytes value = base.get(key);
    if (value == null) {
      filters.recordMiss(key);
    }
    return value;
  }

  @Override
  public List<@Nullable Bytes> getAll(List<Bytes> keys) {
    int[] candidates =
        IntStream.range(0, keys.size())
            .filter(index -> !filters.excludesKey(keys.get(index)))
            .toArray();
    List<@Nullable Bytes> values = new ArrayList<>(Collections.nCopies(keys.size(), null));
    Iterator<@Nullable Bytes> found =
        base.getAll(IntStream.of(candidates).mapToObj(keys::get).toList()).iterator();
    for (int index : candidates) {
      values.set(index, found.next());
      if (values.get(index) == null) {
        filters.recordMiss(keys.get(index));
      }
    }
    return values;
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    return base.openIterator(range, direction);
  }
}
