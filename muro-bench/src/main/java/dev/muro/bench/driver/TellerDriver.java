package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.Violations.Promise;
import dev.muro.bench.cluster.FailoverConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The open-loop teller traffic. One thread draws Poisson arrivals and queues them by site and pool;
 * each connection has a thread of its own. Arrivals never wait for answers, and time in a queue
 * counts as latency.
 */
public final class TellerDriver implements AutoCloseable {
  /** Longer than the 5 s in which a node must report an unreachable majority. */
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  /** Short, so that the backlog from before the layout converged does not outlast the warm-up. */
  private static final Duration WARM_UP_OPERATION_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration FAILBACK_INTERVAL = Duration.ofSeconds(1);

  private static final long RECORD_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Authentication costs a node milliseconds of CPU, so the pools do not all connect at once. */
  private static final int MAX_CONCURRENT_CONNECTS = 16;

  private record Request(OperationGenerator.Draw draw, long intendedNanos, long timeoutNanos) {}

  private final RunContext context;
  private final TrafficPlan plan;
  private final Consumer<Completion> listener;
  private final AtomicLong lastUpdateId;
  private final Map<PoolSizes.Key, List<RequestQueue<Request>>> queues = new HashMap<>();

  /** Tellers share no lock: a preempted holder would delay all of them. */
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();

  private final Thread recorderThread = createThread("bench-recorder", this::recordCompletions);
  private final Histogram sendLagMicros = new Histogram(2);
  private volatile boolean recording = true;
  private final List<Thread> tellerThreads = new ArrayList<>();
  private final Thread dispatcherThread = createThread("bench-dispatcher", this::dispatchArrivals);
  private final Semaphore connectPermits = new Semaphore(MAX_CONCURRENT_CONNECTS);
  private final Semaphore connectedTellers = new Semaphore(0);
  private final Histogram dispatchLagMicros = new Histogram(2);
  private volatile long measurementStartNanos;
  private volatile boolean measuring;
  private volatile boolean dispatching = true;
  private volatile boolean serving = true;

  /**
   * Creates the driver without starting it.
   *
   * @param maxUpdateId the highest transfer identifier or house number that earlier runs used
   * @param listener is called from one thread, up to 10 ms after each operation ends
   */
  public TellerDriver(
      RunContext context, TrafficPlan plan, long maxUpdateId, Consumer<Completion> listener) {
    this.context = context;
    this.plan = plan;
    this.listener = listener;
    this.lastUpdateId = new AtomicLong(Math.max(maxUpdateId, Bank.getMicrosBeforeHistoryEnd(0)));
  }

  /** Opens the connections and returns their number. */
  public int connect() throws InterruptedException {
    PoolSizes.estimateSizes(context, plan)
        .forEach((key, size) -> queues.put(key, startPool(key.site(), size)));
    recorderThread.start();
    connectedTellers.acquire(tellerThreads.size());
    return tellerThreads.size();
  }

  /** Starts the warm-up at even load. */
  public void startArrivals() {
    dispatcherThread.start();
  }

  /** Starts the schedule. Operations intended from {@code startNanos} on are the measured ones. */
  public void beginMeasurement(long startNanos) {
    measurementStartNanos = startNanos;
    measuring = true;
  }

  public void stopArrivals() {
    dispatching = false;
    LockSupport.unpark(dispatcherThread);
  }

  /** Stops the arrivals and waits until every operation has an outcome. */
  public void stop() throws InterruptedException {
    stopArrivals();
    dispatcherThread.join();
    serving = false;
    for (Thread thread : tellerThreads) {
      thread.join();
    }
    recording = false;
    recorderThread.join();
  }

  /**
   * Returns how late the client itself queued the measured operations. Valid after {@link #stop}.
   */
  public double getDispatchLagP99Millis() {
    return dispatchLagMicros.getValueAtPercentile(99) / 1e3;
  }

  /** Returns the same for the start of sending, which includes waiting for a connection. */
  public double getSendLagP99Millis() {
    return sendLagMicros.getValueAtPercentile(99) / 1e3;
  }

  /** Abandons the operations that are still running. */
  @Override
  public void close() {
    dispatching = false;
    serving = false;
    recording = false;
    tellerThreads.forEach(Thread::interrupt);
  }

  /** Returns one queue for each node of the site, so that the nodes get equal shares. */
  private List<RequestQueue<Request>> startPool(int site, PoolSizes.Size size) {
    int queueCount =
        Math.min(size.connectionCount(), context.cluster().sites().get(site).nodes().size());
    int capacity = 100 + (int) (size.peakRate() * OPERATION_TIMEOUT.toSeconds() / queueCount);
    List<RequestQueue<Request>> pool =
        Stream.generate(() -> new RequestQueue<Request>(capacity, plan.connectionCount() != null))
            .limit(queueCount)
            .toList();
    for (int index = 0; index < size.connectionCount(); index++) {
      RequestQueue<Request> queue = pool.get(index % queueCount);
      FailoverConnection connection =
          context.routing().createConnection(context.cluster(), site, index, SOCKET_TIMEOUT);
      Thread thread =
          createThread("bench-teller-" + tellerThreads.size(), () -> runTeller(connection, queue));
      tellerThreads.add(thread);
      thread.start();
    }
    return pool;
  }

