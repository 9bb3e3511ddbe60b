package dev.muro.replica.host.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PolledReadsTest {
  private final Simulation simulation = new Simulation(1, ClusterTopology.createUniform(1, 1));
  private final PolledReads polledReads =
      simulation
          .getNodes()
          .getFirst()
          .start((environment, _) -> new PolledReads(environment.loop()));
  private final List<CompletableFuture<Outcome>> startedReads = new ArrayList<>();

  @Test
  void pollsShareOneReadUntilItsOutcomeIsDelivered() {
    Outcome keys = new AdminProtocol.Keys(List.of());

    assertThat(List.of(pollRead(), pollRead())).hasOnlyElementsOfType(AdminProtocol.Running.class);
    startedReads.getFirst().complete(keys);
    assertThat(pollRead()).isEqualTo(keys);
    assertThat(startedReads).hasSize(1);

    assertThat(pollRead()).isInstanceOf(AdminProtocol.Running.class);
    assertThat(startedReads).hasSize(2);
  }

  private Outcome pollRead() {
    return simulation.await(
        polledReads.pollRead(
            new AdminProtocol.SampleKeys(GroupDescriptor.INITIAL_USER_GROUP, Span.USER, 1),
            () -> {
              startedReads.add(new CompletableFuture<>());
              return startedReads.getLast();
            }),
        Duration.ofSeconds(1));
  }
}
