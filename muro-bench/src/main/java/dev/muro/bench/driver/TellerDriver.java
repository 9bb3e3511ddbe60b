package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.cluster.ClientLoop;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.driver.Arrivals.Request;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The open-loop teller traffic. Poisson arrivals are queued by site and pool, and each connection
 * has a virtual thread on a {@link ClientLoop}. Arrivals never wait for answers, and time in a
 * queue counts as latency.
 */
public final class TellerDriver implements AutoCloseable {
  /** Longer than the 5 s in which a node must report an unreachable majority. */
  static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(6);

  /** Keeps a loop idle most of the time, so that few requests wait for it. */
  private static final double OPERATIONS_PER_SECOND_PER_LOOP = 7_000;

  /** With fewer cores, polling would take one from the nodes on the same machine. */
  private static final int MIN_CORES_FOR_BUSY_POLLING = 8;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration FAILBACK_INTERVAL = Duration.ofSeconds(1);

  private static final long RECORD_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Authentication costs a node milliseconds of CPU, so the pools do not all connect at once. */
  private static final int MAX_CONCURRENT_CONNECTS = 32;

  private static final int MAX_CONNECT_JITTER_MILLIS = 50;

  private final RunContext context;
  private final TrafficPlan plan;
  private final Consumer<Completion> listener;
  private final AtomicLong lastUpdateId;
  private final Map<PoolSizes.Key, List<RequestQueue<Request>>> queues = new HashMap<>();

  /** Lock-free: a preempted lock holder would delay every teller. */
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();

  private final Thread recorderThread =
      Thread.ofPlatform().name("bench-recorder").daemon().unstarted(this::recordCompletions);
  private final Histogram sendLagMicros = new Histogram(2);
  private volatile boolean recording = true;
  private final List<Thread> tellerThreads = new ArrayList<>();
  private final List<ClientLoop> loops = new ArrayList<>();

  /** 1 if there is a core for a loop that only dispatches the arrivals. */
  private int firstClientLoopIndex;

  private final Arrivals arrivals;
  private final RequestHandover handover;

  /** This and the next field are confined to the first loop. */
  private @Nullable Request nextRequest;

