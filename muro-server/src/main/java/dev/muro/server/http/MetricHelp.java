package dev.muro.server.http;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Gives each metric its help text from metric-help.properties. */
final class MetricHelp implements MeterFilter {
  private static final Properties TEXTS = loadTexts();

  private MetricHelp() {}

  static PrometheusMeterRegistry createRegistry() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.config().meterFilter(new MetricHelp());
    return registry;
  }

  static String getText(String meterName) {
    return TEXTS.getProperty(meterName, "");
  }

  @Override
  public Meter.Id map(Meter.Id id) {
    String text = TEXTS.getProperty(id.getName());
    return text == null
        ? id
        : new Meter.Id(id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), text, id.getType());
  }

  private static Properties loadTexts() {
    try (InputStream input = MetricHelp.class.getResourceAsStream("metric-help.properties")) {
      Properties texts = new Properties();
      texts.load(input);
      return texts;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
