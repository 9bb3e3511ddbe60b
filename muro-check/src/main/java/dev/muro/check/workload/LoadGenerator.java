package dev.muro.check.workload;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.check.checker.OutageMeter;
import dev.muro.check.history.Call;
import dev.muro.check.history.Operation;
import dev.muro.check.history.RunClock;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.TransferForm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs closed-loop clients at every site and records their operations. Each site mostly uses one
 * region, and the regions rotate among the sites, so the allocator keeps moving groups.
 */
public final class LoadGenerator {
  private static final long ROTATION_MICROS = 40_000_000;
  private static final int HOME_PERCENT = 85;
  private static final String IDLE_AUDITOR_PREFIX = "idle-auditor-";
  private static final int MAX_PROBES_PER_SITE = 5;
  private static final Duration PROBE_THINK_TIME = Duration.ofMillis(150);
  private static final Duration WORKER_THINK_TIME = Duration.ofMillis(2);
  private static final Duration READER_THINK_TIME = Duration.ofMillis(50);
  private static final Duration AUDITOR_THINK_TIME = Duration.ofMillis(500);
  private static final Duration SHARED_READER_THINK_TIME = Duration.ofMillis(10);
  private static final Duration RARE_WRITER_THINK_TIME = Duration.ofSeconds(3);
  private static final Duration BATCH_AUDITOR_THINK_TIME = Duration.ofSeconds(2);
  private static final Duration MOVER_THINK_TIME = Duration.ofSeconds(6);
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(50);

  /** The short bound expires during a partition; the long one does not. */
  private static final long[] STALENESS_BOUNDS_MICROS = {0, 4_000_000, 300_000_000};

  private interface Behavior {
    Operation runOperation(Session session, long callId, RandomGenerator random)
        throws InterruptedException;
  }

  private final ClusterFile cluster;
  private final RunClock clock;
  private final SplittableRandom seeds;
  private final int regionCount;
  private final ListWorkload lists;
  private final LedgerWorkload ledger;
  private final LedgerAuditor ledgerAuditor;
  private final AtomicLong lastCallId = new AtomicLong();
  private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
  private final List<Future<?>> clients = new ArrayList<>();

  /** For each client, when its latest acknowledged call began. */
  private final Map<String, Long> lastSuccessMicros = new ConcurrentHashMap<>();

  private volatile boolean stopRequested;

  public LoadGenerator(
      ClusterFile cluster, RunClock clock, long seed, LedgerData data, List<TransferForm> forms) {
    this.cluster = cluster;
    this.clock = clock;
    this.seeds = new SplittableRandom(seed);
    this.regionCount = cluster.sites().size();
    this.lists = new ListWorkload(regionCount);
    PaymentRegistry registry = new PaymentRegistry(clock);
    this.ledger = new LedgerWorkload(data, forms, registry);
    this.ledgerAuditor = new LedgerAuditor(registry);
  }

  /** Starts each site's clients of {@link Workload#CORE}. */
  public void startCoreClients(int workersPerSite) {
    for (int siteIndex = 0; siteIndex < regionCount; siteIndex++) {
      startSite(siteIndex, workersPerSite);
    }
  }

  /** Starts the clients of {@link Workload#LEDGER}. */
  public void startLedgerClients(int tellersPerSite) {
    for (int site = 0; site < regionCount; site++) {
      int siteIndex = site;
      for (int index = 0; index < tellersPerSite; index++) {
        startClient(
            "teller-",
            siteIndex,
            index,
            WORKER_THINK_TIME,
            (session, callId, random) ->
                ledger.runTellerOperation(
                    session, callId, createRegionChooser(siteIndex, random), random));
      }
    }
    startClient("fee-collector-", 0, 0, RARE_WRITER_THINK_TIME, ledger::runFeeBatch);
    startClient("ledger-auditor-", 0, 0, AUDITOR_THINK_TIME, ledgerAuditor::runAudit);
    startClient("ledger-auditor-", regionCount - 1, 1, AUDITOR_THINK_TIME, ledgerAuditor::runAudit);
  }

  /** Starts the clients of {@link Workload#INTERRUPTIONS}. */
  public void startInterruptingClients() {
    for (int site = 0; site < regionCount; site++) {
      int siteIndex = site;
      startClient(
          "interrupter-",
          siteIndex,
          1,
          PROBE_THINK_TIME,
          (session, callId, random) -> {
            IntSupplier regions = createRegionChooser(siteIndex, random);
            return random.nextBoolean()
                ? ledger.runAbandonedTransfer(session, callId, regions, random)
                : ledger.runTransfer(session, callId, regions, random);
          });
    }
  }

