package dev.muro.txn.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.ChangeView;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChangeStreamTest {
  private static final long MAX_BYTES = 64 << 10;

  private record Commit(long timestamp, Bytes key) {}

  private final ChangeStreams streams = new ChangeStreams(MAX_BYTES);
  private final ChangeStream stream = new ChangeStream();

  private void recordCommit(Commit commit) {
    stream.recordCommit(commit.timestamp(), List.of(new Write(commit.key(), Bytes.EMPTY)));
  }

  /** Commits arrive out of order, and the oldest are evicted. */
  @Test
  void streamHasAllKeysOfARangeOrNone() {
    Random random = new Random(1);
    streams.recordRead(stream, 0, 0);
    List<Commit> commits = new ArrayList<>();
    Span span = new Span(Bytes.ofUtf8("key 2"), Bytes.ofUtf8("key 7"));
    int missCount = 0;
    int queryCount = 0;
    for (int step = 1; step <= 20_000; step++) {
      commits.add(
          new Commit(step + random.nextInt(200), Bytes.ofUtf8("key " + random.nextInt(900))));
      recordCommit(commits.getLast());
      if (step % 100 != 0) {
        continue;
      }
      long after = Math.max(0, step - random.nextInt(6000));
      long last = after + random.nextInt(500);
      Map<Bytes, Long> expected = new TreeMap<>();
      commits.stream()
          .filter(
              each ->
                  each.timestamp() > after && each.timestamp() <= last && span.contains(each.key()))
          .forEach(each -> expected.merge(each.key(), each.timestamp(), Math::min));
      ChangeView.ChangedKeys keys = stream.findKeys(after, last);
      queryCount++;
      if (keys == null) {
        missCount++;
      } else {
        assertThat(keys.listKeys(List.of(span)))
            .map(changed -> Map.entry(changed.key(), changed.firstTimestamp()))
            .containsExactlyElementsOf(expected.entrySet());
      }
    }
    assertThat(missCount).isStrictlyBetween(0, queryCount / 2);
  }

  @Test
  void streamCoversOnlyTheTimeInWhichItHasReaders() {
    Bytes key = Bytes.ofUtf8("key");
    recordCommit(new Commit(5, key));
    assertThat(stream.findKeys(5, 9)).isNull();
    streams.recordRead(stream, 5, 0);
    assertThat(stream.findKeys(4, 9)).isNull();
    assertThat(stream.findKeys(5, 9).listKeys(List.of(Span.ALL))).isEmpty();
    long laterNanos = TimeUnit.MINUTES.toNanos(3);
    streams.stopIdleStreams(laterNanos);
    recordCommit(new Commit(7, key));
    streams.recordRead(stream, 7, laterNanos);
    assertThat(stream.findKeys(5, 9)).isNull();
  }
}
