package dev.muro.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.CorruptDataException;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SegmentStoreTest {
  private static final int SEGMENT_BYTES = 1024;

  private final SimulatedDisk disk =
      new Simulation(1, ClusterTopology.createUniform(1, 1)).getNode(new NodeId(1)).getDisk();

  /** The records that the open store has replayed or reported as durable. */
  private final List<LogRecord> durableRecords = new ArrayList<>();

  private int openCount;

  static IntStream listSuccessCounts() {
    return IntStream.range(0, 12);
  }

  /** The failing sync is that of a record, of the end of a segment, or of a segment's header. */
  @ParameterizedTest
  @MethodSource("listSuccessCounts")
  void recordsReplayedAfterAFailedSyncSurviveAPowerLoss(int successCount) throws IOException {
    SegmentStore failing = openStore();
    disk.failSyncAfter(successCount);
    assertThatThrownBy(() -> appendRecords(failing, 20)).hasMessageContaining("sync failed");

    appendRecords(openStore(), 2);
    List<LogRecord> expected = List.copyOf(durableRecords);
    disk.restoreSnapshot(disk.takeSnapshot());
    openStore();

    assertThat(durableRecords).isEqualTo(expected);
  }

  @Test
  void damageBeforeTheLastSyncIsNotTakenForATornWrite() throws IOException {
    appendRecords(openStore(), 3);
    SimulatedDisk.Snapshot image = disk.takeSnapshot();
    String name = disk.list().getLast();
    // The header and the first two records.
    for (int offset = 0; offset < 640; offset++) {
      byte[] damaged = image.files().get(name).toByteArray();
      damaged[offset] ^= 0x10;
      disk.restoreSnapshot(new SimulatedDisk.Snapshot(Map.of(name, Bytes.wrap(damaged))));
      assertThatThrownBy(this::openStore, "offset %d", offset)
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void deletedSpareIsNotMissed() throws IOException {
    SegmentStore store = openStore();
    assertThat(store.tryPrewriteSpare()).isTrue();
    disk.delete("raft-spare-new");
    appendRecords(store, 10);
    openStore();
    assertThat(durableRecords).hasSize(10);
  }

  @Test
  void deletedSegmentIsNotRecycled() throws IOException {
    SegmentStore store = openStore();
    appendRecords(store, 10);
    disk.delete("raft-segment-0000000001");
    store.deleteSegmentsBelow(3);
    assertThat(store.getFirstSegmentNumber()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfTheNewestSegmentIsReported(boolean leavesEmptyFile) throws IOException {
    appendRecords(openStore(), 5);
    String name = disk.list().getLast();
    disk.delete(name);
    if (leavesEmptyFile) {
      disk.open(name).close();
    }
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lossOfTheOldestSegmentIsReported(int firstNumber) throws IOException {
    SegmentStore store = openStore();
    appendRecords(store, 10);
    store.deleteSegmentsBelow(firstNumber);
    disk.delete("raft-segment-000000000" + firstNumber);

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  private SegmentStore openStore() throws IOException {
    durableRecords.clear();
    SegmentStore store = new SegmentStore(disk, SEGMENT_BYTES, ++openCount);
    store.open((record, _) -> durableRecords.add(record));
    return store;
  }

  private void appendRecords(SegmentStore store, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      Payload payload = new Payload.Command(Bytes.ofUtf8("x".repeat(300)));
      LogRecord record =
          new LogRecord.EntryRecord(
              new GroupId(1), new Entry(durableRecords.size() + 1, 1, payload), 0);
      assertThat(store.appendAndSync(List.of(record))).hasSize(1);
      durableRecords.add(record);
    }
  }
}
