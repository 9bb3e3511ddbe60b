package dev.muro.table.hint;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.ReadRequest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hints of one index for the predictions of many keys. It only collects the missing ones, so
 * that they cost one trip together instead of one each.
 */
public final class BatchedHints implements KeyHints {
  private final KeyHints hints;
  private final Set<Bytes> missingKeys = new LinkedHashSet<>();
  private final Map<Bytes, Bytes> readSuffixes = new HashMap<>(0);

  public BatchedHints(KeyHints hints) {
    this.hints = hints;
  }

  @Override
  public @Nullable Bytes findSuffix(Bytes indexKey) {
    Bytes suffix = readSuffixes.isEmpty() ? null : readSuffixes.get(indexKey);
    suffix = suffix == null ? hints.findSuffix(indexKey) : suffix;
    if (suffix == null) {
      missingKeys.add(indexKey);
    }
    return suffix;
  }

  /** Asks nearby nodes for the hints that were missing. Returns false if there were none. */
  public boolean fetchMissingHints() {
    List<Bytes> keys = List.copyOf(missingKeys);
    for (int start = 0; start < keys.size(); start += SiteLookup.MAX_KEY_COUNT) {
      hints.fetchSuffixes(
          keys.subList(start, Math.min(keys.size(), start + SiteLookup.MAX_KEY_COUNT)));
    }
    return !keys.isEmpty();
  }

  /** Reads the hints that no nearby node has had from the index, in one round of {@code reader}. */
  public void readMissingHints(KvReader reader) {
    List<ReadRequest> reads =
        missingKeys.stream()
            .filter(key -> hints.findSuffix(key) == null)
            .<ReadRequest>map(ReadRequest.Get::new)
            .toList();
    missingKeys.clear();
    if (!reads.isEmpty()) {
      Futures.await(reader.read(reads))
          .forEach(
              result -> result.rows().forEach(row -> readSuffixes.put(row.key(), row.value())));
    }
  }
}
