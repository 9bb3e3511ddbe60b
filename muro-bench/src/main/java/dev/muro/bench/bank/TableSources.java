package dev.muro.bench.bank;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The bank's tables as lines in COPY's text format, sorted by region, customer and account. */
final class TableSources {
  /** A table's rows: {@code formatter} appends the COPY lines of an index in [0, indexCount). */
  record TableSource(
      String name, int indexCount, long rowCount, ObjIntConsumer<StringBuilder> formatter) {}

  private final Bank bank;

  TableSources(Bank bank) {
    this.bank = bank;
  }

  List<TableSource> listTables() {
    return Stream.concat(
            listReferenceTables().stream(),
            listRegionalTables(0, bank.getParameters().regionCount(), LoadOrder.ACCOUNT).stream())
        .toList();
  }

  List<TableSource> listReferenceTables() {
    int regionCount = bank.getParameters().regionCount();
    return List.of(
        new TableSource(
            "regions",
            regionCount,
            regionCount,
            (lines, region) -> appendLine(lines, region, "Region " + region)),
        new TableSource(
            "products",
            Bank.PRODUCT_COUNT,
            Bank.PRODUCT_COUNT,
            (lines, index) ->
                appendLine(
                    lines,
                    index + 1,
                    Bank.getProductName(index + 1),
                    Bank.toMoney(Bank.getMonthlyFeeCents(index + 1)))));
  }

  List<TableSource> listRegionalTables(int firstRegion, int endRegion, LoadOrder order) {
    BankParameters parameters = bank.getParameters();
    int[] customerOrder =
        sortIndexes(
            IntStream.range(
                bank.getFirstCustomerOfRegion(firstRegion),
                bank.getFirstCustomerOfRegion(endRegion)),
            customer ->
                (long) bank.getRegionOfCustomer(customer) * parameters.customerCount()
                    + bank.getCustomerId(customer));
    int periodCount = order == LoadOrder.MONTH ? parameters.historyMonths() : 1;
    int[] accountOrder =
        Arrays.stream(customerOrder)
            .flatMap(
                customer ->
                    Arrays.stream(
                        sortIndexes(
                            IntStream.range(
                                bank.getFirstAccountOfCustomer(customer),
                                bank.getFirstAccountOfCustomer(customer + 1)),
                            bank::getAccountId)))
            .toArray();
    return List.of(
        new TableSource(
            "customers",
            customerOrder.length,
            customerOrder.length,
            (lines, position) -> appendCustomer(lines, customerOrder[position])),
        new TableSource(
            "accounts",
            accountOrder.length,
            accountOrder.length,
            (lines, position) -> appendAccount(lines, accountOrder[position])),
        new TableSource(
            "transactions",
            Math.multiplyExact(accountOrder.length, periodCount),
            bank.countHistoryRowsBefore(bank.getFirstAccountOfRegion(endRegion))
                - bank.countHistoryRowsBefore(bank.getFirstAccountOfRegion(firstRegion)),
            (lines, position) ->
                appendHistory(
                    lines,
                    accountOrder[position % accountOrder.length],
                    order,
                    position / accountOrder.length)));
  }

  private static int[] sortIndexes(IntStream indexes, IntToLongFunction sortKey) {
    record Keyed(long key, int index) {}
    return indexes
        .mapToObj(index -> new Keyed(sortKey.applyAsLong(index), index))
        .sorted(Comparator.comparingLong(Keyed::key))
        .mapToInt(Keyed::index)
        .toArray();
  }

  private void appendCustomer(StringBuilder lines, int customer) {
    appendLine(
        lines,
        bank.getCustomerId(customer),
        bank.getRegionOfCustomer(customer),
        bank.getCustomerName(customer),
        bank.getSegment(customer),
        bank.getRiskScore(customer),
        Bank.formatAddress(bank.getInitialHouseNumber(customer)),
        bank.generateDocument(-1L - customer));
  }

  private void appendAccount(StringBuilder lines, int account) {
    appendLine(
        lines,
        bank.getAccountId(account),
        bank.getProductId(account),
        bank.getCustomerId(bank.getCustomerOfAccount(account)),
        bank.getIban(account),
        Bank.toMoney(bank.getInitialBalanceCents(account)),
        Bank.toMoney(bank.getCreditLimitCents(account)),
        bank.getOpeningDate(account),
        bank.generateDocument(account));
  }

  private void appendHistory(StringBuilder lines, int account, LoadOrder order, int monthIndex) {
    long accountId = bank.getAccountId(account);
    int remainingMonthCount = bank.getParameters().historyMonths() - monthIndex;
    long startMicros = Bank.getMicrosBeforeHistoryEnd(remainingMonthCount);
    long endMicros =
        Bank.getMicrosBeforeHistoryEnd(order == LoadOrder.MONTH ? remainingMonthCount - 1 : 0);
    for (LedgerRow row : bank.generateHistory(account, startMicros, endMicros)) {
      appendLine(
          lines,
          accountId,
          row.transferId(),
          bank.getAccountId(row.counterpartyIndex()),
          Bank.toMoney(row.amountCents()),
          Bank.formatTimestamp(row.transferId()),
          "history",
          bank.generateDocument(row.transferId() + account));
    }
  }

  /** Appends a line in COPY's text format. No generated value needs escaping. */
  private static void appendLine(StringBuilder lines, Object... values) {
    for (Object value : values) {
      lines.append(value).append('\t');
    }
    lines.setCharAt(lines.length() - 1, '\n');
  }
}
