package dev.muro.wan;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Prints the delay and rate that the emulator delivers. It asserts nothing and runs only when named
 * with {@code -Dtest=WanMeasurement}; see docs/reference/emulator.md.
 */
class WanMeasurement {
  private static final int PING_COUNT = 200;
  private static final int WARMUP_PING_COUNT = 20;
  private static final Duration RATE_WARMUP = Duration.ofSeconds(1);
  private static final Duration RATE_INTERVAL = Duration.ofSeconds(3);

  @Test
  void printMeasurements() throws Exception {
    System.out.println(
        "| Links into one site | Idle round trip, ms: p50 / p99 / max | Mbit/s received"
            + " | Round trip when saturated, ms: p50 / p99 / max |");
    try (LoopbackServer echo = LoopbackServer.start(true)) {
      int port = echo.createRoute("r1").targetPort();
      System.out.printf("| No emulator | %s | | |%n", measureRoundTrips(port, PING_COUNT, 20));
    }
    measureLinks(1, 20, 1000);
    measureLinks(1, 45, 400);
    measureLinks(1, 80, 100);
    measureLinks(4, 45, 400);
  }

  /** Measures {@code linkCount} equal links into one site, with one bulk stream on each. */
  private static void measureLinks(int linkCount, int rttMs, int mbitS) throws Exception {
    try (LoopbackServer echo = LoopbackServer.start(true);
        LoopbackServer sink = LoopbackServer.start(false)) {
      List<WanConfig.Link> links = new ArrayList<>();
      List<WanConfig.Route> routes = new ArrayList<>(List.of(echo.createRoute("r1")));
      for (int i = 1; i <= linkCount; i++) {
        links.add(new WanConfig.Link("r" + i, "hq", rttMs, mbitS));
        routes.add(sink.createRoute("r" + i));
      }
      try (WanEmulator emulator = WanEmulator.start(WanConfig.of(0, "token", links, routes))) {
        String idle = measureRoundTrips(emulator.getListenPort(0), PING_COUNT, 0);
        for (int i = 1; i <= linkCount; i++) {
          int port = emulator.getListenPort(i);
          Thread.ofPlatform().daemon().start(() -> saturateLink(port));
        }
        double receivedMbitS = measureRate(sink);
        String saturated = measureRoundTrips(emulator.getListenPort(0), PING_COUNT / 4, 0);
        System.out.printf(
            "| %d x %d ms, %d Mbit/s | %s | %.1f | %s |%n",
            linkCount, rttMs, mbitS, idle, receivedMbitS, saturated);
      }
    }
  }

  /** Sleeps for {@code idleMillis} before each ping, so that the cores are as idle as on a link. */
  private static String measureRoundTrips(int port, int count, int idleMillis)
      throws IOException, InterruptedException {
    double[] millis = new double[count];
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setTcpNoDelay(true);
      for (int i = -WARMUP_PING_COUNT; i < count; i++) {
        Thread.sleep(idleMillis);
        long startNanos = System.nanoTime();
        socket.getOutputStream().write(1);
        if (socket.getInputStream().read() < 0) {
          throw new IOException("the emulator closed the connection to port " + port);
        }
        millis[Math.max(0, i)] = (System.nanoTime() - startNanos) / 1e6;
      }
    }
    Arrays.sort(millis);
    return "%.2f / %.2f / %.2f"
        .formatted(millis[count / 2], millis[(count - 1) * 99 / 100], millis[count - 1]);
  }

  private static double measureRate(LoopbackServer sink) throws InterruptedException {
    Thread.sleep(RATE_WARMUP);
    long startBytes = sink.getReceivedBytes();
    long startNanos = System.nanoTime();
    Thread.sleep(RATE_INTERVAL);
    return (sink.getReceivedBytes() - startBytes) * 8e3 / (System.nanoTime() - startNanos);
  }

  private static void saturateLink(int port) {
    byte[] buffer = new byte[256 * 1024];
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      while (true) {
        socket.getOutputStream().write(buffer);
      }
    } catch (IOException expected) {
      // Closing the emulator ends the stream.
    }
  }
}
