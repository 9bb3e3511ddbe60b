package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.storage.WriteBatch;
import dev.muro.txn.protocol.Timeouts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * The other participants of the commits whose outcomes a group has. Any of them may still ask for
 * such an outcome. Each partner has one record, which changes once a second at most.
 */
final class CommitPartners {
  /** No commit with {@code groupId} started above {@code startBound}. */
  record Partner(GroupId groupId, long startBound) {}

  static final Codec<Partner> CODEC = Codec.ofStored(Partner.class);

  private static final long BOUND_LEAD_NANOS = 1000 * Timeouts.MILLISECOND;

  private final LongFunction<Bytes> recordKeyEncoder;
  private final Map<GroupId, Partner> partners = new LinkedHashMap<>();

  CommitPartners(LongFunction<Bytes> recordKeyEncoder, List<Bytes> storedRecords) {
    this.recordKeyEncoder = recordKeyEncoder;
    storedRecords.stream()
        .map(CODEC::decode)
        .forEach(stored -> partners.put(stored.groupId(), stored));
  }

  Set<GroupId> getGroupIds() {
    return partners.keySet();
  }

  long getStartBound(GroupId groupId) {
    Partner partner = partners.get(groupId);
    return partner == null ? 0 : partner.startBound();
  }

  void recordCommit(GroupId participant, long startTimestamp, WriteBatch batch) {
    Partner known = partners.get(participant);
    if (known == null || known.startBound() < startTimestamp) {
      Partner partner = new Partner(participant, startTimestamp + BOUND_LEAD_NANOS);
      partners.put(participant, partner);
      batch.put(recordKeyEncoder.apply(participant.value()), CODEC.encode(partner));
    }
  }

  /** Adds the partners of {@code source}, with bounds of at least {@code minStartBound}. */
  void inheritFrom(CommitPartners source, long minStartBound, WriteBatch batch) {
    for (Partner partner : source.partners.values()) {
      recordCommit(partner.groupId(), Math.max(minStartBound, partner.startBound()), batch);
    }
  }

  /** Removes the partners all of whose commits started below {@code horizon}. */
  void expireBelow(long horizon, WriteBatch batch) {
    for (Partner partner : List.copyOf(partners.values())) {
      if (partner.startBound() < horizon) {
        partners.remove(partner.groupId());
        batch.delete(recordKeyEncoder.apply(partner.groupId().value()));
      }
    }
  }
}
