package dev.muro.bench.bank;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BankTest {
  private static final int ACCOUNT_COUNT = 25_003;

  private final Bank bank = createBank(IdLayout.SCATTERED);

  private static Bank createBank(IdLayout idLayout) {
    return new Bank(new BankParameters(7, idLayout, 7, 10_000, ACCOUNT_COUNT, 200_000, 24, 200));
  }

  @Test
  void identifiersMapBackToIndexes() {
    assertThat(
            IntStream.range(0, ACCOUNT_COUNT)
                .allMatch(index -> bank.findAccountIndex(bank.getAccountId(index)) == index))
        .isTrue();
    assertThat(bank.findAccountIndex(ACCOUNT_COUNT + 1)).isEqualTo(-1);
  }

  @Test
  void onlyClusteredIdentifiersFollowRegions() {
    assertThat(countRegionsOfFirstIds(createBank(IdLayout.CLUSTERED))).isEqualTo(1);
    assertThat(countRegionsOfFirstIds(bank)).isEqualTo(7);
  }

  private static long countRegionsOfFirstIds(Bank bank) {
    return IntStream.rangeClosed(1, 100)
        .map(id -> bank.getRegionOfAccount(bank.findAccountIndex(id)))
        .distinct()
        .count();
  }

  @Test
  void loadByMonthHasTheSameRowsAsByAccountAndAscendingMonths() {
    List<String> byMonth = formatHistory(LoadOrder.MONTH);

    assertThat(byMonth.stream().sorted().toList())
        .isEqualTo(formatHistory(LoadOrder.ACCOUNT).stream().sorted().toList());
    assertThat(byMonth.stream().map(line -> line.split("\t", -1)[4].substring(0, 7)).toList())
        .isSorted();
  }

  private List<String> formatHistory(LoadOrder order) {
    TableSources.TableSource table =
        new TableSources(bank).listRegionalTables(1, 2, order).getLast();
    StringBuilder lines = new StringBuilder();
    IntStream.range(0, table.indexCount()).forEach(index -> table.formatter().accept(lines, index));
    assertThat(lines.toString().lines().count()).isEqualTo(table.rowCount());
    return lines.toString().lines().toList();
  }

  @Test
  void regionsPartitionTheAccounts() {
    assertThat(bank.getFirstAccountOfRegion(7)).isEqualTo(ACCOUNT_COUNT);
    for (int region = 1; region < 7; region++) {
      assertThat(bank.getRegionOfAccount(bank.getFirstAccountOfRegion(region))).isEqualTo(region);
      assertThat(bank.getRegionOfAccount(bank.getFirstAccountOfRegion(region) - 1))
          .isEqualTo(region - 1);
    }
  }

  @Test
  void historyHasTheRequestedRowsAndOneCounterpartyWithThirtyPercent() {
    List<LedgerRow> rows =
        IntStream.range(0, ACCOUNT_COUNT)
            .boxed()
            .flatMap(account -> bank.generateHistory(account).stream())
            .toList();
    long topRowCount =
        rows.stream()
            .collect(Collectors.groupingBy(LedgerRow::counterpartyIndex, Collectors.counting()))
            .values()
            .stream()
            .mapToLong(Long::longValue)
            .max()
            .orElseThrow();
    assertThat(rows)
        .hasSize(200_000)
        .allMatch(row -> row.transferId() < Bank.getMicrosBeforeHistoryEnd(0));
    assertThat(topRowCount / 200_000.0).isCloseTo(0.3, within(0.01));
  }

  @Test
  void zipfTailMatchesTheExactDistribution() {
    int size = 100_000;
    double totalWeight =
        IntStream.rangeClosed(1, size).mapToDouble(rank -> Math.pow(rank, -0.6)).sum();
    double headWeight =
        IntStream.rangeClosed(1, 20_000).mapToDouble(rank -> Math.pow(rank, -0.6)).sum();
    assertThat(new ZipfDistribution(size, 0.6).getRank(headWeight / totalWeight))
        .isCloseTo(20_000, within(2));
  }

  @Test
  void auditsRejectMissingDuplicatedAndChangedRows() {
    for (Audit audit : Audit.createAll(bank)) {
      List<String> rows = audit.expectedRows();
      assertThat(rows).hasSizeGreaterThan(1);
      assertThat(audit.matchesRows(rows.reversed())).isTrue();
      assertThat(audit.matchesRows(rows.subList(1, rows.size()))).isFalse();
      List<String> wrongRows = new ArrayList<>(rows);
      wrongRows.add(rows.getFirst());
      assertThat(audit.matchesRows(wrongRows)).isFalse();
      wrongRows.removeLast();
      wrongRows.set(0, rows.getFirst() + "1");
      assertThat(audit.matchesRows(wrongRows)).isFalse();
    }
  }

  @Test
  void trialBalanceRejectsOneCent() {
    Audit trialBalance = Audit.createTrialBalance(bank);
    BigDecimal total = Bank.toMoney(bank.computeTotalBalanceCents());
    assertThat(
            trialBalance.matchesRows(
                List.of(Audit.formatRow((long) ACCOUNT_COUNT, total.setScale(4)))))
        .isTrue();
    assertThat(
            trialBalance.matchesRows(
                List.of(Audit.formatRow(ACCOUNT_COUNT, total.add(Bank.toMoney(1))))))
        .isFalse();
  }
}
