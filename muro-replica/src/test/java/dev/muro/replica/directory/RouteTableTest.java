package dev.muro.replica.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RouteTableTest {
  private static final GroupRoute WHOLE = createRoute(1, 0, 0, 10, 1);
  private static final GroupRoute REMAINDER = createRoute(1, 1, 0, 4, 1);
  private static final GroupRoute CHILD = createRoute(2, 1, 4, 10, 1);

  private final RouteTable table = new RouteTable(List.of(WHOLE));

  @Test
  void splitIsPublishedOnlyWhenBothHalvesAreKnown() {
    RouteTable other = new RouteTable(List.of(WHOLE));
    table.merge(List.of(REMAINDER));
    other.merge(List.of(CHILD));
    assertThat(table.getLayout().getRoutes()).containsExactly(WHOLE);
    assertThat(other.getLayout().getRoutes()).containsExactly(WHOLE);
    assertThat(table.getDigest()).isNotEqualTo(other.getDigest());

    table.merge(List.of(CHILD));
    other.merge(List.of(REMAINDER));

    assertThat(table.getLayout().partitionSpan(createSpan(2, 6)))
        .containsExactly(
            new Layout.Segment(createSpan(2, 4), REMAINDER),
            new Layout.Segment(createSpan(4, 6), CHILD));
    assertThat(table.getDigest()).isEqualTo(other.getDigest());
  }

  @Test
  void descriptorAndLeaderAreMergedSeparately() {
    table.merge(List.of(REMAINDER, CHILD));

    assertThat(table.merge(List.of(WHOLE))).isFalse();
    assertThat(table.merge(List.of(createRoute(1, 0, 0, 10, 2)))).isTrue();
    assertThat(table.getLayout().locateKey(Bytes.of(3))).isEqualTo(createRoute(1, 1, 0, 4, 2));
  }

  @Test
  void randomSplitsAndMergesConvergeInAnyOrderOfArrival() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<GroupRoute> current = new ArrayList<>(List.of(WHOLE));
      List<GroupRoute> announced = new ArrayList<>();
      for (int step = 2; step < 30; step++) {
        List<GroupRoute> changed = changeRandomGroup(current, step, random);
        current.addAll(changed);
        announced.addAll(changed);
      }
      Collections.shuffle(
          announced.subList(random.nextInt(announced.size()), announced.size()), random);
      RouteTable receiver = new RouteTable(List.of(WHOLE));
      for (GroupRoute route : announced) {
        receiver.merge(List.of(route));
        List<Span> spans =
            receiver.getLayout().getSegments().stream().map(Layout.Segment::span).toList();
        assertThat(SpanSets.normalize(spans)).isEqualTo(WHOLE.descriptor().spans());
        assertThat(spans.stream().mapToInt(span -> span.end().get(0) - span.start().get(0)).sum())
            .isEqualTo(10);
      }
      RouteTable expected = new RouteTable(current);
      assertThat(receiver.getLayout().getSegments()).isEqualTo(expected.getLayout().getSegments());
      assertThat(receiver.getLayout().getRoutes()).isEqualTo(expected.getLayout().getRoutes());
      assertThat(receiver.getDigest()).isEqualTo(expected.getDigest());
      assertThat(receiver.isConsistent()).isTrue();
    }
  }

  /** Removes one or two of {@code routes}, and returns their successors. */
  private static List<GroupRoute> changeRandomGroup(
      List<GroupRoute> routes, int step, Random random) {
    GroupDescriptor group = routes.remove(random.nextInt(routes.size())).descriptor();
    List<GroupRoute> successors = new ArrayList<>();
    int start = group.spans().getLast().start().get(0);
    List<Span> remainder = SpanSets.subtract(group.spans(), List.of(createSpan(start, start + 1)));
    if (!remainder.isEmpty() && random.nextInt(4) > 0) {
      successors.add(createRoute(step, 0, start, start + 1, 1));
      group = group.withSpans(remainder);
    } else if (!routes.isEmpty() && random.nextInt(3) == 0) {
      group = group.withMergedGroup(routes.remove(random.nextInt(routes.size())).descriptor());
    }
    successors.add(new GroupRoute(group, new NodeId(step), step));
    return successors;
  }

  /** The leader is the node whose number is {@code term}. */
  private static GroupRoute createRoute(int group, int generation, int start, int end, int term) {
    List<Span> spans = List.of(createSpan(start, end));
    return new GroupRoute(
        new GroupDescriptor(new GroupId(group), generation, spans, List.of(), List.of()),
        new NodeId(term),
        term);
  }

  private static Span createSpan(int start, int end) {
    return new Span(Bytes.of(start), Bytes.of(end));
  }
}
