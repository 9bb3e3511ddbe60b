package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SpanSetsTest {
  private static final int KEY_COUNT = 20;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void operationsAgreeWithMembershipOfEachKey() {
    for (int round = 0; round < 2000; round++) {
      List<Span> left = drawSpans();
      List<Span> right = drawSpans();
      List<Span> difference = SpanSets.subtract(left, right);
      List<Span> intersection = SpanSets.intersect(left, right);
      List<Span> union = SpanSets.union(left, right);

      assertThat(SpanSets.normalize(difference)).isEqualTo(difference);
      for (int number = 0; number < KEY_COUNT; number++) {
        Bytes key = Bytes.of(number);
        boolean inLeft = left.stream().anyMatch(span -> span.contains(key));
        boolean inRight = right.stream().anyMatch(span -> span.contains(key));
        assertThat(SpanSets.findContaining(difference, key) != null).isEqualTo(inLeft && !inRight);
        assertThat(SpanSets.findContaining(intersection, key) != null).isEqualTo(inLeft && inRight);
        assertThat(SpanSets.findContaining(union, key) != null).isEqualTo(inLeft || inRight);
      }
    }
  }

  private List<Span> drawSpans() {
    List<Span> spans = new ArrayList<>();
    for (int count = random.nextInt(5); count > 0; count--) {
      int start = random.nextInt(KEY_COUNT);
      spans.add(new Span(Bytes.of(start), Bytes.of(start + random.nextInt(7))));
    }
    return spans;
  }
}
