package dev.muro.txn.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockTableTest {
  private final List<String> events = new ArrayList<>();
  private final LockTable table =
      new LockTable(holder -> events.add("recover " + holder.getContender().priority()), _ -> {});

  @Test
  void grantsWaitersOldestFirst() {
    LockHolder first = acquire(1, lockKey("a", true));
    acquire(3, lockKey("a", true));
    LockHolder second = acquire(2, lockKey("a", true));

    table.releaseHolder(first);
    table.releaseHolder(second);

    assertThat(events).containsExactly("granted 1", "granted 2", "granted 3");
  }

  @Test
  void olderRequestWoundsOnlyAfterTheGracePeriod() {
    LockHolder younger = acquire(2, lockKey("a", true));
    LockHolder older = acquire(1, lockKey("a", true));
    assertThat(events).containsExactly("granted 2");

    table.allowWounding(older);

    assertThat(events).containsExactly("granted 2", "granted 1");
    assertThat(table.listHolders()).doesNotContain(younger);
  }

  @Test
  void stagedChunksCanChangeFromKeyLocksToTheirSpan() {
    LockHolder holder = acquire(1, lockKey("z", true));
    StagedSpan span = new StagedSpan(new Span(Bytes.of('a'), Bytes.of('f')), false);
    PackedWrites chunk = PackedWrites.pack(List.of(new Write(Bytes.of('a'), Bytes.EMPTY)));

    table.holdChunkLocks(holder, span, true, chunk, List.of());
    table.holdChunkLocks(holder, span, true, chunk, List.of());
    assertThat(table.computeStagedKeyBytes()).isEqualTo(chunk.getSizeBytes());
    table.releaseHolder(acquire(2, lockKey("c", true)));
    table.holdChunkLocks(holder, span, false, chunk, List.of());
    acquire(3, lockKey("c", true));
    assertThat(events).containsExactly("granted 1", "granted 2");

    table.releaseHolder(holder);
    assertThat(events).endsWith("granted 3");
    assertThat(table.computeStagedKeyBytes()).isZero();
  }

  @Test
  void packedWriteLocksConflictExactlyAsKeyLocksDo() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      List<Write> writes =
          random
              .ints(random.nextInt(1, 40), 0, 100)
              .sorted()
              .distinct()
              .mapToObj(key -> new Write(Bytes.of(key), random.nextBoolean() ? null : Bytes.EMPTY))
              .toList();
      List<Lock> requested =
          random
              .ints(random.nextInt(1, 6), 0, 100)
              .mapToObj(
                  key ->
                      random.nextInt(4) == 0
                          ? new Lock(
                              new KeyRange(Bytes.of(key), Bytes.of(key + 2)), LockMode.SHARED)
                          : Lock.ofKey(
                              Bytes.of(key), LockMode.ALL.get(random.nextInt(LockMode.ALL.size()))))
              .toList();
      LockHolder holder = acquire(1, lockKey("a", false));
      LockHolder requester = acquire(2, lockKey("a", false));
      LockIndex packed = new LockIndex();
      packed.addWriteLocks(holder, PackedWrites.pack(writes));
      LockIndex expected = new LockIndex();
      writes.forEach(
          write ->
              expected.addLock(
                  holder,
                  Lock.ofKey(
                      write.key(), write.value() == null ? LockMode.DELETE : LockMode.WRITE)));

      assertThat(packed.findConflicts(requester, requested))
          .isEqualTo(expected.findConflicts(requester, requested));
      assertThat(packed.findConflicts(holder, requested)).isEmpty();
      packed.removeLocks(holder);
      assertThat(packed.findConflicts(requester, requested)).isEmpty();
    }
  }

  @Test
  void youngerRequestNeverWounds() {
    acquire(1, lockKey("a", true));

    table.allowWounding(acquire(2, lockKey("a", false)));

    assertThat(events).containsExactly("granted 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void upgradeDeadlockWoundsTheYoungerAtOnce(int firstUpgrader) {
    acquire(1, lockKey("a", false));
    acquire(2, lockKey("a", false));
    events.clear();

    acquire(firstUpgrader, lockKey("a", true));
    acquire(3 - firstUpgrader, lockKey("a", true));

    assertThat(events).containsExactly("displaced 2", "granted 1");
  }

  @Test
  void preparedHolderIsRecoveredInsteadOfWounded() {
    table.markPrepared(acquire(2, lockKey("a", true)));

    table.allowWounding(acquire(1, lockKey("a", true)));

    assertThat(events).containsExactly("granted 2", "recover 2");
  }

  @Test
  void spanLockBlocksInsertsInsideItOnly() {
    acquire(1, new Lock(new KeyRange(toBytes("b"), toBytes("d")), LockMode.SHARED));

    acquire(2, lockKey("c", true));
    acquire(3, lockKey("d", true));

    assertThat(events).containsExactly("granted 1", "granted 3");
  }

  @Test
  void sharedNewcomerDoesNotOvertakeTheOldestExclusiveRequest() {
    LockHolder reader = acquire(1, lockKey("a", false));
    LockHolder writer = acquire(2, lockKey("a", true));
    acquire(3, lockKey("a", false));

    table.releaseHolder(reader);
    table.releaseHolder(writer);

    assertThat(events).containsExactly("granted 1", "granted 2", "granted 3");
  }

  /** Transaction 3 may wait for 2 in another group. */
  @Test
  void waiterThatMayNotWoundDoesSoOnceItsReservationBlocksAnother() {
    LockHolder youngest = acquire(3, lockKey("a", false));
    LockHolder oldest = acquire(1, lockKey("a", true));
    oldest.forbidWounding();
    table.allowWounding(oldest);
    assertThat(events).containsExactly("granted 3");

    table.allowWounding(acquire(2, lockKey("a", false)));

    assertThat(events).containsExactly("granted 3", "granted 1");
    assertThat(table.listHolders()).doesNotContain(youngest);
  }

  @Test
  void presenceLockConflictsOnlyWithADeletion() {
    LockHolder delta = acquire(1, Lock.ofKey(toBytes("a"), LockMode.DELTA));
    acquire(2, Lock.ofKey(toBytes("a"), LockMode.PRESENCE));
    table.releaseHolder(delta);
    table.releaseHolder(acquire(3, lockKey("a", true)));
    acquire(4, Lock.ofKey(toBytes("a"), LockMode.DELETE));

    assertThat(events).containsExactly("granted 1", "granted 2", "granted 3");
  }

  @Test
  void deltasShareAKeyButDoNotOvertakeAReader() {
    Lock delta = Lock.ofKey(toBytes("a"), LockMode.DELTA);
    LockHolder first = acquire(1, delta);
    LockHolder second = acquire(2, delta);
    acquire(4, lockKey("b", true));
    acquire(3, lockKey("a", false));
    acquire(4, delta);
    table.releaseHolder(first);
    table.releaseHolder(second);

    assertThat(events).containsExactly("granted 1", "granted 2", "granted 4", "granted 3");
  }

  /** The sorted index of key locks is dropped after about 1,000 keys without a span request. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void spanRequestSeesKeyLocksThatChangedSinceTheLastOne(int interveningKeyCount) {
    Lock span = new Lock(new KeyRange(toBytes("a"), toBytes("c")), LockMode.SHARED);
    table.releaseHolder(acquire(1, span));
    for (int count = 0; count < interveningKeyCount; count++) {
      table.releaseHolder(acquire(2, lockKey("a", true)));
    }
    LockHolder writer = acquire(3, lockKey("b", true));
    events.clear();

    acquire(4, span);
    assertThat(events).isEmpty();

    table.releaseHolder(writer);
    assertThat(events).containsExactly("granted 4");
  }

  /** A scan of the keys for each span would take hours. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void overlappingSpansScanEachLockedKeyOnce() {
    LockHolder holder = acquire(1, lockKey("a", true));
    List<Lock> spans = new ArrayList<>();
    for (int index = 0; index < 300_000; index++) {
      Bytes key = Bytes.ofUtf8("b" + index);
      table.holdLocks(holder, List.of(Lock.ofKey(key, LockMode.WRITE)));
      spans.add(new Lock(new KeyRange(key, toBytes("z")), LockMode.SHARED));
    }

    assertThat(table.isAvailable(holder, spans)).isTrue();
    acquire(2, lockKey("y", true));
    assertThat(table.isAvailable(holder, spans)).isFalse();
  }

  private LockHolder acquire(int priority, Lock lock) {
    Contender contender = new Contender(new TransactionId(new NodeId(1), 0, priority), priority);
    LockHolder holder = table.openHolder(contender, 0);
    Runnable onAvailable =
        () -> {
          table.holdLocks(holder, List.of(lock));
          events.add("granted " + priority);
        };
    table.requestLocks(
        holder,
        new LockRequest(List.of(lock), onAvailable, () -> events.add("displaced " + priority)));
    return holder;
  }

  private static Lock lockKey(String key, boolean exclusive) {
    return Lock.ofKey(toBytes(key), exclusive ? LockMode.WRITE : LockMode.SHARED);
  }

  private static Bytes toBytes(String key) {
    return Bytes.wrap(new byte[] {(byte) key.charAt(0)});
  }
}
