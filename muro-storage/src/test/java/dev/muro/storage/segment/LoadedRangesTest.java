package dev.muro.storage.segment;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LoadedRangesTest {
  private static final List<Span> RANGES = List.of(createSpan(0, 100), createSpan(100, 200));

  private final NavigableSet<Bytes> storedKeys = new TreeSet<>();
  private final LoadedRanges ranges = new LoadedRanges(this::findVacantEnd);
  private int seekCount;

  @Test
  void eachStreamOfALoadTakesOneSeek() {
    List<Integer> starts = List.of(60, 0, 30);
    starts.forEach(start -> storedKeys.add(Bytes.of(start)));

    for (int offset = 1; offset < 29; offset += 2) {
      ranges.setRanges(RANGES);
      for (int start : starts) {
        assertThat(ranges.isVacant(0, createSpan(start + offset, start + offset + 2))).isTrue();
      }
    }

    assertThat(seekCount).isEqualTo(starts.size());
  }

  @Test
  void answersAgreeWithTheStoredKeys() {
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      int start = random.nextInt(195);
      Span part = createSpan(start, start + 1 + random.nextInt(5));
      switch (random.nextInt(20)) {
        case 0 -> {
          storedKeys.add(part.start());
          ranges.recordWrites(part);
        }
        case 1 -> storedKeys.tailSet(part.start()).clear();
        case 2 -> {
          // Without loaded ranges, a writer does not report its keys.
          ranges.setRanges(List.of());
          storedKeys.add(part.start());
        }
        default -> {
          ranges.setRanges(RANGES);
          assertThat(ranges.isVacant(start / 100, part))
              .isEqualTo(storedKeys.subSet(part.start(), part.end()).isEmpty());
        }
      }
    }
  }

  private Bytes findVacantEnd(Span span) {
    seekCount++;
    return Bytes.min(span.end(), requireNonNullElse(storedKeys.ceiling(span.start()), span.end()));
  }

  private static Span createSpan(int start, int end) {
    return new Span(Bytes.of(start), Bytes.of(end));
  }
}
