package dev.muro.sim.bank;

import dev.muro.sim.bank.BankKeys.Account;
import dev.muro.txn.api.KeyValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What the clients sent and received, checked against the promises P1 to P4. */
public final class BankHistory {
  /** How a transfer ended for its client. */
  public enum Outcome {
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN
  }

  private record Version(int account, long version) {}

  private record Read(Version version, long timestamp, boolean wrote) {}

  private final int accountCount;
  private final long initialBalance;
  private final List<String> violations = new ArrayList<>();
  private final Map<Long, Outcome> outcomes = new LinkedHashMap<>();
  private final Map<Version, Long> commitTimestamps = new HashMap<>();
  private final Map<Version, Account> states = new HashMap<>();
  private final List<Read> reads = new ArrayList<>();
  private final Map<Long, List<Integer>> accountsByTransfer = new HashMap<>();

  /** Per account: the timestamps of its acknowledged transfers. */
  private final Map<Integer, List<Long>> acknowledgedTimestamps = new HashMap<>();

  /** Per account: simulation time to the highest version acknowledged or read by then. */
  private final List<NavigableMap<Long, Long>> knownVersions = new ArrayList<>();

  /** Creates the history of {@code accountCount} accounts that start with the same balance. */
  public BankHistory(int accountCount, long initialBalance) {
    this.accountCount = accountCount;
    this.initialBalance = initialBalance;
    for (int account = 0; account < accountCount; account++) {
      knownVersions.add(new TreeMap<>(Map.of(Long.MIN_VALUE, 0L)));
    }
  }

  public List<String> getViolations() {
    return violations;
  }

  public long countOutcomes(Outcome outcome) {
    return outcomes.values().stream().filter(outcome::equals).count();
  }

  void addViolation(String description) {
    violations.add(description);
  }

  void recordOutcome(long transferId, Outcome outcome) {
    outcomes.put(transferId, outcome);
  }

  void recordAccounts(long transferId, int from, int to) {
    accountsByTransfer.put(transferId, List.of(from, to));
  }

  /** Records an acknowledgement. Without a read it gives only a lower bound on the versions. */
  void recordCommit(long transferId, long timestamp, long nowNanos) {
    for (int account : accountsByTransfer.get(transferId)) {
      List<Long> timestamps =
          acknowledgedTimestamps.computeIfAbsent(account, _ -> new ArrayList<>());
      timestamps.add(timestamp);
      raiseKnownVersion(account, timestamps.size(), nowNanos);
    }
  }

  /** Records that the commit at {@code timestamp}, which wrote {@code state}, was acknowledged. */
  void recordWrite(int account, Account state, long timestamp, long nowNanos) {
    Version version = new Version(account, state.version());
    if (commitTimestamps.put(version, timestamp) != null) {
      addViolation("lost update: two acknowledged commits wrote " + version);
    }
    reads.add(new Read(new Version(account, state.version() - 1), timestamp, true));
    recordState(account, state, nowNanos);
  }

  /** Records a read at {@code timestamp} that must include all that was known at freshAsOfNanos. */
  void recordRead(int account, Account state, long timestamp, long freshAsOfNanos, long nowNanos) {
    long required = knownVersions.get(account).lowerEntry(freshAsOfNanos).getValue();
    Version version = new Version(account, state.version());
    if (state.version() < required) {
      addViolation("stale read of " + version + " at " + nowNanos + " ns; required " + required);
    }
    reads.add(new Read(version, timestamp, false));
    recordState(account, state, nowNanos);
  }

  void checkTotal(String reader, Collection<Account> accounts) {
    long total = accounts.stream().mapToLong(Account::balance).sum();
    if (accounts.size() != accountCount || total != accountCount * initialBalance) {
      addViolation(reader + " saw " + accounts.size() + " accounts with a total of " + total);
    }
  }