  private long lastArrivalNanos;
  private final Semaphore connectPermits = new Semaphore(MAX_CONCURRENT_CONNECTS);
  private final Semaphore connectedTellers = new Semaphore(0);
  private final Histogram dispatchLagMicros = new Histogram(2);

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
    this.arrivals = new Arrivals(context, plan, context.computeTrafficSeed(maxUpdateId));
    this.handover = new RequestHandover(context.routing(), this::queueRequest);
    this.lastUpdateId = new AtomicLong(Math.max(maxUpdateId, Bank.getMicrosBeforeHistoryEnd(0)));
  }

  /** Opens the connections and returns their number. */
  public int connect() throws InterruptedException {
    Map<PoolSizes.Key, PoolSizes.Size> sizes = PoolSizes.estimateSizes(context, plan);
    double peakRate = sizes.values().stream().mapToDouble(PoolSizes.Size::peakRate).sum();
    int coreCount = Runtime.getRuntime().availableProcessors();
    int loopCount =
        Math.clamp(
            (long) Math.ceil(peakRate / OPERATIONS_PER_SECOND_PER_LOOP),
            1,
            Math.max(1, coreCount / 2));
    List<Integer> cores = plan.listLoopCores();
    firstClientLoopIndex = cores.isEmpty() ? 0 : 1;
    for (int index = 0; index < firstClientLoopIndex + loopCount; index++) {
      loops.add(
          ClientLoop.start(
              plan.generatorSite() != null || coreCount >= MIN_CORES_FOR_BUSY_POLLING));
    }
    sizes.forEach((key, size) -> queues.put(key, startPool(key.site(), size)));
    recorderThread.start();
    connectedTellers.acquire(tellerThreads.size());
    // Only now, since the threads that a loop starts inherit its core. The first is the probe's.
    for (int index = 0; index < Math.min(loops.size(), cores.size() - 1); index++) {
      loops.get(index).pinToCore(cores.get(index + 1));
    }
    return tellerThreads.size();
  }

  /** Starts the warm-up at even load. */
  public void startArrivals() {
    lastArrivalNanos = System.nanoTime();
    loops.getFirst().setTimer(this::dispatchArrival);
  }

  /** Starts the schedule. Operations intended from {@code startNanos} on are the measured ones. */
  public void beginMeasurement(long startNanos) {
    arrivals.setMeasurementStart(startNanos);
  }

  public void stopArrivals() {
    dispatching = false;
  }

  /** Stops the arrivals and waits until every operation has an outcome. */
  public void stop() throws InterruptedException {
    stopArrivals();
    // Once a task has run on the first loop, its timer queues no further request.
    loops.getFirst().startClient(() -> {}).join();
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
    loops.forEach(ClientLoop::close);
  }

  /** Returns one queue for each node of the site, so that the nodes get equal shares. */
  private List<RequestQueue<Request>> startPool(int site, PoolSizes.Size size) {
    boolean isStandby = plan.hasStandbyClientsOf(site);
    int queueCount =
        Math.min(size.connectionCount(), context.cluster().sites().get(site).nodes().size());
    int capacity =
        100 + (int) (size.peakRate() * Arrivals.OPERATION_TIMEOUT.toSeconds() / queueCount);
    List<RequestQueue<Request>> pool =
        Stream.generate(() -> new RequestQueue<Request>(capacity, plan.connectionCount() != null))
            .limit(queueCount)
            .toList();
    for (int index = 0; index < size.connectionCount(); index++) {
      RequestQueue<Request> queue = pool.get(index % queueCount);
      FailoverConnection connection =
          context
              .routing()
              .createConnection(
                  context.cluster(),
                  isStandby ? plan.substituteSite() : site,
                  index,
                  SOCKET_TIMEOUT);
      if (plan.hasClientFaults()) {
        connection.setStatementTimeout(ClientFaults.STATEMENT_TIMEOUT);
      }
      ClientLoop loop =
          loops.get(
              firstClientLoopIndex + tellerThreads.size() % (loops.size() - firstClientLoopIndex));
      tellerThreads.add(loop.startClient(() -> runTeller(site, connection, queue)));
    }
    return pool;
  }

  /** Queues the next arrival if it is due. Returns the nanoseconds until the next call. */
  private long dispatchArrival() {
    if (!dispatching) {
      return FAILBACK_INTERVAL.toNanos();
    }
    Request request = nextRequest == null ? arrivals.drawRequest(lastArrivalNanos) : nextRequest;
    lastArrivalNanos = request.intendedNanos();
    long lagNanos = System.nanoTime() - lastArrivalNanos;
    nextRequest = lagNanos < 0 ? request : null;
    if (lagNanos < 0) {
      return -lagNanos;
    }
    if (request.measured()) {
      dispatchLagMicros.recordValue(lagNanos / 1_000);
    }
    if (plan.hasStandbyClientsOf(request.draw().clientSite())) {
      handover.addRequest(request);
    } else if (plan.hasClientsAt(request.draw().clientSite()) && !isHandedOver(request)) {
      queueRequest(request);
    }
    return 0;
  }

  /** Returns whether the substitute site's generator sends and reports {@code request} instead. */
  private boolean isHandedOver(Request request) {
    return !plan.hasClientsAt(plan.substituteSite()) && handover.isDisplaced(request);
  }

  private void queueRequest(Request request) {
    List<RequestQueue<Request>> pool =
        queues.get(
            new PoolSizes.Key(request.draw().clientSite(), request.draw().operationClass().pool));
    if (pool == null
        || !pool.get(ThreadLocalRandom.current().nextInt(pool.size())).offer(request)) {
      completions.add(request.createCompletion(request.intendedNanos(), false));
    }
  }

  private void recordCompletions() {
    boolean lastPass = false;
    while (!lastPass) {
      LockSupport.parkNanos(RECORD_INTERVAL_NANOS);
      lastPass = !recording;
      for (Completion completion; (completion = completions.poll()) != null; ) {
        if (arrivals.getElapsedNanos(completion.intendedNanos()) >= 0) {
          sendLagMicros.recordValue(completion.sendLagNanos() / 1_000);
        }
        listener.accept(completion);
      }
    }
  }

  private void runTeller(int site, FailoverConnection connection, RequestQueue<Request> queue) {
    try (connection) {
      try {
        if (!plan.hasStandbyClientsOf(site)) {
          connectTeller(connection);
        }
      } finally {
        connectedTellers.release();
      }
      Teller teller = new Teller(context, plan, connection, this::allocateUpdateId);
      long nextFailbackNanos = System.nanoTime();
      Request request = null;
      while ((serving || !queue.isEmpty()) && !Thread.currentThread().isInterrupted()) {
        if (isInOtherGenerator(site) && queue.isEmpty()) {
          awaitHandover(site, connection);
          continue;
        }
        request = queue.poll(FAILBACK_INTERVAL, request != null);
        if (request != null) {
          runRequest(teller, request);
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

  /** Returns whether another site's generator now runs the clients of {@code site}. */
  private boolean isInOtherGenerator(int site) {
    return plan.generatorSite() != null
        && (context.routing().getFailedSiteIndex() == site) != plan.hasStandbyClientsOf(site);
  }

  /** Like a pool, a teller takes no request until it has a connection. */
  private void awaitHandover(int site, FailoverConnection connection) throws InterruptedException {
    connection.resetConnection();
    if (context.routing().awaitSiteState(site, plan.hasStandbyClientsOf(site), FAILBACK_INTERVAL)) {
      // The pools then grow together, instead of one after another.
      Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_CONNECT_JITTER_MILLIS));
      connectTeller(connection);
    }
  }

  private void runRequest(Teller teller, Request request) throws InterruptedException {
    long sendNanos = System.nanoTime();
    boolean answered = teller.runRequest(request, () -> !isHandedOver(request));
    if (answered || !isHandedOver(request)) {
      Completion completion = request.createCompletion(sendNanos, answered);
      completions.add(
          teller.wasRefused()
              ? completion.withRefusal(System.nanoTime() - request.intendedNanos())
              : completion);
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
          return site == null ? next : next + Math.floorMod(site - next, plan.siteCount());
        });
  }
}
