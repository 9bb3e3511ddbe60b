package dev.muro.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.exec.plan.KeyFilterKind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class KeyFiltersTest {
  private static final int KEY_COUNT = 50_000;

  @Test
  void filtersPassEveryKeyOfEveryTaskAndFewOthers() {
    Random random = new Random(1);
    long[] hashes = random.longs(KEY_COUNT).toArray();
    for (KeyFilterKind kind : KeyFilterKind.values()) {
      List<Page> pages = new ArrayList<>();
      pages.addAll(collectKeys(kind, Arrays.copyOfRange(hashes, 0, 30_000)));
      pages.addAll(collectKeys(kind, Arrays.copyOfRange(hashes, 20_000, KEY_COUNT)));
      LongPredicate filter = createFilter(kind, pages, random);

      assertThat(Arrays.stream(hashes).allMatch(filter)).isTrue();
      assertThat(random.longs(KEY_COUNT).filter(filter).count())
          .isLessThanOrEqualTo(kind == KeyFilterKind.EXACT ? 0 : KEY_COUNT / 50);
    }
  }

  @Test
  void oneIncompleteTaskMakesAFilterPassAllKeys() {
    for (KeyFilterKind kind : KeyFilterKind.values()) {
      List<Page> pages = new ArrayList<>(collectKeys(kind, new long[] {}));
      assertThat(createFilter(kind, pages, new Random(1)).test(7)).isFalse();
      pages.add(KeyFilters.PASS_ALL_PAGE);
      assertThat(createFilter(kind, pages, new Random(1)).test(7)).isTrue();
    }
  }

  private static List<Page> collectKeys(KeyFilterKind kind, long[] hashes) {
    return KeyFilters.encodeFingerprints(
        new LongOpenHashSet(
            Arrays.stream(hashes).map(hash -> KeyFilters.toFingerprint(kind, hash)).toArray()));
  }

  private static LongPredicate createFilter(KeyFilterKind kind, List<Page> pages, Random random) {
    List<Page> merged =
        new ArrayList<>(KeyFilters.mergeFingerprints(kind, PageSource.of(pages), KEY_COUNT));
    Collections.shuffle(merged, random);
    return KeyFilters.decodeFilter(kind, PageSource.of(merged));
  }
}
