package dev.muro.common.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryLedgerTest {
  private static final long MIB = 1 << 20;

  private final MemoryLedger ledger = new MemoryLedger(8 * MIB, Duration.ofMillis(50));
  private final LedgerAccount first = new LedgerAccount(ledger, MemoryUse.QUERIES);
  private final LedgerAccount second = new LedgerAccount(ledger, MemoryUse.QUERIES);

  @Test
  void fullUseLeavesRoomForSmallAccountsAndOtherUses() {
    first.growTo(8 * MIB);
    second.growTo(LedgerAccount.FREE_BYTES);
    assertRefused(() -> second.growTo(MIB));
    LedgerAccount session = new LedgerAccount(ledger, MemoryUse.SESSIONS);
    session.growTo(4 * MIB);
    assertRefused(() -> session.growTo(5 * MIB));
    assertThat(ledger.getReservedBytes(MemoryUse.SESSIONS)).isEqualTo(4 * MIB);
  }

  @Test
  void optionalGrowthEndsAtTheSoftLimit() {
    assertThat(first.tryGrowTo(6 * MIB)).isTrue();
    assertThat(second.tryGrowTo(MIB)).isFalse();
    first.shrinkTo(5 * MIB);
    assertThat(second.tryGrowTo(MIB)).isTrue();
  }

  @Test
  void unusedKindMayGrowBeyondTheSoftTotal() {
    new LedgerAccount(ledger, MemoryUse.TRANSACTIONS).growTo(8 * MIB);
    new LedgerAccount(ledger, MemoryUse.LEADERS).growTo(MIB);
    assertThat(first.tryGrowTo(2 * MIB)).isTrue();
    assertThat(second.tryGrowTo(MIB)).isFalse();
  }

  @Test
  void closedAccountReservesNothing() {
    first.growTo(MIB);
    first.close();
    first.growTo(2 * MIB);
    first.shrinkTo(0);
    first.close();
    assertThat(ledger.getReservedBytes(MemoryUse.QUERIES)).isZero();
  }

  @Test
  void waitEndsWithACancellationOrAStall() {
    first.awaitGrowth(100 * MIB, () -> {});
    assertThatThrownBy(
            () ->
                second.awaitGrowth(
                    MIB,
                    () -> {
                      throw new IllegalStateException("cancelled");
                    }))
        .hasMessage("cancelled");
    assertRefused(() -> second.awaitGrowth(MIB, () -> {}));
    first.close();
    second.awaitGrowth(MIB, () -> {});
    assertThat(ledger.getReservedBytes(MemoryUse.QUERIES)).isEqualTo(MIB);
  }

  @Test
  void stalledWaiterEndsTheLargestIdleOwnersBeyondAThird() {
    List<String> terminated = new ArrayList<>();
    addOwner("working", 3 * MIB, 0, terminated);
    addOwner("large", 3 * MIB, Long.MAX_VALUE, terminated);
    addOwner("small", 2 * MIB, Long.MAX_VALUE, terminated);

    first.awaitGrowth(100_000, () -> {});
    assertThat(terminated).containsExactly("large");

    assertRefused(() -> first.awaitGrowth(4 * MIB, () -> {}));
    assertThat(terminated).containsExactly("large");
  }

  @Test
  void ownerThatSendsRequestsCountsOnlyWithWhatItRetains() {
    List<String> terminated = new ArrayList<>();
    MemoryOwner owner = new MemoryOwner();
    LedgerAccount held = new LedgerAccount(ledger, MemoryUse.SESSIONS, owner);
    held.growTo(8 * MIB);
    ledger.addOwner(owner, createClient("polling", 1, held, terminated));
    LedgerAccount waiter = new LedgerAccount(ledger, MemoryUse.SESSIONS);
    assertRefused(() -> waiter.awaitGrowth(100_000, () -> {}));

    owner.setRetainedBytes(8 * MIB);
    waiter.awaitGrowth(100_000, () -> {});

    assertThat(terminated).containsExactly("polling");
  }

  private void addOwner(String name, long sizeBytes, long idleNanos, List<String> terminated) {
    MemoryOwner owner = new MemoryOwner();
    owner.runAsOwner(
        () -> {
          LedgerAccount account = new LedgerAccount(ledger, MemoryUse.QUERIES);
          account.growTo(sizeBytes);
          ledger.addOwner(owner, createClient(name, idleNanos, account, terminated));
        });
  }

  private static MemoryOwner.Client createClient(
      String name, long idleNanos, LedgerAccount account, List<String> terminated) {
    return new MemoryOwner.Client(
        () -> idleNanos,
        _ -> {
          terminated.add(name);
          account.close();
        });
  }

  private static void assertRefused(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }
}
