package dev.muro.sim.bank;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankHistory.Outcome;
import dev.muro.sim.bank.BankKeys.Account;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.txn.api.ReadRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * One transfer as the SQL layer runs it: two locked reads, two updates and two ledger rows. It
 * fails with 23514 if it would overdraw its source.
 *
 * @param witness an account that is only read, which adds a read-only participant; -1 for none
 * @param interactive whether the accounts are read one at a time, which allows deadlocks
 * @param deferred the accounts that are not read, but changed by their leader
 * @param method how the {@code deferred} accounts are changed
 */
public record Transfer(
    long id,
    int from,
    int to,
    long amount,
    int witness,
    boolean interactive,
    List<Integer> deferred,
    Method method) {
  /** The ways to change an account without reading it first. */
  public enum Method {
    TRANSFORM,
    DELTA,
    /** A delta that is admitted before the commit. The witness is only checked for presence. */
    RESERVED_DELTA,
    /** The transaction then reads its own change. */
    RESERVED_DELTA_AND_READ
  }

  private List<Integer> selectRead(Integer... accounts) {
    return Stream.of(accounts).filter(account -> !deferred.contains(account)).toList();
  }

  /** Runs one attempt in {@code transaction} and records its outcome in {@code history}. */
  public CompletableFuture<Long> run(
      KvTransaction transaction, BankHistory history, LongSupplier nowNanos) {
    return run(transaction, transaction::readForUpdate, history, nowNanos);
  }

  /** As above, and reads the accounts that it will write with {@code reader}. */
  public CompletableFuture<Long> run(
      KvTransaction transaction, KvReader reader, BankHistory history, LongSupplier nowNanos) {
    long startNanos = nowNanos.getAsLong();
    Map<Integer, Account> states = new LinkedHashMap<>();
    history.recordOutcome(id, Outcome.REFUSED);
    CompletableFuture<Void> locked =
        interactive
            ? readAccounts(reader, selectRead(from), states)
                .thenCompose(_ -> readAccounts(reader, selectRead(to), states))
            : readAccounts(reader, selectRead(from, to), states);
    return locked
        .thenRun(
            () ->
                transaction.setReadOptions(
                    transaction.getReadOptions().withPolicy(ReadPolicy.LOCK)))
        .thenCompose(_ -> readWitness(transaction, states))
        .thenCompose(_ -> writeAccount(transaction, from, -amount, states))
        .thenCompose(_ -> writeAccount(transaction, to, amount, states))
        .thenCompose(
            _ -> {
              history.recordOutcome(id, Outcome.UNKNOWN);
              history.recordAccounts(id, from, to);
              return transaction.commit();
            })
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    Futures.unwrap(failure) instanceof ConditionFailedException failed
                            && failed.getKey().equals(BankKeys.encodeAccountKey(from))
                        ? createOverdraft()
                        : failure))
        .whenComplete(
            (timestamp, failure) -> {
              transaction.rollback();
              if (failure == null) {
                long endNanos = nowNanos.getAsLong();
                history.recordOutcome(id, Outcome.ACKNOWLEDGED);
                history.recordCommit(id, timestamp, endNanos);
                for (int account : List.of(from, to)) {
                  if (states.containsKey(account)) {
                    history.recordWrite(account, states.get(account), timestamp, endNanos);
                  }
                }
                if (states.containsKey(witness)) {
                  history.recordRead(witness, states.get(witness), timestamp, startNanos, endNanos);
                }
              } else if (Futures.unwrap(failure) instanceof MuroException coded
                  && coded.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                history.recordOutcome(id, Outcome.REFUSED);
              }
            });
  }

  /** Reads {@code accounts} in one round into {@code states}. */
  static CompletableFuture<Void> readAccounts(
      KvReader reader, List<Integer> accounts, Map<Integer, Account> states) {
    List<ReadRequest> requests = new ArrayList<>();
    accounts.forEach(
        account -> requests.add(new ReadRequest.Get(BankKeys.encodeAccountKey(account))));
    return reader
        .read(requests)
        .thenAccept(
            results -> {
              for (int i = 0; i < accounts.size(); i++) {
                states.put(accounts.get(i), Account.decode(results.get(i).getValue()));
              }
            });
  }

  private CompletableFuture<Void> readWitness(
      KvTransaction transaction, Map<Integer, Account> states) {
    if (witness >= 0 && method == Method.RESERVED_DELTA) {
      return transaction
          .lockPresence(List.of(BankKeys.encodeAccountKey(witness)))
          .thenAccept(present -> assertThat(present).isTrue());
    }
    return readAccounts(transaction, witness < 0 ? List.of() : List.of(witness), states);
  }

  private CompletableFuture<Void> writeAccount(
      KvTransaction transaction, int account, long delta, Map<Integer, Account> states) {
    Bytes key = BankKeys.encodeAccountKey(account);
    Bytes encodedDelta = BankKeys.encodeAmount(delta);
    transaction.requirePresent(key);
    transaction.putIfAbsent(BankKeys.encodeLedgerKey(account, id), encodedDelta);
    if (!deferred.contains(account)) {
      Account after = states.get(account).addAmount(delta);
      if (after.balance() < 0) {
        throw createOverdraft();
      }
      states.put(account, after);
      transaction.put(key, after.encode());
    } else if (method == Method.TRANSFORM) {
      assertThat(transaction.transformAtCommit(key, encodedDelta)).isTrue();
    } else if (method == Method.DELTA) {
      assertThat(transaction.addDeltaAtCommit(key, encodedDelta)).isTrue();
    } else {
      return transaction
          .reserveDelta(key, encodedDelta)
          .thenCompose(
              reserved -> {
                if (!reserved) {
                  throw new ConditionFailedException(key);
                }
                return readAccounts(
                    transaction,
                    method == Method.RESERVED_DELTA ? List.of() : List.of(account),
                    states);
              });
    }
    return CompletableFuture.completedFuture(null);
  }

  private MuroException createOverdraft() {
    return new MuroException(
        SqlState.CHECK_VIOLATION, "transfer " + id + " would overdraw account " + from);
  }
}
