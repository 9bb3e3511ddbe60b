package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.sim.bank.AccountTransformer;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.GroupState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Applies log entries to a {@link GroupState} without a cluster. */
class OutcomeRecordsTest {
  private static final GroupId TARGET = new GroupId(10);
  private static final GroupId SOURCE = new GroupId(20);
  private static final GroupId PARTNER = new GroupId(30);
  private static final CommitId ID = new CommitId(5, new TransactionId(new NodeId(1), 2, 3));
  private static final long HORIZON = Timeouts.RETENTION_NANOS;
  private static final Response COMMITTED = new Response.Committed(7);

  private final Store store =
      new MemoryStore(
          new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk());

  @Test
  void horizonFromBeforeAMergeExpiresNothingOfItsSource() {
    GroupState source = loadState(SOURCE);
    applyCommand(
        source,
        new Command.Prepare(
            ID, 6, 0, 0, List.of(SOURCE, PARTNER), List.of(), List.of(), List.of(), List.of(), 0));
    applyCommand(source, new Command.Resolve(ID, 7));
    GroupState target = loadState(TARGET);
    applyCommand(target, createAdvance(HORIZON, List.of(), 0));
    WriteBatch merge = store.createBatch();
    target.applyMerge(SOURCE, 8, List.of(Span.ALL), merge);
    store.write(merge);

    applyCommand(target, createAdvance(2 * HORIZON, List.of(), HORIZON));
    assertThat(target.findMergedOutcome(SOURCE, ID)).isEqualTo(COMMITTED);
    assertThat(loadState(TARGET).listPartners()).containsExactly(PARTNER);

    applyCommand(target, createAdvance(2 * HORIZON, List.of(), 2 * HORIZON));
    assertThat(target.findMergedOutcome(SOURCE, ID)).isEqualTo(new Response.Expired());
    assertThat(loadState(TARGET).listPartners()).isEmpty();
  }

  @Test
  void retainedOutcomeOfAnEarlierReleaseNamesItsPartnersUntilItIsForgotten() {
    Bytes key =
        new BytesWriter().writeByte(5).writeLong(5).writeInt(1).writeLong(2).writeLong(3).toBytes();
    WriteBatch batch = store.createBatch();
    batch.put(
        StoreKeys.encodeGroupKey(TARGET, key),
        Codec.of(GroupState.RetainedOutcome.class)
            .encode(new GroupState.RetainedOutcome(ID, 7, List.of(TARGET, PARTNER))));
    store.write(batch);
    GroupState state = loadState(TARGET);

    applyCommand(state, createAdvance(HORIZON, List.of(), 0));
    assertThat(state.findOutcome(ID)).isEqualTo(COMMITTED);
    assertThat(state.listPartners()).contains(PARTNER);

    applyCommand(state, createAdvance(HORIZON, state.listRetainedIds(), HORIZON));
    assertThat(loadState(TARGET).findOutcome(ID)).isEqualTo(new Response.Expired());
  }

  private GroupState loadState(GroupId group) {
    return new GroupState(group, store, new AccountTransformer(), 0);
  }

  private void applyCommand(GroupState state, Command command) {
    WriteBatch batch = store.createBatch();
    state.applyCommand(1, GroupState.COMMAND_CODEC.encode(command), batch, 0);
    store.write(batch);
  }

  private static Command createAdvance(
      long outcomeHorizon, List<CommitId> forgotten, long resolvedHorizon) {
    return new Command.Advance(0, 0, outcomeHorizon, false, 0, forgotten, resolvedHorizon);
  }
}
