package dev.muro.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.CorruptDataException;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SharedLogTest {

  private static final GroupId GROUP = new GroupId(1);
  private static final NodeId NODE = new NodeId(1);
  private static final Configuration CONFIGURATION = Configuration.ofVoters(List.of(NODE));

  private final Simulation simulation = new Simulation(1, ClusterTopology.createUniform(1, 1));
  private final SimulatedNode node = simulation.getNode(NODE);
  private SharedLog sharedLog;
  private GroupLog log;

  @BeforeEach
  void createLog() {
    restartNode();
    log.reset(SnapshotMetadata.createInitial(CONFIGURATION));
  }

  private void restartNode() {
    node.crash();
    sharedLog = node.start((environment, _) -> new SharedLog(environment, 1024, 0, _ -> {}));
    log = sharedLog.getOrCreateLog(GROUP);
  }

  private void awaitSync() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    log.runAfterSync(() -> synced.complete(null));
    simulation.await(synced, Duration.ofSeconds(1));
  }

  private static Entry createEntry(long index, long term) {
    return new Entry(
        index, term, new Payload.Command(Bytes.ofUtf8((index + "/" + term).repeat(20))));
  }

  private void appendEntries(long term, int count) {
    for (int i = 0; i < count; i++) {
      log.append(createEntry(log.getLastIndex() + 1, term));
    }
  }

  private List<Entry> readAllEntries() {
    List<Entry> entries = new ArrayList<>();
    LogReader reader = new LogReader(log, () -> {});
    for (long next; (next = log.getBaseIndex() + 1 + entries.size()) <= log.getLastIndex(); ) {
      entries.addAll(reader.poll(next, log.getLastIndex(), 500));
      simulation.runFor(Duration.ofMillis(5));
    }
    return entries;
  }

  @Test
  void replaysVoteAndReplacedSuffix() {
    log.advanceTerm(3);
    log.recordVote(NODE);
    appendEntries(2, 30);
    log.append(createEntry(3, 3));
    awaitSync();

    restartNode();

    assertThat(log.getTerm()).isEqualTo(3);
    assertThat(log.canVoteFor(new NodeId(2))).isFalse();
    assertThat(readAllEntries()).containsExactly(createEntry(2, 2), createEntry(3, 3));
  }

  @Test
  void syncOfReplacedEntryDoesNotMakeItsReplacementDurable() {
    appendEntries(2, 2);
    simulation.runFor(Duration.ofNanos(1));
    log.append(createEntry(3, 3));

    simulation.runUntil(() -> log.getDurableIndex() > 1, Duration.ofSeconds(1));

    assertThat(log.getDurableIndex()).isEqualTo(2);
  }

  @Test
  void crashKeepsPrefixThatIncludesEverySyncedEntry() {
    for (int round = 0; round < 200; round++) {
      appendEntries(2, 1 + round % 7);
      simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(2_000_000)));
      long durableIndex = Math.max(1, log.getDurableIndex());

      restartNode();
      if (log.getLastIndex() == 0) {
        log.reset(SnapshotMetadata.createInitial(CONFIGURATION));
      }

      assertThat(log.getLastIndex()).isGreaterThanOrEqualTo(durableIndex);
      assertThat(readAllEntries()).allMatch(entry -> entry.equals(createEntry(entry.index(), 2)));
      log.truncateThrough(log.getLastIndex() - 10);
      sharedLog.deleteUnusedSegments();
    }
  }

  @Test
  void crashDuringACopyKeepsEverySyncedEntry() {
    int movedCount = 0;
    for (int round = 0; round < 300; round++) {
      appendEntries(2, 1 + round % 7);
      awaitSync();
      long durableIndex = log.getDurableIndex();
      int oldestSegmentNumber = log.getOldestSegmentNumber();
      sharedLog.copyEntries(log);
      simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(5_000_000)));
      movedCount += log.getOldestSegmentNumber() > oldestSegmentNumber ? 1 : 0;
      appendEntries(2, round % 2);
      log.truncateThrough(durableIndex - 30);
      sharedLog.deleteUnusedSegments();
      simulation.runFor(
          Duration.ofNanos(simulation.getRandom().nextLong(1 + round % 3 * 3_000_000L)));

      restartNode();

      assertThat(log.getLastIndex()).isGreaterThanOrEqualTo(durableIndex);
      assertThat(log.getBaseIndex()).isLessThanOrEqualTo(Math.max(1, durableIndex - 30));
      assertThat(readAllEntries()).allMatch(entry -> entry.equals(createEntry(entry.index(), 2)));
    }
    assertThat(movedCount).isBetween(1, 299);
  }

  @Test
  void idleGroupKeepsItsStateWhenItsSegmentsAreDeleted() {
    GroupLog idle = sharedLog.getOrCreateLog(new GroupId(2));
    idle.advanceTerm(9);
    idle.reset(new SnapshotMetadata(50, 8, CONFIGURATION));
    idle.remove();
    for (int round = 0; round < 20; round++) {
      appendEntries(2, 40);
      awaitSync();
      log.truncateThrough(log.getLastIndex() - 1);
      sharedLog.deleteUnusedSegments();
    }
    simulation.runFor(Duration.ofSeconds(1));

    restartNode();

    assertThat(node.getDisk().list()).hasSizeLessThan(15);
    assertThat(readAllEntries()).containsExactly(createEntry(801, 2));
    idle = sharedLog.findLog(new GroupId(2));
    assertThat(idle.isRemoved()).isTrue();
    assertThat(idle.getTerm()).isEqualTo(9);
    assertThat(idle.getLastPosition()).isEqualTo(new LogPosition(8, 50));
  }

  @Test
  void refusesDamageBeforeLastSegment() throws IOException {
    appendEntries(2, 60);
    awaitSync();
    var file = node.getDisk().open("raft-segment-0000000001");
    file.write(200, ByteBuffer.wrap(new byte[] {-1, -2}));
    file.sync();

    assertThatThrownBy(this::restartNode)
        .rootCause()
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("damaged");
  }

  @Test
  void damageAtAnyOffsetIsReportedOrLeavesPrefix() throws IOException {
    for (int round = 0; round < 3; round++) {
      appendEntries(2, 11);
      awaitSync();
      log.truncateThrough(log.getLastIndex() - 15);
      sharedLog.deleteUnusedSegments();
    }
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedDisk.Snapshot image = node.getDisk().takeSnapshot();
    int reportedCount = 0;
    for (Map.Entry<String, Bytes> file : image.files().entrySet()) {
      for (int offset = 0; offset < file.getValue().length(); offset += 7) {
        byte[] damaged = file.getValue().toByteArray();
        damaged[offset] ^= 0x10;
        Map<String, Bytes> files = new TreeMap<>(image.files());
        files.put(file.getKey(), Bytes.wrap(damaged));
        node.crash();
        node.getDisk().restoreSnapshot(new SimulatedDisk.Snapshot(files));
        try {
          restartNode();
        } catch (RuntimeException e) {
          assertThat(e).rootCause().isInstanceOf(CorruptDataException.class);
          reportedCount++;
          continue;
        }
        assertThat(readAllEntries()).allMatch(entry -> entry.equals(createEntry(entry.index(), 2)));
      }
    }
    assertThat(reportedCount).isPositive();
  }

  @Test
  void reportsDamageThatAReadFinds() throws IOException {
    appendEntries(2, 60);
    awaitSync();
    sharedLog.trimCache();
    node.getDisk().open("raft-segment-0000000001").write(200, ByteBuffer.wrap(new byte[] {-1, -2}));
    assertThatThrownBy(this::readAllEntries).rootCause().isInstanceOf(CorruptDataException.class);
  }

  @Test
  void refusesUnknownFormatVersionWithoutCallingItDamage() throws IOException {
    awaitSync();
    var file = node.getDisk().open(node.getDisk().list().getLast());
    ByteBuffer header = ByteBuffer.allocate(Segment.HEADER_BYTES);
    file.read(0, header);
    header.put(3, (byte) 99);
    CRC32C checksum = new CRC32C();
    checksum.update(new byte[Long.BYTES]);
    checksum.update(header.array(), 0, Segment.HEADER_BYTES - 4);
    file.write(0, header.putInt(Segment.HEADER_BYTES - 4, (int) checksum.getValue()).flip());
    file.sync();
    assertThatThrownBy(this::restartNode)
        .rootCause()
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("unknown format");
  }

  @Test
  void delayedEntryIsWrittenAtItsDeadlineOrWithAnotherRecord() {
    awaitSync();
    log.append(createEntry(2, 2), 50_000_000);
    simulation.runFor(Duration.ofMillis(40));
    log.append(createEntry(3, 2), 50_000_000);
    assertThat(log.getDurableIndex()).isEqualTo(1);
    simulation.runFor(Duration.ofMillis(20));
    assertThat(log.getDurableIndex()).isEqualTo(3);

    log.append(createEntry(4, 2), 50_000_000);
    sharedLog.getOrCreateLog(new GroupId(2)).advanceTerm(1);
    simulation.runFor(Duration.ofMillis(10));
    assertThat(log.getDurableIndex()).isEqualTo(4);
  }

  @Test
  void busyLogContinuesInAPrewrittenSegment() throws IOException {
    int firstSegmentNumber = sharedLog.getCurrentSegmentNumber();
    while (sharedLog.getCurrentSegmentNumber() == firstSegmentNumber) {
      appendEntries(2, 1);
      awaitSync();
    }
    long lastIndex = log.getLastIndex();

    assertThat(node.getDisk().open(node.getDisk().list().getLast()).size()).isEqualTo(1024);
    restartNode();
    assertThat(log.getLastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void fullDiskDelaysEntriesAndLosesNone() {
    for (int round = 0; round < 40; round++) {
      long durableIndex = log.getLastIndex();
      node.getDisk().setFull(true);
      appendEntries(2, 1 + round % 23);
      simulation.runFor(Duration.ofMillis(300));
      assertThat(log.getDurableIndex()).isEqualTo(durableIndex);
      node.getDisk().setFull(false);
      awaitSync();
    }
    long lastIndex = log.getLastIndex();
    restartNode();
    assertThat(log.getLastIndex()).isEqualTo(lastIndex);
    assertThat(readAllEntries()).allMatch(entry -> entry.equals(createEntry(entry.index(), 2)));
  }
}
