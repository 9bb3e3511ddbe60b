package dev.muro.server.http;

import static java.util.Objects.requireNonNull;

import dev.muro.common.IdlePolling;
import dev.muro.common.SqlState;
import dev.muro.common.StealClock;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.common.resource.DurationHistogram;
import dev.muro.common.resource.Event;
import dev.muro.common.resource.MemoryUse;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.ResourceControls;
import dev.muro.common.resource.Timing;
import dev.muro.server.tls.CertificateMonitor;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.rocks.RocksStore;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** The histograms and counters of a node and its JVM since the start. */
public final class PrometheusMetrics implements Metrics, AutoCloseable {
  /** Their series start at 0, since Prometheus sees no increase in a series' first value. */
  private static final List<SqlState> ALERTED_ERRORS =
      List.of(
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          SqlState.INTERNAL_ERROR,
          SqlState.DATA_CORRUPTED);

  private final PrometheusMeterRegistry registry = MetricHelp.createRegistry();
  private final JvmGcMetrics collectorMetrics = new JvmGcMetrics();
  private final Map<Timing, DurationCounts> durations = new EnumMap<>(Timing.class);
  private final Map<Event, Counter> counters = new EnumMap<>(Event.class);

  public PrometheusMetrics() {
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    FunctionCounter.builder(
            "muro.cpu.steal.seconds", this, _ -> StealClock.readStealSeconds(_ -> true))
        .register(registry);
    FunctionCounter.builder(
            "muro.idle.polling.seconds", this, _ -> IdlePolling.readPollingNanos() / 1e9)
        .register(registry);
    collectorMetrics.bindTo(registry);
    for (Timing timing : Timing.values()) {
      DurationCounts counts =
          new DurationCounts(
              formatName(timing), timing == Timing.READ_STATEMENT || timing == Timing.COMMIT);
      durations.put(timing, counts);
      registry.getPrometheusRegistry().register(counts);
    }
    for (Event event : Event.values()) {
      counters.put(event, registry.counter(formatName(event)));
    }
    ALERTED_ERRORS.forEach(this::getErrorCounter);
  }

  @Override
  public void recordDuration(Timing timing, long nanos) {
    requireNonNull(durations.get(timing)).recordDuration(nanos);
  }

  @Override
  public void countEvent(Event event) {
    requireNonNull(counters.get(event)).increment();
  }

  @Override
  public void countError(SqlState state) {
    getErrorCounter(state).increment();
  }

  @Override
  public long readErrorCount() {
    return (long)
        registry.find("muro.errors").counters().stream().mapToDouble(Counter::count).sum();
  }

  private Counter getErrorCounter(SqlState state) {
    return registry.counter("muro.errors", "sqlstate", state.getCode());
  }

  @Override
  public void registerGauge(String name, Supplier<Number> value) {
    Gauge.builder(name, value).register(registry);
  }

  @Override
  public DurationHistogram readHistogram(Timing timing) {
    return requireNonNull(durations.get(timing)).readHistogram();
  }

  /** Returns the number of durations that were recorded for {@code timing}. */
  public long getCount(Timing timing) {
    return readHistogram(timing).sumCounts();
  }

  /** Publishes the state of {@code controls}. */
  public void registerGauges(ResourceControls controls) {
    for (MemoryUse use : MemoryUse.values()) {
      Gauge.builder("muro.reserved.memory.bytes", () -> controls.memory().getReservedBytes(use))
          .tag("use", use.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }

    registerAdmissionGauges("writes", controls.admission());
    registerAdmissionGauges("reads", controls.readAdmission());
    Gauge.builder("muro.background.budget", controls.background()::getAvailableFraction)
        .register(registry);
  }

  /** Publishes the state of {@code store}, and of the file system of {@code dataDirectory}. */
  public void registerStoreGauges(RocksStore store, Path dataDirectory) {
    new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
    Gauge.builder("muro.store.memory.bytes", store::getMemoryUsageBytes).register(registry);
    Gauge.builder("muro.store.segment.bytes", store::getSegmentBytes).register(registry);
    Gauge.builder("muro.store.compaction.behind", () -> store.isCompactionBehind() ? 1 : 0)
        .register(registry);
    RowCache cache = store.getRowCache();
    Gauge.builder("muro.resident.span.bytes", cache.getResidentSpans()::getResidentBytes)
        .register(registry);
    Gauge.builder("muro.resident.span.limit.bytes", cache.getResidentSpans()::getResidentLimitBytes)
        .register(registry);
  }

  /** Reports when the certificate of {@code monitor} expires. */
  public void registerCertificate(String use, CertificateMonitor monitor) {
    Gauge.builder(
            "muro.certificate.expiry.timestamp.seconds", () -> monitor.getExpiry().getEpochSecond())
        .tag("use", use)
        .register(registry);
  }

  private void registerAdmissionGauges(String name, AdmissionQueue queue) {
    Gauge.builder("muro.admission.waiting", queue::getWaitingCount)
        .tag("queue", name)
        .register(registry);
    Gauge.builder("muro.admission.limit", queue::getConcurrencyLimit)
        .tag("queue", name)
        .register(registry);
  }

  /** Returns all values in Prometheus' text format. */
  String formatText() {
    return registry.scrape();
  }

  @Override
  public void close() {
    collectorMetrics.close();
    registry.close();
  }

  private static String formatName(Enum<?> metric) {
    return "muro." + metric.name().toLowerCase(Locale.ROOT).replace('_', '.');
  }
}
