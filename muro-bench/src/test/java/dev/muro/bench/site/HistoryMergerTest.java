package dev.muro.bench.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.BankParameters;
import dev.muro.bench.bank.IdLayout;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Outcome;
import dev.muro.bench.check.Read;
import dev.muro.bench.check.Update;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryMergerTest {
  private final Bank bank =
      new Bank(new BankParameters(1, IdLayout.SCATTERED, 2, 400, 1_000, 0, 24, 0));
  private final ClientHistory merged = new ClientHistory();
  private final HistoryMerger merger =
      new HistoryMerger(
          bank, List.of(new ClockOffset(1_000, 3), new ClockOffset(2_000, 4)), merged);
  private final int ownAccount = bank.getFirstAccountOfRegion(1);
  private final Interval interval = new Interval(10, 20);

  @Test
  void widensOnlyTheReadsOfAnotherRegion() {
    merger.addRead(1, new Read.Balance(ownAccount, 5, interval));
    merger.addRead(1, new Read.Balance(0, 6, interval));
    List<Read> reads = new ArrayList<>();
    merged
        .copyReadChunks()
        .forEach(chunk -> ClientHistory.decodeReads(ByteBuffer.wrap(chunk), reads::add));
    assertThat(reads)
        .containsExactly(
            new Read.Balance(ownAccount, 5, new Interval(2_010, 2_020)),
            new Read.Balance(0, 6, new Interval(2_003, 2_027)));
  }

  @Test
  void widensOnlyTheTransfersThatLeaveTheRegion() {
    merger.addUpdate(1, createTransfer(ownAccount + 1, interval));
    merger.addUpdate(1, createTransfer(0, interval));
    assertThat(merged.getUpdates())
        .containsExactly(
            createTransfer(ownAccount + 1, new Interval(2_010, 2_020)),
            createTransfer(0, new Interval(2_003, 2_027)));
  }

  @Test
  void clockErrorCoversTheDrift() {
    assertThat(new ClockOffset(100, 2).extendTo(new ClockOffset(110, 4)))
        .isEqualTo(new ClockOffset(106, 8));
  }

  private Update createTransfer(int payee, Interval time) {
    return new Update.Transfer(1, ownAccount, payee, 100, time, Outcome.ACKNOWLEDGED);
  }
}
