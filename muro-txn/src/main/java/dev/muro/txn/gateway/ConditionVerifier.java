package dev.muro.txn.gateway;

import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import java.util.List;
import java.util.function.BiFunction;

/** Checks the conditions of a commit before it, by locked reads. */
final class ConditionVerifier {
  private ConditionVerifier() {}

  /**
   * Throws {@link ConditionFailedException} unless {@code conditions} hold for the stored keys.
   *
   * @param reader gets the requests, and whether their locks are exclusive
   */
  static void verifyConditions(
      List<Condition> conditions, BiFunction<List<ReadRequest>, Boolean, List<ReadResult>> reader) {
    for (boolean present : List.of(false, true)) {
      List<ReadRequest> reads =
          conditions.stream()
              .filter(condition -> condition.present() == present)
              .<ReadRequest>map(condition -> new ReadRequest.Get(condition.key()))
              .toList();
      List<ReadResult> results = reads.isEmpty() ? List.of() : reader.apply(reads, !present);
      for (int index = 0; index < results.size(); index++) {
        if (results.get(index).rows().isEmpty() == present) {
          throw new ConditionFailedException(KeyRange.ofRead(reads.get(index)).start());
        }
      }
    }
  }
}
