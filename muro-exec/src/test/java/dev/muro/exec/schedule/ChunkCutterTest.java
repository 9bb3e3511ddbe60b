package dev.muro.exec.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkCutterTest {
  private static final int KEY_SPACE_ID = 1000;
  private static final long GROUP_BYTES = 1L << 30;

  private int sampleCount;

  @ParameterizedTest
  @CsvSource({"10, 1280", "5000, 15000"})
  void chunksAreBoundedAndEachGroupIsSampledOnce(int groupCount, int expectedChunkCount) {
    List<GroupRoute> routes = new ArrayList<>(List.of(createRoute(1, Span.SYSTEM)));
    for (int index = 0; index < groupCount; index++) {
      Bytes start = index == 0 ? Span.USER.start() : createKey(index);
      Bytes end = index == groupCount - 1 ? Span.USER.end() : createKey(index + 1);
      routes.add(createRoute(index + 2, new Span(start, end)));
    }
    Layout layout = new Layout(1, routes);
    ChunkCutter cutter = new ChunkCutter(this::sampleSpan);
    for (int queryIndex = 0; queryIndex < 2; queryIndex++) {
      assertThat(cutter.cutTable(KEY_SPACE_ID, 2, layout, (double) groupCount * GROUP_BYTES))
          .hasSize(expectedChunkCount);
    }
    assertThat(sampleCount).isEqualTo(groupCount);
  }

  private CompletableFuture<SpanSampler.Sample> sampleSpan(Span span, int keyCount) {
    sampleCount++;
    List<Bytes> keys =
        LongStream.range(-keyCount, 0)
            .mapToObj(value -> span.start().concat(KeyCodec.encode(value)))
            .toList();
    return CompletableFuture.completedFuture(new SpanSampler.Sample(GROUP_BYTES, keys));
  }

  private static Bytes createKey(int groupIndex) {
    return StorageKeys.createKey(KEY_SPACE_ID, KeyCodec.encode((long) groupIndex));
  }

  private static GroupRoute createRoute(int groupId, Span span) {
    NodeId leader = new NodeId(1);
    return new GroupRoute(
        new GroupDescriptor(new GroupId(groupId), 0, List.of(span), List.of(leader), List.of()),
        leader,
        1);
  }
}