  /** Checks that each account's balance and version follow from the ledger rows in {@code rows}. */
  void checkLedger(String reader, List<KeyValue> rows) {
    Map<Integer, Account> stored = new TreeMap<>();
    Map<Integer, Account> derived = new TreeMap<>();
    for (KeyValue row : rows) {
      int account = BankKeys.decodeAccount(row.key());
      Account sum = derived.computeIfAbsent(account, key -> new Account(initialBalance, 0));
      if (BankKeys.isAccountKey(row.key())) {
        Account state = Account.decode(row.value());
        stored.put(account, new Account(state.balance(), state.version()));
      } else {
        long amount = BankKeys.decodeAmount(row.value());
        derived.put(account, new Account(sum.balance() + amount, sum.version() + 1));
      }
    }
    if (!stored.equals(derived)) {
      addViolation(reader + " saw accounts " + stored + " but a ledger of " + derived);
    }
    checkTotal(reader, stored.values());
  }

  /** Checks the whole history against {@code rows}, a scan of the bank after the last transfer. */
  public void checkFinalState(List<KeyValue> rows) {
    checkLedger("the final scan", rows);
    Map<Long, Integer> rowCounts = new HashMap<>();
    for (KeyValue row : rows) {
      if (!BankKeys.isAccountKey(row.key())) {
        rowCounts.merge(BankKeys.decodeTransferId(row.key()), 1, Integer::sum);
      }
    }
    outcomes.forEach(
        (transferId, outcome) -> {
          int rowCount = rowCounts.getOrDefault(transferId, 0);
          boolean valid =
              switch (outcome) {
                case ACKNOWLEDGED -> rowCount == 2;
                case REFUSED -> rowCount == 0;
                case UNKNOWN -> rowCount == 0 || rowCount == 2;
              };
          if (!valid) {
            addViolation(outcome + " transfer " + transferId + " has " + rowCount + " rows");
          }
        });
    reads.forEach(this::checkTimestampOrder);
    checkReadVersions(rowCounts.keySet());
  }

  /** A read at a timestamp sees exactly the transfers up to it, in whatever order they resolved. */
  private void checkReadVersions(Set<Long> appliedTransfers) {
    int[] unknownCounts = new int[accountCount];
    for (long transferId : appliedTransfers) {
      if (outcomes.get(transferId) == Outcome.UNKNOWN) {
        accountsByTransfer.get(transferId).forEach(account -> unknownCounts[account]++);
      }
    }
    for (Read read : reads) {
      int account = read.version().account();
      long limit = read.timestamp() - (read.wrote() ? 1 : 0);
      long knownCount =
          acknowledgedTimestamps.getOrDefault(account, List.of()).stream()
              .filter(timestamp -> timestamp <= limit)
              .count();
      long excess = read.version().version() - knownCount;
      if (excess < 0 || excess > unknownCounts[account]) {
        addViolation(read + " differs from the " + knownCount + " transfers up to its timestamp");
      }
    }
  }

  /** Timestamps are the serial order, so a read must fall between its version and the next. */
  private void checkTimestampOrder(Read read) {
    Version version = read.version();
    Long written = commitTimestamps.get(version);
    Long replaced = commitTimestamps.get(new Version(version.account(), version.version() + 1));
    boolean early = written != null && read.timestamp() < written + (read.wrote() ? 1 : 0);
    boolean late = !read.wrote() && replaced != null && read.timestamp() >= replaced;
    if (early || late) {
      addViolation(read + " is outside its version's life, " + written + " to " + replaced);
    }
  }

  /** Records that a client saw {@code state}, which must therefore have been committed. */
  void recordBalance(int account, Account state) {
    Version version = new Version(account, state.version());
    if (state.balance() < 0) {
      addViolation(version + " is overdrawn: " + state.balance());
    }
    Account other = states.put(version, state);
    if (other != null && !other.equals(state)) {
      addViolation(version + " had the states " + other + " and " + state);
    }
  }

  private void recordState(int account, Account state, long nowNanos) {
    recordBalance(account, state);
    raiseKnownVersion(account, state.version(), nowNanos);
  }

  private void raiseKnownVersion(int account, long version, long nowNanos) {
    NavigableMap<Long, Long> known = knownVersions.get(account);
    if (version > known.lastEntry().getValue()) {
      known.put(nowNanos, version);
    }
  }
}
