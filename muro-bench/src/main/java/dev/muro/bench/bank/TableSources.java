package dev.muro.bench.bank;

import java.util.List;
import java.util.function.ObjIntConsumer;

/** The bank's tables as lines in COPY's text format. */
final class TableSources {
  /** A table's rows: {@code formatter} appends the COPY lines of an index in [0, indexCount). */
  record TableSource(
      String name, int indexCount, long rowCount, ObjIntConsumer<StringBuilder> formatter) {}

  private final Bank bank;

  TableSources(Bank bank) {
    this.bank = bank;
  }

  List<TableSource> listTables() {
    BankParameters parameters = bank.getParameters();
    return List.of(
        new TableSource(
            "regions",
            parameters.regionCount(),
            parameters.regionCount(),
            (lines, region) -> appendLine(lines, region, "Region " + region)),
        new TableSource(
            "products",
            Bank.PRODUCT_COUNT,
            Bank.PRODUCT_COUNT,
            (lines, index) ->
                appendLine(
                    lines, index + 1, Bank.getProductName(index + 1), Bank.toMoney(index * 50L))),
        new TableSource(
            "customers",
            parameters.customerCount(),
            parameters.customerCount(),
            this::appendCustomer),
        new TableSource(
            "accounts", parameters.accountCount(), parameters.accountCount(), this::appendAccount),
        new TableSource(
            "transactions",
            parameters.accountCount(),
            parameters.historyRowCount(),
            this::appendHistory));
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

  private void appendHistory(StringBuilder lines, int account) {
    long accountId = bank.getAccountId(account);
    for (LedgerRow row : bank.generateHistory(account)) {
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
