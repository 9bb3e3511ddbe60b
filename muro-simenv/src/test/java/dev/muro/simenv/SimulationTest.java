package dev.muro.simenv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.DiskFile;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.common.WorkClass;
import dev.muro.net.Rpc;
import dev.muro.net.RpcTimeoutException;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final NodeId CLIENT = new NodeId(1);
  private static final NodeId SERVER = new NodeId(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static Simulation createSimulation(long seed) {
    return new Simulation(seed, ClusterTopology.createUniform(2, 1));
  }

  private static Rpc<String, String> startEchoNode(Simulation simulation, NodeId node) {
    return simulation
        .getNode(node)
        .start(
            (environment, transport) -> {
              Rpc<String, String> rpc =
                  new Rpc<>(
                      environment,
                      transport,
                      Service.TXN,
                      Codec.of(String.class),
                      Codec.of(String.class));
              rpc.serve(
                  (_, request) ->
                      environment
                          .loop()
                          .offload(
                              WorkClass.READ,
                              () -> {
                                if (request.isEmpty()) {
                                  throw new MuroException(SqlState.SYNTAX_ERROR, "empty request");
                                }
                                return request;
                              }));
              return rpc;
            });
  }

  private static CompletableFuture<String> sendRequest(
      Rpc<String, String> rpc, NodeId destination, String request) {
    return rpc.call(destination, request, TrafficClass.FOREGROUND, TIMEOUT.toNanos() / 2);
  }

  @Test
  void callTakesOneRoundTripAndCarriesFailures() {
    Simulation simulation = createSimulation(1);
    simulation.getNetwork().setRoundTrip(new SiteId(0), new SiteId(1), Duration.ofMillis(60));
    Rpc<String, String> client = startEchoNode(simulation, CLIENT);
    startEchoNode(simulation, SERVER);
    assertThat(simulation.await(sendRequest(client, SERVER, "a"), TIMEOUT)).isEqualTo("a");
    assertThat(simulation.getNowNanos()).isBetween(60_000_000L, 63_000_000L);
    for (NodeId destination : List.of(SERVER, CLIENT)) {
      assertThatThrownBy(() -> simulation.await(sendRequest(client, destination, ""), TIMEOUT))
          .isInstanceOfSatisfying(
              MuroException.class,
              e -> assertThat(e.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR));
    }
  }

  @Test
  void callTimesOutDuringEachFaultAndSucceedsAfterIt() {
    Simulation simulation = createSimulation(1);
    Rpc<String, String> client = startEchoNode(simulation, CLIENT);
    startEchoNode(simulation, SERVER);
    SimulatedNode server = simulation.getNode(SERVER);
    List<Runnable> faults =
        List.of(
            server::pause,
            server::crash,
            () -> simulation.getNetwork().blockDirection(SERVER, CLIENT));
    List<Runnable> repairs =
        List.of(
            server::resume, () -> startEchoNode(simulation, SERVER), simulation.getNetwork()::heal);
    for (int index = 0; index < faults.size(); index++) {
      faults.get(index).run();
      assertThatThrownBy(() -> simulation.await(sendRequest(client, SERVER, "a"), TIMEOUT))
          .isInstanceOf(RpcTimeoutException.class);
      repairs.get(index).run();
      assertThat(simulation.await(sendRequest(client, SERVER, "b"), TIMEOUT)).isEqualTo("b");
    }
  }

  @Test
  void eachOfManyCallsTimesOutShortlyAfterItsOwnTimeout() {
    Simulation simulation = createSimulation(1);
    Rpc<String, String> client = startEchoNode(simulation, CLIENT);
    List<CompletableFuture<Long>> delays = new ArrayList<>();
    for (long timeoutNanos : new Random(1).longs(200, 1, 500_000_000).toArray()) {
      delays.add(
          client
              .call(SERVER, "a", TrafficClass.FOREGROUND, timeoutNanos)
              .handle((_, _) -> simulation.getNowNanos() - timeoutNanos));
    }

    assertThat(simulation.await(Futures.collectAll(delays), TIMEOUT))
        .allSatisfy(delayNanos -> assertThat(delayNanos).isBetween(0L, 5_000_000L));
  }

  @Test
  void sameSeedGivesSameTrace() {
    assertThat(runLossyTraffic(5)).isEqualTo(runLossyTraffic(5)).isNotEqualTo(runLossyTraffic(6));
  }

  private static long runLossyTraffic(long seed) {
    Simulation simulation = createSimulation(seed);
    simulation.getNetwork().setLossProbability(0.2);
    Rpc<String, String> client = startEchoNode(simulation, CLIENT);
    startEchoNode(simulation, SERVER);
    for (int index = 0; index < 100; index++) {
      sendRequest(client, SERVER, "r" + index);
    }
    simulation.runFor(TIMEOUT);
    return simulation.getTraceHash();
  }

  @Test
  void timerFollowsTheDriftingClock() {
    Simulation simulation = createSimulation(1);
    SimulatedNode node = simulation.getNode(CLIENT);
    EventLoop loop = node.start((environment, _) -> environment.loop());
    CompletableFuture<Long> firedAt = new CompletableFuture<>();
    loop.schedule(1_000, () -> firedAt.complete(-1L)).cancel();
    loop.schedule(1_000_000, () -> firedAt.complete(simulation.getNowNanos()));
    node.getClock().setMonotonicRate(0.5);
    assertThat(simulation.await(firedAt, TIMEOUT)).isEqualTo(2_000_000);
  }

  @Test
  void crashKeepsSyncedWritesAndKeepsDropsOrTearsTheOneInProgress() {
    Set<String> contents = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      Simulation simulation = createSimulation(seed);
      SimulatedNode node = simulation.getNode(CLIENT);
      Environment environment = node.start((started, _) -> started);
      simulation.await(appendAndSync(environment, "ab"), TIMEOUT);
      appendAndSync(environment, "cd");
      node.crash();
      contents.add(node.getDisk().takeSnapshot().files().get("log").toUtf8());
    }
    assertThat(contents)
        .contains("ab", "abc", "abcd", "ab\0d")
        .allMatch(content -> content.startsWith("ab"));
  }

  private static CompletableFuture<Long> appendAndSync(Environment environment, String text) {
    return environment
        .loop()
        .offload(
            WorkClass.LOG,
            () -> {
              DiskFile file = environment.disk().open("log");
              file.write(file.size(), ByteBuffer.wrap(Bytes.ofUtf8(text).unwrap()));
              file.sync();
              return file.size();
            });
  }
}
