package dev.muro.bench.sharing;

import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Sends {@link RequestStream}s in an open loop. Latency runs from each request's arrival. */
final class StreamDriver implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** A site's pool serves this many seconds of its arrivals at a time. */
  private static final double POOLED_SECONDS = 0.3;

  private static final int MIN_POOL_SIZE = 4;

  private final PartyTables tables;
  private final List<RequestStream> streams;
  private final Map<Integer, BlockingDeque<FailoverConnection>> pools = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Histogram> microsByName = new ConcurrentSkipListMap<>();
  private final Histogram scoredMicros = new ConcurrentHistogram(3);
  private final LongAdder missedCount = new LongAdder();
  private volatile @Nullable SQLException unexpectedFailure;

  /** Opens the connections. */
  StreamDriver(PartyTables tables, List<RequestStream> streams) throws SQLException {
    this.tables = tables;
    this.streams = streams;
    try {
      for (int siteIndex : streams.stream().map(RequestStream::siteIndex).distinct().toList()) {
        openPool(siteIndex);
      }
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  private void openPool(int siteIndex) throws SQLException {
    double rate =
        streams.stream()
            .filter(stream -> stream.siteIndex() == siteIndex)
            .mapToDouble(RequestStream::requestsPerSecond)
            .sum();
    BlockingDeque<FailoverConnection> pool = getPool(siteIndex);
    for (int index = 0; index < Math.max(MIN_POOL_SIZE, POOLED_SECONDS * rate); index++) {
      FailoverConnection connection = tables.connect(siteIndex, index);
      pool.add(connection);
      connection.getConnection();
    }
  }

  private BlockingDeque<FailoverConnection> getPool(int siteIndex) {
    return pools.computeIfAbsent(siteIndex, _ -> new LinkedBlockingDeque<>());
  }

  /** Starts the arrivals. Those from {@code startNanos} to {@code endNanos} are measured. */
  List<Thread> startArrivals(long seed, long startNanos, long endNanos) {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<Thread> sources = new ArrayList<>();
    for (RequestStream stream : streams) {
      SplittableRandom random = seeds.split();
      sources.add(
          Thread.startVirtualThread(() -> generateArrivals(stream, random, startNanos, endNanos)));
    }
    return sources;
  }

  private void generateArrivals(
      RequestStream stream, SplittableRandom random, long startNanos, long endNanos) {
    try {
      long nanos = System.nanoTime();
      while (true) {
        nanos += (long) (random.nextExponential() * 1e9 / stream.requestsPerSecond());
        if (nanos - endNanos >= 0) {
          return;
        }
        TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
        if (stream.isActive().test((nanos - startNanos) / 1e9)) {
          long arrivalNanos = nanos;
          long requestSeed = random.nextLong();
          threads.execute(
              () -> sendRequest(stream, requestSeed, arrivalNanos, arrivalNanos - startNanos >= 0));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendRequest(RequestStream stream, long seed, long arrivalNanos, boolean isMeasured) {
    boolean isAnswered = executeRequest(stream, seed);
    long nanos = System.nanoTime() - arrivalNanos;
    if (isMeasured) {
      long micros = (isAnswered ? nanos : Math.max(nanos, REQUEST_TIMEOUT.toNanos())) / 1000;
      missedCount.add(isAnswered ? 0 : 1);
      microsByName
          .computeIfAbsent(stream.name(), _ -> new ConcurrentHistogram(3))
          .recordValue(micros);
      if (stream.isScored()) {
        scoredMicros.recordValue(micros);
      }
    }
  }

  /** An increment with an unknown outcome may be repeated, since both attempts count as sent. */
  private boolean executeRequest(RequestStream stream, long seed) {
    BlockingDeque<FailoverConnection> pool = getPool(stream.siteIndex());
    FailoverConnection connection = null;
    try {
      connection = pool.pollFirst(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      FailoverConnection borrowed = connection;
      return borrowed != null
          && borrowed.callWithRetry(
              REQUEST_TIMEOUT,
              () -> {
                stream.request().execute(borrowed, new SplittableRandom(seed));
                return true;
              });
    } catch (SQLException e) {
      unexpectedFailure = FailureKind.classify(e).isTransient() ? unexpectedFailure : e;
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    } finally {
      if (connection != null) {
        pool.addFirst(connection);
      }
    }
  }

  /** Throws the last failure that no correct database returns, if there was one. */
  void throwUnexpectedFailure() throws SQLException {
    SQLException failure = unexpectedFailure;
    if (failure != null) {
      throw failure;
    }
  }

  Map<String, Histogram> getMicrosByName() {
    return microsByName;
  }

  double getScoredMeanMillis() {
    return scoredMicros.getMean() / 1000;
  }

  long getMissedCount() {
    return missedCount.sum();
  }

  /** Waits for the requests in flight, and closes the connections. */
  @Override
  public void close() {
    threads.close();
    pools.values().forEach(pool -> pool.forEach(FailoverConnection::close));
  }
}
