package dev.muro.bench.bank;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The generated bank, as pure functions of an index. Customer and account <em>indexes</em> are
 * dense and ordered by region; the <em>identifiers</em> in the database derive from them by the
 * {@link IdLayout}. A region's first accounts are its employers, then its merchants, then retail.
 */
public final class Bank {
  public static final int PRODUCT_COUNT = 20;
  public static final int EMPLOYERS_PER_REGION = 10;
  public static final int MERCHANTS_PER_REGION = 100;

  /** The account that pays the interest, so that an interest run leaves the total unchanged. */
  public static final int INTEREST_PAYER_INDEX = EMPLOYERS_PER_REGION - 1;

  /** The SQL expression of {@link #computeInterestCents}. */
  public static final String INTEREST_EXPRESSION = "round(greatest(balance, 0) * 0.0001, 2)";

  static final int RISK_SCORE_LIMIT = 100_000;
  static final List<String> SEGMENTS = List.of("retail", "student", "business", "premium", "farm");

  /**
   * History is posted before this day and live transfers after it, so audits have fixed answers.
   */
  private static final LocalDate HISTORY_END = LocalDate.of(2025, 1, 1);

  private static final double COUNTERPARTY_ZIPF_EXPONENT = 1.2;
  private static final double TOP_COUNTERPARTY_SHARE = 0.3;
  private static final int DORMANT_PERCENT = 5;
  private static final long EMPLOYER_BALANCE_CENTS = 1_000_000_000_000L;
  private static final String DOCUMENT_ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

  /** Separates the pseudo-random streams of the generated attributes. */
  private enum Attribute {
    CUSTOMER_ID,
    ACCOUNT_ID,
    COUNTERPARTY_RANK,
    SEGMENT,
    RISK_SCORE,
    ADDRESS,
    PRODUCT,
    BALANCE,
    CREDIT_LIMIT,
    OPENED_ON,
    DORMANT,
    HISTORY,
    DOCUMENT
  }

  private final BankParameters parameters;
  private final Permutation customerIds;
  private final Permutation accountIds;
  private final Permutation counterpartyByRank;
  private final ZipfDistribution counterpartyRanks;
  private final long historyStartMicros;
  private final long historyEndMicros;

  public Bank(BankParameters parameters) {
    this.parameters = parameters;
    customerIds = new Permutation(parameters.customerCount(), draw(Attribute.CUSTOMER_ID, 0));
    accountIds = new Permutation(parameters.accountCount(), draw(Attribute.ACCOUNT_ID, 0));
    counterpartyByRank =
        new Permutation(parameters.accountCount(), draw(Attribute.COUNTERPARTY_RANK, 0));
    counterpartyRanks = new ZipfDistribution(parameters.accountCount(), COUNTERPARTY_ZIPF_EXPONENT);
    historyStartMicros = getMicrosBeforeHistoryEnd(parameters.historyMonths());
    historyEndMicros = getMicrosBeforeHistoryEnd(0);
  }

  /** Returns the time {@code monthCount} months before the end of the generated history. */
  public static long getMicrosBeforeHistoryEnd(int monthCount) {
    return HISTORY_END.minusMonths(monthCount).atStartOfDay(ZoneOffset.UTC).toEpochSecond()
        * 1_000_000;
  }