  private static Thread createThread(String name, Runnable task) {
    return Thread.ofPlatform().name(name).daemon().unstarted(task);
  }

  private void dispatchArrivals() {
    SplittableRandom random = new SplittableRandom(~context.bank().getParameters().seed());
    Workload workload = new Workload(context, plan);
    long intendedNanos = System.nanoTime();
    long elapsedNanos = -1;
    while (dispatching) {
      intendedNanos += (long) (random.nextExponential() * 1e9 / workload.getRate(elapsedNanos));
      boolean measured = measuring && intendedNanos - measurementStartNanos >= 0;
      elapsedNanos = measured ? intendedNanos - measurementStartNanos : -1;
      OperationGenerator.Draw draw = workload.drawOperation(elapsedNanos);
      int queueDraw = random.nextInt(Integer.MAX_VALUE);
      if (!plan.hasClientsAt(draw.clientSite())) {
        continue;
      }
      Request request =
          new Request(
              draw,
              intendedNanos,
              (measured ? OPERATION_TIMEOUT : WARM_UP_OPERATION_TIMEOUT).toNanos());
      while (dispatching && intendedNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(intendedNanos - System.nanoTime());
      }
      if (measured) {
        dispatchLagMicros.recordValue(Math.max(0, System.nanoTime() - intendedNanos) / 1_000);
      }
      List<RequestQueue<Request>> pool =
          queues.get(new PoolSizes.Key(draw.clientSite(), draw.operationClass().pool));
      if (dispatching && (pool == null || !pool.get(queueDraw % pool.size()).offer(request))) {
        completeRequest(request, intendedNanos, false);
      }
    }
  }

  private void recordCompletions() {
    boolean lastPass = false;
    while (!lastPass) {
      LockSupport.parkNanos(RECORD_INTERVAL_NANOS);
      lastPass = !recording;
      for (Completion completion; (completion = completions.poll()) != null; ) {
        if (measuring && completion.intendedNanos() - measurementStartNanos >= 0) {
          sendLagMicros.recordValue(completion.sendLagNanos() / 1_000);
        }
        listener.accept(completion);
      }
    }
  }

  private void runTeller(FailoverConnection connection, RequestQueue<Request> queue) {
    try (connection) {
      connectTeller(connection);
      Teller teller = new Teller(context, plan.transferKeys(), connection, this::allocateUpdateId);
      long nextFailbackNanos = System.nanoTime();
      Request request = null;
      while ((serving || !queue.isEmpty()) && !Thread.currentThread().isInterrupted()) {
        request = queue.poll(FAILBACK_INTERVAL, request != null);
        if (request != null) {
          completeRequest(request, System.nanoTime(), runRequest(teller, request));
        }
        if (serving && System.nanoTime() - nextFailbackNanos > 0) {
          connection.returnToPreferredNode();
          nextFailbackNanos = System.nanoTime() + FAILBACK_INTERVAL.toNanos();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean runRequest(Teller teller, Request request) throws InterruptedException {
    // Like a pool's acquisition timeout: otherwise a backlog sends only requests about to expire.
    if (System.nanoTime() - request.intendedNanos() > request.timeoutNanos() / 2) {
      return false;
    }
    try {
      return teller.runOperation(
          request.draw().operation(), request.intendedNanos() + request.timeoutNanos());
    } catch (RuntimeException e) {
      // Such as NULL in a NOT NULL column, or money with more than two decimals.
      context
          .violations()
          .add(Promise.P2, "%s got a malformed answer: %s", request.draw().operation(), e);
      return false;
    }
  }

  private void connectTeller(FailoverConnection connection) throws InterruptedException {
    connectPermits.acquire();
    try {
      connection.callWithRetry(CONNECT_TIMEOUT, connection::getConnection);
    } catch (SQLException e) {
      context.failures().add(e, connection.recover(e));
    } finally {
      connectPermits.release();
      connectedTellers.release();
    }
  }

  /**
   * Returns a unique, increasing number near the wall time in microseconds. With one generator per
   * site, its remainder by the site count is the site's index.
   */
  public long allocateUpdateId() {
    Integer site = plan.generatorSite();
    return lastUpdateId.accumulateAndGet(
        System.currentTimeMillis() * 1_000,
        (last, now) -> {
          long next = Math.max(last + 1, now);
          return site == null
              ? next
              : next + Math.floorMod(site - next, plan.schedule().siteCount());
        });
  }

  private void completeRequest(Request request, long sendNanos, boolean answered) {
    long elapsedNanos = System.nanoTime() - request.intendedNanos();
    boolean missed = !answered || elapsedNanos > request.timeoutNanos();
    completions.add(
        new Completion(
            request.draw().operationClass(),
            request.draw().region(),
            request.intendedNanos(),
            missed ? Math.max(elapsedNanos, request.timeoutNanos()) : elapsedNanos,
            request.draw().baselineNanos(),
            Math.max(0, sendNanos - request.intendedNanos()),
            missed));
  }
}
