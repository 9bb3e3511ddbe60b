package dev.muro.txn.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.Timeouts;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitWindowsTest {
  private static final GroupId BUSY = new GroupId(7);
  private static final GroupId IDLE = new GroupId(8);
  private static final int OFFERED_COUNT = 2000;
  private static final long SECOND = 1000 * Timeouts.MILLISECOND;

  private final CommitWindows windows = new CommitWindows();

  @Test
  void refusalLimitsOnlyItsGroupAndOnlyWhileTheOverloadLasts() {
    windows.recordRefusal(BUSY, 0);
    windows.recordRefusal(BUSY, 1);

    List<Runnable> running = reserveAll(SECOND, IDLE, BUSY);
    assertThat(running).hasSize(CommitWindows.INITIAL_SIZE);
    assertThat(reserveAll(SECOND, IDLE)).hasSize(OFFERED_COUNT);
    running.forEach(Runnable::run);
    assertThat(reserveAll(2 * SECOND, BUSY))
        .hasSizeBetween(running.size() + 1, running.size() * 11 / 10);
    assertThat(reserveAll(2 * SECOND + CommitWindows.EXPIRY_NANOS, BUSY)).hasSize(OFFERED_COUNT);
  }

  @Test
  void lastingRefusalsLeaveTheMinimum() {
    for (int second = 0; second < 20; second++) {
      windows.recordRefusal(BUSY, second * SECOND);
    }

    assertThat(reserveAll(20 * SECOND, BUSY)).hasSize(CommitWindows.MIN_SIZE);
  }

  private List<Runnable> reserveAll(long nowNanos, GroupId... groups) {
    return Stream.generate(() -> List.of(groups))
        .limit(OFFERED_COUNT)
        .filter(participants -> windows.findFullGroup(participants, nowNanos) == null)
        .map(windows::startCommit)
        .toList();
  }
}
