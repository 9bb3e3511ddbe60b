package dev.muro.bench.driver;

import dev.muro.bench.cluster.ClientLoop;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.driver.Arrivals.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Sends a low rate of home reads at the hot site from a thread that never sleeps and has no other
 * work. Its latencies therefore omit the load generator's wake-ups and queues. It is open-loop, and
 * its answers are checked like the tellers'.
 */
public final class PollingProbe implements AutoCloseable {
  private static final double SHARE_OF_TELLER_RATE = 0.01;
  private static final double MIN_READS_PER_SECOND = 50;

  /** Enough that a read which waits for a commit round delays no other. */
  private static final int CONNECTIONS_PER_NODE = 8;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final RunContext context;
  private final TrafficPlan plan;
  private final int siteIndex;
  private final double readsPerSecond;
  private final ClientLoop loop = ClientLoop.start(true);
  private final List<Thread> clientThreads = new ArrayList<>();
  private final List<RequestQueue<Request>> queuesByNode = new ArrayList<>();

  /** This and the next three fields are confined to the loop while it runs. */
  private final List<Completion> completions = new ArrayList<>();

  private final SplittableRandom random;
  private final OperationGenerator generator;
  private long nextArrivalNanos;

  private volatile boolean running = true;

  /** Creates the probe without starting it. {@code maxUpdateId} is as for {@link TellerDriver}. */
  public PollingProbe(RunContext context, TrafficPlan plan, long maxUpdateId) {
    this.context = context;
    this.plan = plan;
    siteIndex = plan.schedule().hotSiteIndex();
    readsPerSecond = Math.max(MIN_READS_PER_SECOND, plan.tellerRate() * SHARE_OF_TELLER_RATE);
    random = new SplittableRandom(context.computeTrafficSeed(maxUpdateId) + 1);
    generator =
        new OperationGenerator(
            context.bank(),
            context.cluster(),
            plan.transferKeys(),
            plan.transferForm(),
            random.split());
  }

  /** Starts the arrivals. Each connection opens at its first read. */
  public void start() {
    plan.listLoopCores().stream().findFirst().ifPresent(loop::pinToCore);
    int nodeCount = context.cluster().sites().get(siteIndex).nodes().size();
    int capacity = (int) (readsPerSecond * Arrivals.OPERATION_TIMEOUT.toSeconds());
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      RequestQueue<Request> queue = new RequestQueue<>(capacity, true);
      queuesByNode.add(queue);
      for (int index = 0; index < CONNECTIONS_PER_NODE; index++) {
        FailoverConnection connection =
            new FailoverConnection(
                context.cluster(), siteIndex, nodeIndex, TellerDriver.SOCKET_TIMEOUT);
        clientThreads.add(loop.startClient(() -> runClient(connection, queue)));
      }
    }
    nextArrivalNanos = System.nanoTime();
    loop.setTimer(this::dispatchArrival);
  }

  /** Stops the arrivals, waits until every read has an outcome, and returns all of them. */
  public List<Completion> stopAndListCompletions() throws InterruptedException {
    running = false;
    for (Thread thread : clientThreads) {
      thread.join();
    }
    loop.close();
    return List.copyOf(completions);
  }

  /** Abandons the reads that are still running. */
  @Override
  public void close() {
    running = false;
    clientThreads.forEach(Thread::interrupt);
    loop.close();
  }

  /** Always returns a delay of 0, which keeps the loop polling. */
  private long dispatchArrival() {
    if (running && System.nanoTime() - nextArrivalNanos >= 0) {
      Request request = new Request(generator.drawHomeRead(siteIndex), nextArrivalNanos, true);
      nextArrivalNanos += (long) (random.nextExponential() * 1e9 / readsPerSecond);
      if (!queuesByNode.get(random.nextInt(queuesByNode.size())).offer(request)) {
        completions.add(request.createCompletion(request.intendedNanos(), false));
      }
    }
    return 0;
  }

  private void runClient(FailoverConnection connection, RequestQueue<Request> queue) {
    try (connection) {
      Teller teller = new Teller(context, plan, connection, () -> 0);
      Request request = null;
      while ((running || !queue.isEmpty()) && !Thread.currentThread().isInterrupted()) {
        request = queue.poll(POLL_TIMEOUT, request != null);
        if (request != null) {
          long sendNanos = System.nanoTime();
          boolean answered = teller.runRequest(request, () -> true);
          completions.add(request.createCompletion(sendNanos, answered));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