  /** Starts the clients of {@link Workload#QUEUE}. */
  public void startQueueWorkers() {
    for (int site = 0; site < regionCount; site++) {
      startClient(
          "payer-",
          site,
          0,
          PROBE_THINK_TIME,
          (session, callId, random) ->
              QueueWorkload.runPayout(session, callId, clock.getMicros(), random));
    }
  }

  /** Starts the client of {@link Workload#MOVES}. */
  public void startRegionMover() {
    startClient(
        "region-mover-",
        0,
        1,
        AUDITOR_THINK_TIME,
        LayoutWorkload.SOCKET_TIMEOUT,
        (session, callId, random) ->
            LayoutWorkload.runRegionMove(session, callId, cluster, random));
  }

  /** Starts the client of {@link Workload#IDLE_AUDITOR}. */
  public void startIdleAuditor() {
    startClient(IDLE_AUDITOR_PREFIX, 0, 1, AUDITOR_THINK_TIME, ledgerAuditor::runIdleAudit);
  }

  /** Returns the clients that have had no call acknowledged that began after {@code micros}. */
  public List<String> listUnservedClients(long micros) {
    return lastSuccessMicros.entrySet().stream()
        .filter(entry -> entry.getValue() < micros)
        // Its calls last for longer than the time between faults, which they are meant to span.
        .filter(entry -> !entry.getKey().startsWith(IDLE_AUDITOR_PREFIX))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Waits for the calls in progress and returns all operations. */
  public List<Operation> stop() throws InterruptedException {
    stopRequested = true;
    for (Future<?> client : clients) {
      try {
        client.get();
      } catch (ExecutionException e) {
        throw new IllegalStateException("a client failed, so the history is incomplete", e);
      }
    }
    return List.copyOf(operations);
  }

  private void startSite(int siteIndex, int workerCount) {
    for (int index = 0; index < workerCount; index++) {
      startClient(
          "worker-",
          siteIndex,
          index,
          WORKER_THINK_TIME,
          (session, callId, random) -> runWorkerOperation(siteIndex, session, callId, random));
    }
    int probeCount = Math.min(regionCount, MAX_PROBES_PER_SITE);
    for (int index = 0; index < probeCount; index++) {
      int region = (siteIndex + index * regionCount / probeCount) % regionCount;
      startClient(
          OutageMeter.PROBE_PREFIX,
          siteIndex,
          region,
          PROBE_THINK_TIME,
          (session, callId, random) -> lists.runProbe(session, callId, region, random));
    }
    // One reader per bound, so that a refused default read does not delay the stale ones.
    for (int index = 0; index < STALENESS_BOUNDS_MICROS.length; index++) {
      long boundMicros = STALENESS_BOUNDS_MICROS[index];
      startClient(
          "reader-",
          siteIndex,
          index,
          READER_THINK_TIME,
          (session, callId, random) ->
              lists.runTransaction(
                  session, callId, true, boundMicros, () -> random.nextInt(regionCount), random));
    }
    // The home region usually has a copy in the site, so this client is served during a partition.
    long longestBoundMicros = STALENESS_BOUNDS_MICROS[STALENESS_BOUNDS_MICROS.length - 1];
    startClient(
        "home-reader-",
        siteIndex,
        0,
        READER_THINK_TIME,
        (session, callId, random) ->
            lists.runTransaction(
                session,
                callId,
                true,
                longestBoundMicros,
                () -> findHomeRegion(siteIndex),
                random));
    // One at the lease holder and one at its neighbor.
    for (int index = 0; index < 2; index++) {
      startClient(
          "block-reader-",
          siteIndex,
          index,
          READER_THINK_TIME,
          (session, callId, random) ->
              lists.runReadBlock(
                  session,
                  callId,
                  findHomeRegion(siteIndex),
                  () -> random.nextInt(regionCount),
                  random));
    }
    startClient(
        "shared-reader-",
        siteIndex,
        0,
        SHARED_READER_THINK_TIME,
        (session, callId, random) -> lists.runSharedRead(session, callId, siteIndex, random));
    if (siteIndex == regionCount - 1) {
      startClient(
          "shared-writer-",
          siteIndex,
          0,
          RARE_WRITER_THINK_TIME,
          (session, callId, random) ->
              lists.runSharedAppend(session, callId, random.nextInt(regionCount), random));
    }
    if (siteIndex == regionCount / 2) {
      startClient(
          "schema-changer-", siteIndex, 0, RARE_WRITER_THINK_TIME, InsertWorkload::runSchemaChange);
    }
    if (siteIndex == regionCount - 1) {
      startClient(
          "rewriter-",
          siteIndex,
          1,
          RARE_WRITER_THINK_TIME,
          LayoutWorkload.SOCKET_TIMEOUT,
          (session, callId, random) ->
              LayoutWorkload.runRewrite(session, callId, regionCount, random));
    }
    if (siteIndex == 0) {
      startClient(
          "mover-",
          siteIndex,
          1,
          MOVER_THINK_TIME,
          LayoutWorkload.SOCKET_TIMEOUT,
          (session, callId, random) ->
              LayoutWorkload.runGroupMove(session, callId, regionCount, random));
    }
    if (siteIndex == regionCount / 2) {
      startClient("batch-writer-", siteIndex, 1, RARE_WRITER_THINK_TIME, BatchWorkload::runInsert);
    }
    startClient(
        "batch-auditor-",
        siteIndex,
        1,
        BATCH_AUDITOR_THINK_TIME,
        (session, callId, _) -> BatchWorkload.runAudit(session, callId));
    startClient(
        "auditor-",
        siteIndex,
        0,
        AUDITOR_THINK_TIME,
        (session, callId, random) ->
            BankWorkload.runAudit(session, callId, chooseStaleness(random), random));
  }

  private Operation runWorkerOperation(
      int siteIndex, Session session, long callId, RandomGenerator random) {
    long nowMicros = clock.getMicros();
    int homeRegion = findHomeRegion(siteIndex);
    IntSupplier regions = createRegionChooser(siteIndex, random);
    int percentile = random.nextInt(100);
    if (percentile < 30) {
      // A transaction that writes must ignore the staleness bound.
      return lists.runTransaction(session, callId, false, chooseStaleness(random), regions, random);
    } else if (percentile < 60) {
      return lists.runTransaction(session, callId, true, 0, regions, random);
    } else if (percentile < 85) {
      return BankWorkload.runTransfer(session, callId, regions, random);
    } else if (percentile < 92) {
      return InsertWorkload.runBooking(session, callId, regions.getAsInt(), nowMicros, random);
    }
    return InsertWorkload.runClaim(session, callId, homeRegion, nowMicros);
  }

  private IntSupplier createRegionChooser(int siteIndex, RandomGenerator random) {
    int homeRegion = findHomeRegion(siteIndex);
    return () -> random.nextInt(100) < HOME_PERCENT ? homeRegion : random.nextInt(regionCount);
  }

  private int findHomeRegion(int siteIndex) {
    return (int) ((siteIndex + clock.getMicros() / ROTATION_MICROS) % regionCount);
  }

  private static long chooseStaleness(RandomGenerator random) {
    return STALENESS_BOUNDS_MICROS[random.nextInt(STALENESS_BOUNDS_MICROS.length)];
  }

  private void startClient(
      String prefix, int siteIndex, int index, Duration thinkTime, Behavior behavior) {
    startClient(prefix, siteIndex, index, thinkTime, Session.DEFAULT_SOCKET_TIMEOUT, behavior);
  }

  private void startClient(
      String prefix,
      int siteIndex,
      int index,
      Duration thinkTime,
      Duration socketTimeout,
      Behavior behavior) {
    ClusterFile.Site site = cluster.sites().get(siteIndex);
    ClusterFile.Node node = site.nodes().get(index % site.nodes().size());
    String name = prefix + site.name() + "-" + index;
    RandomGenerator random = seeds.split();
    lastSuccessMicros.put(name, Long.MIN_VALUE);
    FutureTask<Void> client =
        new FutureTask<>(
            () -> {
              try (Session session =
                  new Session(cluster, site.name(), node, name, clock, socketTimeout)) {
                while (!stopRequested) {
                  Operation operation =
                      behavior.runOperation(session, lastCallId.incrementAndGet(), random);
                  operations.add(operation);
                  Call call = operation.call();
                  if (call.wasAcknowledged()) {
                    lastSuccessMicros.put(name, call.startMicros());
                  }
                  Thread.sleep(call.wasAcknowledged() ? thinkTime : FAILURE_BACKOFF);
                }
              }
              return null;
            });
    clients.add(client);
    Thread.ofVirtual().name(name).start(client);
  }
}
