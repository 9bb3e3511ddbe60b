package dev.muro.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Draws each second's p99 above the baseline as SVG, on a logarithmic axis. */
public final class LatencyPlot {
  private static final int LEFT = 70;
  private static final int TOP = 40;
  private static final int WIDTH = 640;
  private static final int HEIGHT = 300;
  private static final double MIN_MILLIS = 0.1;
  private static final int DECADE_COUNT = 5;
  private static final int TIME_TICK_COUNT = 6;

  private record Series(String className, String color) {}

  private static final List<Series> SERIES =
      List.of(
          new Series("home_read", "#0072b2"),
          new Series("remote_read", "#56b4e9"),
          new Series("home_transfer", "#d55e00"),
          new Series("cross_transfer", "#e69f00"),
          new Series("home_salary", "#009e73"),
          new Series("payroll", "#cc79a7"),
          new Series("reference_read", "#555555"));

  private final StringBuilder svg = new StringBuilder();

  private LatencyPlot() {}

  public static String renderSvg(BenchReport report) {
    LatencyPlot plot = new LatencyPlot();
    BenchReport.Setup setup = report.setup();
    plot.append(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 840 380' font-family='sans-serif' font-size='12'>");
    plot.append("<rect width='840' height='380' fill='white'/>");
    plot.append(
        "<text x='%d' y='22' font-size='14'>%s, %d sites, %,.0f operations/s: p99 above the network baseline, by second</text>",
        LEFT, setup.scenario(), setup.bank().regionCount(), setup.operationsPerSecond());
    plot.appendAxes(setup.seconds());
    int legendY = TOP + 10;
    for (Series series : SERIES) {
      String points = listPoints(report, series.className());
      if (!points.isEmpty()) {
        plot.append("<polyline fill='none' stroke='%s' points='%s'/>", series.color(), points);
        plot.append(
            "<text x='%d' y='%d' fill='%s'>%s</text>",
            LEFT + WIDTH + 12, legendY, series.color(), series.className().replace('_', ' '));
        legendY += 18;
      }
    }
    plot.append("</svg>");
    return plot.svg.toString();
  }

  private void appendAxes(long seconds) {
    for (int decade = 0; decade <= DECADE_COUNT; decade++) {
      int y = TOP + HEIGHT - decade * HEIGHT / DECADE_COUNT;
      append("<path d='M%d %dh%d' stroke='#dddddd'/>", LEFT, y, WIDTH);
      append(
          "<text x='%d' y='%d' text-anchor='end'>%s ms</text>",
          LEFT - 6, y + 4, BigDecimal.valueOf(MIN_MILLIS).movePointRight(decade).toPlainString());
    }
    for (int tick = 0; tick <= TIME_TICK_COUNT; tick++) {
      append(
          "<text x='%d' y='%d' text-anchor='middle'>%d s</text>",
          LEFT + tick * WIDTH / TIME_TICK_COUNT,
          TOP + HEIGHT + 20,
          seconds * tick / TIME_TICK_COUNT);
    }
  }

  private static String listPoints(BenchReport report, String className) {
    StringJoiner points = new StringJoiner(" ");
    for (BenchReport.Second second : report.tellers().timeline()) {
      Double millis = second.p99Ms().get(className);
      if (millis != null && second.second() < report.setup().seconds()) {
        double decades = Math.clamp(Math.log10(millis / MIN_MILLIS), 0, DECADE_COUNT);
        points.add(
            String.format(
                Locale.ROOT,
                "%.1f,%.1f",
                LEFT + (second.second() + 0.5) * WIDTH / report.setup().seconds(),
                TOP + HEIGHT * (1 - decades / DECADE_COUNT)));
      }
    }
    return points.toString();
  }

  @FormatMethod
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
