package dev.muro.txn.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.state.SchemaFences.Fence;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fence of version {@code v} has the bound {@code 10 v}, unless it drops keys. */
class SchemaFencesTest {
  private static final int LIVE_KEY = 0;
  private static final int OTHER_LIVE_KEY = 1;

  /** A limit that these tests exceed. */
  private static final int SPARING_COUNT = 512;

  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void oldestSnapshotOutlastsChangesAndDrops(int snapshotVersion) {
    long timestamp = 10L * snapshotVersion + 5;
    SchemaFences fences = SchemaFences.NONE;
    for (int version = 1; version <= 3000; version++) {
      Fence fence =
          version % 2 == 0
              ? createFence(version, LIVE_KEY, true)
              : createFence(version, 1 + version, false);
      fences = fences.addFences(List.of(fence), Math.min(10L * version, timestamp), SPARING_COUNT);
    }

    assertThat(fences.fences()).hasSize(1024);
    assertThat(rejectsRead(fences.fences(), LIVE_KEY, snapshotVersion, timestamp)).isFalse();
  }

  @Test
  void snapshotOutlastsAnEarlierFenceOfOtherKeys() {
    SchemaFences fences = SchemaFences.NONE;
    for (int version = 1; version <= 200; version++) {
      fences = fences.addFences(List.of(createFence(version, OTHER_LIVE_KEY, true)), 505);
    }

    assertThat(rejectsRead(fences.fences(), LIVE_KEY, 49, 505)).isFalse();
  }

  @Test
  void snapshotBetweenCloseFencesOutlastsManyOthers() {
    SchemaFences fences =
        SchemaFences.NONE.addFences(List.of(new Fence(1, List.of(createSpan(LIVE_KEY)), 18)), 1);
    for (int version = 2; version <= 1100; version++) {
      fences = fences.addFences(List.of(createFence(version, LIVE_KEY, true)), 1);
    }

    assertThat(rejectsRead(fences.fences(), LIVE_KEY, 1, 19)).as("read is rejected").isFalse();
  }

  @Test
  void everySnapshotOutlastsABurstOfChangesOfManyTables() {
    List<Span> spans = IntStream.range(0, 100).mapToObj(SchemaFencesTest::createSpan).toList();
    SchemaFences fences = SchemaFences.NONE;
    for (int version = 1; version <= 3000; version++) {
      fences =
          fences.addFences(
              List.of(
                  new Fence(version, spans, 10L * version),
                  createFence(version, 1000 + version, false)),
              1);
    }

    for (int version = 1; version < 3000; version += 7) {
      assertThat(rejectsRead(fences.fences(), LIVE_KEY, version, 10L * version + 9)).isFalse();
      assertThat(rejectsRead(fences.fences(), LIVE_KEY, version, 10L * version + 10)).isTrue();
    }
    assertThat(fences.fences().getFirst().spans()).hasSizeLessThan(spans.size());
    assertThat(SchemaFences.CODEC.encode(fences).length()).isLessThan(1 << 20);
  }

  @Test
  void boundsAreMergedOnlyBeyondTheStatedLimit() {
    List<Fence> added =
        IntStream.rangeClosed(1, 16_384)
            .mapToObj(version -> createFence(version, LIVE_KEY, true))
            .toList();
    SchemaFences full = SchemaFences.NONE.addFences(added, 1);

    assertThat(full.fences()).isEqualTo(added);
    assertThat(full.addFences(List.of(createFence(16_385, LIVE_KEY, true)), 1).fences())
        .hasSize(16_384);
  }

  @Test
  void mergedFencesRejectAllThatTheOriginalOnesReject() {
    Random random = new Random(1);
    List<Fence> originals = new ArrayList<>();
    SchemaFences fences = SchemaFences.NONE;
    for (int count = 0; count < 3000; count++) {
      int version = 1 + count / 2 + random.nextInt(5);
      originals.add(createFence(version, random.nextInt(2000), random.nextBoolean()));
      fences = fences.addFences(List.of(originals.getLast()), Math.min(count, 2000), SPARING_COUNT);
    }

    for (Fence original : originals) {
      assertThat(
              rejectsRead(
                  fences.fences(),
                  original.spans().getFirst(),
                  original.schemaVersion() - 1,
                  original.snapshotBound()))
          .as("%s", original)
          .isTrue();
    }
  }

  private static Fence createFence(int version, int key, boolean sparesSnapshots) {
    return new Fence(version, List.of(createSpan(key)), sparesSnapshots ? 10L * version : 0);
  }

  private static Span createSpan(int key) {
    return Span.ofKey(Bytes.of(1, key >> 8, key & 0xff));
  }

  private static boolean rejectsRead(List<Fence> fences, int key, long version, long timestamp) {
    return rejectsRead(fences, createSpan(key), version, timestamp);
  }

  private static boolean rejectsRead(List<Fence> fences, Span span, long version, long timestamp) {
    List<KeyRange> ranges = List.of(KeyRange.ofSpan(span));
    return fences.stream()
        .anyMatch(
            fence -> timestamp >= fence.snapshotBound() && fence.rejectsRequest(ranges, version));
  }
}