  /** Converts microseconds since the epoch, such as a transfer identifier, to an instant. */
  public static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }

  /** Returns a SQL constant of type timestamptz. */
  public static String formatTimestampConstant(long epochMicros) {
    return "CAST('" + formatTimestamp(epochMicros) + "' AS timestamptz)";
  }

  static String formatTimestamp(long epochMicros) {
    return toInstant(epochMicros).toString().replace('T', ' ').replace("Z", "+00");
  }

  public static BigDecimal toMoney(long cents) {
    return BigDecimal.valueOf(cents, 2);
  }

  public static long toCents(BigDecimal money) {
    return money.movePointRight(2).longValueExact();
  }

  public static long computeInterestCents(long balanceCents) {
    return (Math.max(0, balanceCents) + 5_000) / 10_000;
  }

  public BankParameters getParameters() {
    return parameters;
  }

  public long getCustomerId(int customerIndex) {
    return 1L + (isScattered() ? customerIds.apply(customerIndex) : customerIndex);
  }

  public long getAccountId(int accountIndex) {
    return 1L + (isScattered() ? accountIds.apply(accountIndex) : accountIndex);
  }

  /** Returns the index of {@code customerId}, or -1 if the bank has no such customer. */
  public int findCustomerIndex(long customerId) {
    return findIndex(customerId, parameters.customerCount(), customerIds);
  }

  /** Returns the index of {@code accountId}, or -1 if the bank has no such account. */
  public int findAccountIndex(long accountId) {
    return findIndex(accountId, parameters.accountCount(), accountIds);
  }

  private int findIndex(long id, int count, Permutation permutation) {
    if (id < 1 || id > count) {
      return -1;
    }
    return isScattered() ? permutation.invert((int) (id - 1)) : (int) (id - 1);
  }

  public int getCustomerOfAccount(int accountIndex) {
    return (int) ((long) accountIndex * parameters.customerCount() / parameters.accountCount());
  }

  /** A customer's accounts end where those of {@code customerIndex + 1} begin. */
  public int getFirstAccountOfCustomer(int customerIndex) {
    return (int)
        Math.ceilDiv((long) customerIndex * parameters.accountCount(), parameters.customerCount());
  }

  public int getRegionOfCustomer(int customerIndex) {
    return (int) ((long) customerIndex * parameters.regionCount() / parameters.customerCount());
  }

  public int getRegionOfAccount(int accountIndex) {
    return getRegionOfCustomer(getCustomerOfAccount(accountIndex));
  }

  /** A region's accounts end where those of {@code region + 1} begin. */
  public int getFirstAccountOfRegion(int region) {
    return getFirstAccountOfCustomer(getFirstCustomerOfRegion(region));
  }

  int getFirstCustomerOfRegion(int region) {
    return (int) Math.ceilDiv((long) region * parameters.customerCount(), parameters.regionCount());
  }

  public String getCustomerName(int customerIndex) {
    return "Customer " + getCustomerId(customerIndex);
  }

  String getSegment(int customerIndex) {
    return SEGMENTS.get((int) (draw(Attribute.SEGMENT, customerIndex) % SEGMENTS.size()));
  }

  int getRiskScore(int customerIndex) {
    return (int) (draw(Attribute.RISK_SCORE, customerIndex) % RISK_SCORE_LIMIT);
  }

  /** Returns the house number of the customer's generated address. */
  public long getInitialHouseNumber(int customerIndex) {
    return 1 + draw(Attribute.ADDRESS, customerIndex) % 9_999;
  }

  /** An address is identified by its house number; each address change sets a unique one. */
  public static String formatAddress(long houseNumber) {
    return houseNumber + " Market Street";
  }

  /** Returns the house number, or -1 if {@code address} is not from {@link #formatAddress}. */
  public static long parseHouseNumber(String address) {
    try {
      long houseNumber = Long.parseLong(address, 0, Math.max(0, address.indexOf(' ')), 10);
      return address.equals(formatAddress(houseNumber)) ? houseNumber : -1;
    } catch (NumberFormatException e) {
      return -1;
    }
  }

  public int getProductId(int accountIndex) {
    return 1 + (int) (draw(Attribute.PRODUCT, accountIndex) % PRODUCT_COUNT);
  }

  public static long getMonthlyFeeCents(int productId) {
    return (productId - 1) * 50L;
  }

  public static String getProductName(int productId) {
    return "Product " + productId;
  }

  /** The IBAN sorts like the account identifier, so it follows regions when that does. */
  public String getIban(int accountIndex) {
    long accountId = getAccountId(accountIndex);
    return "MU" + ((1_000_000_000_000L + accountId) * 100 + accountId % 97);
  }

  public long getInitialBalanceCents(int accountIndex) {
    int indexInRegion = accountIndex - getFirstAccountOfRegion(getRegionOfAccount(accountIndex));
    return indexInRegion < EMPLOYERS_PER_REGION
        ? EMPLOYER_BALANCE_CENTS
        : 100_000 + draw(Attribute.BALANCE, accountIndex) % 2_000_000;
  }

  /** Returns the sum of all balances, which no transfer changes. */
  public long computeTotalBalanceCents() {
    long totalCents = 0;
    for (int accountIndex = 0; accountIndex < parameters.accountCount(); accountIndex++) {
      totalCents += getInitialBalanceCents(accountIndex);
    }
    return totalCents;
  }

  public long getCreditLimitCents(int accountIndex) {
    return draw(Attribute.CREDIT_LIMIT, accountIndex) % 11 * 10_000;
  }

  LocalDate getOpeningDate(int accountIndex) {
    return HISTORY_END
        .minusMonths(parameters.historyMonths())
        .minusDays(draw(Attribute.OPENED_ON, accountIndex) % 3_650);
  }

  /** Returns the account's history, oldest first. A dormant account has none in the second half. */
  public List<LedgerRow> generateHistory(int accountIndex) {
    return generateHistory(accountIndex, historyStartMicros, historyEndMicros);
  }

  /** Returns the part of that history from {@code startMicros} up to {@code endMicros}. */
  List<LedgerRow> generateHistory(int accountIndex, long startMicros, long endMicros) {
    long rowCount = countHistoryRowsBefore(accountIndex + 1) - countHistoryRowsBefore(accountIndex);
    boolean dormant = draw(Attribute.DORMANT, accountIndex) % 100 < DORMANT_PERCENT;
    long periodMicros = (historyEndMicros - historyStartMicros) / (dormant ? 2 : 1);
    long intervalMicros = periodMicros / Math.max(1, rowCount);
    long accountKey = draw(Attribute.HISTORY, accountIndex);
    long endRow = Math.min(rowCount, Math.ceilDiv(endMicros - historyStartMicros, intervalMicros));
    List<LedgerRow> rows = new ArrayList<>();
    for (long row = (startMicros - historyStartMicros) / intervalMicros; row < endRow; row++) {
      long rowKey = Hashing.hash(accountKey, row);
      long micros =
          historyStartMicros + row * intervalMicros + Hashing.hash(rowKey, 0) % intervalMicros;
      if (micros >= startMicros && micros < endMicros) {
        rows.add(
            new LedgerRow(
                micros, drawCounterparty(rowKey), Hashing.hash(rowKey, 1) % 100_001 - 50_000));
      }
    }
    return rows;
  }

  /** Returns the end of the history's oldest month. */
  public long getOldestMonthEndMicros() {
    return getMicrosBeforeHistoryEnd(parameters.historyMonths() - 1);
  }

  /** Generates the oldest month to count its rows. */
  public long countOldestMonthRows() {
    long endMicros = getOldestMonthEndMicros();
    return IntStream.range(0, parameters.accountCount())
        .parallel()
        .mapToLong(account -> generateHistory(account, historyStartMicros, endMicros).size())
        .sum();
  }

  long countHistoryRowsBefore(int accountIndex) {
    return Math.multiplyExact(parameters.historyRowCount(), accountIndex)
        / parameters.accountCount();
  }

  private int drawCounterparty(long rowKey) {
    double zipfShare = counterpartyRanks.getTopProbability();
    double addedShare = (TOP_COUNTERPARTY_SHARE - zipfShare) / (1 - zipfShare);
    int rank =
        Hashing.toUnitInterval(Hashing.hash(rowKey, 2)) < addedShare
            ? 0
            : counterpartyRanks.getRank(Hashing.toUnitInterval(Hashing.hash(rowKey, 3)));
    return counterpartyByRank.apply(rank);
  }

  String generateDocument(long documentKey) {
    return generateDocument(documentKey, parameters.documentBytes());
  }

  /** Returns {@code length} random characters, which LZ4 and Snappy cannot shorten. */
  public String generateDocument(long documentKey, int length) {
    long streamKey = draw(Attribute.DOCUMENT, documentKey);
    char[] document = new char[length];
    long bits = 0;
    for (int index = 0; index < document.length; index++) {
      bits = index % 10 == 0 ? Hashing.hash(streamKey, index) : bits >>> 6;
      document[index] = DOCUMENT_ALPHABET.charAt((int) (bits & 63));
    }
    return new String(document);
  }

  private boolean isScattered() {
    return parameters.idLayout() == IdLayout.SCATTERED;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal only separates the streams.
  private long draw(Attribute attribute, long index) {
    return Hashing.hash(Hashing.hash(parameters.seed(), attribute.ordinal()), index);
  }
}
