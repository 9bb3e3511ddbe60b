package dev.muro.server.membership;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.raft.Configuration;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.OfflineLog;
import dev.muro.raft.log.Payload;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.server.recovery.RecoveryService;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes 0, 1 and 2 run, and the nodes 3 and 4 are absent. */
class VoterEvidenceTest {
  private static final VoterEvidence EMPTY = new VoterEvidence(List.of(), List.of(), List.of());

  @TempDir Path directory;

  @Test
  void oneAbsentVoterIsAccepted() throws IOException {
    checkEvidence(readEvidence(createGroup(1, 2, 3), createGroup(1, 2, 3)));
  }

  @Test
  void absentMajorityOfAReplicaIsRefused() throws IOException {
    assertRefusal(readEvidence(createGroup(2, 3, 4), createGroup(0, 1, 2)));
  }

  @Test
  void absentMajorityOfACachedRouteIsRefused() throws IOException {
    assertRefusal(readEvidence(createGroup(0, 1, 2), createGroup(2, 3, 4)));
  }

  @Test
  void absentMajorityOfAnUnappliedMoveIsRefused() throws IOException {
    Payload move = new Payload.ConfigurationChange(Configuration.ofVoters(toNodeIds(2, 3, 4)));
    try (OfflineLog log = RecoveryService.openLog(directory)) {
      log.appendEntries(Map.of(INITIAL_USER_GROUP, new Entry(1, 1, new Payload.NoOp())));
      log.appendEntries(Map.of(INITIAL_USER_GROUP, new Entry(2, 1, move)));
      log.appendEntries(Map.of(INITIAL_USER_GROUP, new Entry(3, 1, new Payload.NoOp())));
    }

    assertRefusal(readEvidence(createGroup(0, 1, 2), createGroup(0, 1, 2)));
  }

  @Test
  void keysWithoutAReplicaAreRefused() {
    assertThatThrownBy(() -> checkEvidence(EMPTY)).hasMessageContaining("all copies of a group");
  }

  private VoterEvidence readEvidence(GroupDescriptor stored, GroupDescriptor cached)
      throws IOException {
    try (Store store = RocksStore.open(directory.resolve("store"));
        OfflineLog log = RecoveryService.openLog(directory)) {
      WriteBatch batch = store.createBatch();
      StoredReplica.createInitial(stored).write(batch);
      GossipDirectory.writeCachedRoutes(batch, List.of(new GroupRoute(cached, new NodeId(2), 1)));
      store.write(batch);
      return VoterEvidence.readEvidence(store, log);
    }
  }

  private static void assertRefusal(VoterEvidence evidence) {
    assertThatThrownBy(() -> checkEvidence(evidence))
        .hasMessageContaining("half of the copies of group 2");
  }

  private static void checkEvidence(VoterEvidence evidence) throws IOException {
    VoterEvidence.requireGroupMajorities(
        Map.of(new NodeId(0), EMPTY, new NodeId(1), EMPTY, new NodeId(2), evidence));
  }

  private static GroupDescriptor createGroup(int... voters) {
    return new GroupDescriptor(
        INITIAL_USER_GROUP,
        1,
        List.of(Span.ALL),
        toNodeIds(voters),
        List.of(),
        List.of(),
        null,
        List.of(),
        false);
  }

  private static List<NodeId> toNodeIds(int... values) {
    return IntStream.of(values).mapToObj(NodeId::new).toList();
  }
}
