package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans that skip files by their prefix filters, and those that must not, against a sorted map. */
class PrefixScanTest {
  private static final int PREFIX_LENGTH = RocksOptions.FILTERED_PREFIX_LENGTH;
  private static final byte[] ALPHABET = {0, 1, 7, (byte) 0xFF};

  private final Random random = new Random(31);
  private final NavigableMap<Bytes, Bytes> expected = new TreeMap<>();

  @Test
  void scansMatchASortedMapAcrossFilesAndDeletions(@TempDir Path directory) {
    try (RocksStore store = RocksStore.open(directory)) {
      // More flushes than level 0 holds, so compacted files are read too.
      for (int round = 0; round < 6 * RocksOptions.LEVEL_0_FILE_COUNT; round++) {
        store.write(createRandomBatch(store, Bytes.of(round + 1)));
        if (round % 3 != 0) {
          store.flush();
        }
        try (StoreView view = store.openView()) {
          for (int scan = 0; scan < 200; scan++) {
            checkScan(view, createRandomRange());
          }
        }
      }
    }
  }

  private WriteBatch createRandomBatch(RocksStore store, Bytes value) {
    WriteBatch batch = store.createBatch();
    Span deleted = Span.ofPrefix(createRandomKey());
    batch.deleteRange(deleted);
    expected.subMap(deleted.start(), deleted.end()).clear();
    for (int count = 0; count < 100; count++) {
      Bytes key = createRandomKey();
      if (random.nextInt(4) == 0) {
        batch.delete(key);
        expected.remove(key);
      } else {
        batch.put(key, value);
        expected.put(key, value);
      }
    }
    return batch;
  }

  /** The keys differ only from four bytes before the prefix's end, and some are shorter than it. */
  private Bytes createRandomKey() {
    byte[] key = new byte[PREFIX_LENGTH - 1 + random.nextInt(5)];
    key[0] = StoreKeys.NEWEST_VERSION_SECTION;
    for (int index = PREFIX_LENGTH - 4; index < key.length; index++) {
      key[index] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return Bytes.wrap(key);
  }

  private Span createRandomRange() {
    Bytes first = createRandomKey();
    return switch (random.nextInt(4)) {
      case 0 -> Span.ofPrefix(first);
      case 1 -> new Span(first, first.concat(Bytes.of(0xFF, 0xFF)));
      case 2 -> new Span(first, first.concat(Bytes.of(1)));
      default -> new Span(first, first.slice(0, PREFIX_LENGTH - 2).prefixEnd());
    };
  }

  private void checkScan(StoreView view, Span range) {
    List<Map.Entry<Bytes, Bytes>> entries =
        List.copyOf(expected.subMap(range.start(), range.end()).entrySet());
    assertThat(readEntries(view, range, Direction.FORWARD)).as("%s", range).isEqualTo(entries);
    assertThat(readEntries(view, range, Direction.REVERSE))
        .as("%s in reverse", range)
        .isEqualTo(entries.reversed());
  }

  private static List<Map.Entry<Bytes, Bytes>> readEntries(
      StoreView view, Span range, Direction direction) {
    List<Map.Entry<Bytes, Bytes>> entries = new ArrayList<>();
    try (StoreIterator iterator = view.openIterator(range, direction)) {
      while (iterator.next()) {
        entries.add(Map.entry(iterator.getKey(), iterator.getValue()));
      }
    }
    return entries;
  }
}
