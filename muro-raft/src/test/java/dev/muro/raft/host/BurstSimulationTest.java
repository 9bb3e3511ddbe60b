package dev.muro.raft.host;

import dev.muro.raft.RaftGroup;
import dev.muro.raft.Urgency;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A {@link FaultRun} with bursts of entries, which are paced, and with congested stores. */
final class BurstSimulationTest {
  private static final int RUN_MILLIS = 58_000;

  static LongStream listSeeds() {
    return RaftSimulationTest.listOutageSeeds();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void staysSafeWhileEntriesAwaitTheirMessageSyncOrStore(long seed) {
    FaultRun run = new FaultRun(seed);
    Simulation simulation = run.getCluster().getSimulation();
    RandomGenerator random = simulation.getRandom();
    for (int millis = 0; millis < RUN_MILLIS; millis += random.nextInt(100) == 0 ? 500 : 1) {
      simulation.schedule(Duration.ofMillis(millis), () -> proposeEntries(run, random));
    }
    for (int millis = 0; millis < RUN_MILLIS; millis += random.nextInt(2000)) {
      simulation.schedule(Duration.ofMillis(millis), () -> congestStores(run.getCluster(), random));
    }
    run.run();
  }

  private static void proposeEntries(FaultRun run, RandomGenerator random) {
    for (RaftGroup leader : run.findRunningLeaders()) {
      if (random.nextBoolean()) {
        run.getCluster().proposeWrite(leader, 0);
      } else {
        long value = random.nextLong();
        if (value % 2 == 0) {
          leader.appendCommand(ChainMachine.encodeWrite(value, 0), Urgency.DEFERRABLE);
        } else {
          leader.openEntry(() -> ChainMachine.encodeWrite(value, 0), Urgency.DEFERRABLE);
        }
      }
    }
  }

  private static void congestStores(TestCluster cluster, RandomGenerator random) {
    for (TestProcess process : cluster.getProcesses()) {
      if (random.nextInt(4) == 0) {
        process.setStoreCongested(true);
        cluster
            .getSimulation()
            .schedule(
                Duration.ofMillis(random.nextInt(1000)), () -> process.setStoreCongested(false));
      }
    }
  }
}
