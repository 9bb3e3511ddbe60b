package dev.muro.table.hint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HintSegmentIndexTest {
  private final Random random = new Random(1);

  @Test
  void findsTheContainingSegmentAmongKeysWithCommonPrefixes() {
    List<Bytes> bounds = Stream.generate(this::drawKey).limit(400).distinct().sorted().toList();
    List<HintSegment> segments = new ArrayList<>();
    for (int index = 1; index < bounds.size(); index += 1 + random.nextInt(2)) {
      segments.add(
          HintSegment.build(new Span(bounds.get(index - 1), bounds.get(index)), 1, List.of()));
    }
    HintSegmentIndex segmentIndex = new HintSegmentIndex(segments);
    for (Bytes key :
        Stream.concat(bounds.stream(), Stream.generate(this::drawKey).limit(2_000)).toList()) {
      assertThat(segmentIndex.findSegment(key))
          .isSameAs(
              segments.stream()
                  .filter(segment -> segment.span().contains(key))
                  .findFirst()
                  .orElse(null));
    }
  }

  private Bytes drawKey() {
    byte[] key = new byte[1 + random.nextInt(24)];
    key[random.nextInt(key.length)] = (byte) (64 * random.nextInt(4));
    return Bytes.wrap(key);
  }
}
