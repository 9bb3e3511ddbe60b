package dev.muro.wan;

import static dev.muro.wan.WanConfig.Tunnel.INBOUND;
import static dev.muro.wan.WanConfig.Tunnel.OUTBOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WanEmulatorTest {
  private static final String TOKEN = "test-token";
  private static final int TIMEOUT_MILLIS = 30_000;

  private final LoopbackServer server;
  private final WanConfig config;
  private final WanEmulator emulator;
  private final WanControlClient control;

  WanEmulatorTest() throws IOException {
    server = LoopbackServer.start(true);
    config =
        WanConfig.of(
            0,
            TOKEN,
            List.of(
                new WanConfig.Link("hq", "r01", 10, 400), new WanConfig.Link("hq", "r02", 10, 400)),
            List.of(server.createRoute("r01"), server.createRoute("r02")));
    emulator = WanEmulator.start(config);
    control = new WanControlClient(emulator.getControlPort(), TOKEN);
  }

  @AfterEach
  void stopServers() throws IOException {
    emulator.close();
    server.close();
  }

  @Test
  void streamLargerThanAllBuffersArrivesIntact() throws Exception {
    assertLargeEcho(emulator);
  }

  @Test
  void streamThroughATunnelArrivesIntact() throws Exception {
    try (WanEmulator inbound = startTunnelHalf(INBOUND, server.createRoute("r01").targetPort());
        WanEmulator outbound = startTunnelHalf(OUTBOUND, inbound.getListenPort(0))) {
      assertLargeEcho(outbound);
    }
  }

  @Test
  void tunnelsThatShareAPortKeepTheirOwnLinksAndTargets() throws Exception {
    int echoPort = server.createRoute("r01").targetPort();
    try (LoopbackServer other = LoopbackServer.start(true);
        WanEmulator inbound =
            startEmulator(
                createHalf(INBOUND, "r01", "hq-1", echoPort),
                createHalf(INBOUND, "r02", "hq-1", echoPort),
                createHalf(INBOUND, "r02", "hq-2", other.createRoute("r02").targetPort()));
        WanEmulator outbound =
            startEmulator(
                createHalf(OUTBOUND, "r01", "hq-1", inbound.getListenPort(0)),
                createHalf(OUTBOUND, "r02", "hq-2", inbound.getListenPort(0)),
                createHalf(OUTBOUND, "r02", "hq-3", inbound.getListenPort(0)));
        Socket isolated = connectToPort(outbound.getListenPort(0));
        Socket unaffected = connectToPort(outbound.getListenPort(1));
        Socket unknown = connectToPort(outbound.getListenPort(2))) {
      assertThat(unknown.getInputStream().read()).isEqualTo(-1);
      assertEcho(isolated);
      new WanControlClient(inbound.getControlPort(), TOKEN).partition(List.of("r01"));
      isolated.getOutputStream().write(7);
      assertEcho(unaffected);
      assertSilent(isolated);
      assertThat(server.getReceivedBytes()).isEqualTo(1);
      assertThat(other.getReceivedBytes()).isEqualTo(1);
    }
  }

  @Test
  void tunnelOpenedDuringAnInboundPartitionDeliversItsFirstBytesAfterHeal() throws Exception {
    try (WanEmulator inbound = startTunnelHalf(INBOUND, server.createRoute("r01").targetPort());
        WanEmulator outbound = startTunnelHalf(OUTBOUND, inbound.getListenPort(0))) {
      WanControlClient inboundControl = new WanControlClient(inbound.getControlPort(), TOKEN);
      inboundControl.partition(List.of("hq"));
      try (Socket socket = connectToPort(outbound.getListenPort(0))) {
        socket.getOutputStream().write(7);
        assertSilent(socket);
        inboundControl.heal();
        assertThat(socket.getInputStream().read()).isEqualTo(7);
      }
    }
  }

  private WanEmulator startTunnelHalf(WanConfig.Tunnel tunnel, int targetPort) throws IOException {
    return startEmulator(createHalf(tunnel, "r01", "hq-1", targetPort));
  }

  private WanEmulator startEmulator(WanConfig.Route... routes) throws IOException {
    return WanEmulator.start(WanConfig.of(0, TOKEN, config.links(), List.of(routes)));
  }

  private static WanConfig.Route createHalf(
      WanConfig.Tunnel tunnel, String sourceSite, String node, int targetPort) {
    return new WanConfig.Route(sourceSite, "hq", 0, "127.0.0.1", targetPort, tunnel, null, node);
  }

  private static void assertLargeEcho(WanEmulator entry) throws Exception {
    byte[] payload = new byte[16 * 1024 * 1024];
    new Random(1).nextBytes(payload);
    try (Socket socket = connectToPort(entry.getListenPort(0))) {
      FutureTask<byte[]> echoed =
          new FutureTask<>(() -> socket.getInputStream().readNBytes(payload.length));
      Thread.startVirtualThread(echoed);
      socket.getOutputStream().write(payload);
      assertThat(echoed.get()).isEqualTo(payload);
    }
    assertThat(new WanControlClient(entry.getControlPort(), TOKEN).getStatus())
        .contains(new LinkStatus("r01", "hq", false, payload.length));
  }

  @Test
  void partitionIsSilentAndHealDeliversHeldBytes() throws IOException {
    try (Socket isolated = connect(0);
        Socket unaffected = connect(1)) {
      assertEcho(isolated);
      control.partition(List.of("r01"));
      isolated.getOutputStream().write(7);
      assertEcho(unaffected);
      assertSilent(isolated);
      control.heal();
      assertThat(isolated.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void connectionOpenedDuringAPartitionStaysSilentUntilHeal() throws IOException {
    control.partition(List.of("hq"));
    try (Socket socket = connect(0)) {
      socket.getOutputStream().write(7);
      assertSilent(socket);
      assertThat(server.getReceivedBytes()).isZero();
      control.heal();
      assertThat(socket.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void cutLinkAffectsOneDirection() throws IOException {
    control.cutLink("hq", "r01");
    assertThat(control.getStatus())
        .filteredOn(LinkStatus::cut)
        .containsExactly(new LinkStatus("hq", "r01", true, 0));
  }

  @Test
  void unreachableTargetClosesTheClient() throws IOException {
    server.close();
    try (Socket socket = connect(0)) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void wrongTokenIsRejectedAndChangesNothing() throws IOException {
    WanControlClient unauthorized = new WanControlClient(emulator.getControlPort(), "other");
    assertThatIOException()
        .isThrownBy(() -> unauthorized.partition(List.of("hq")))
        .withMessageContaining("control_token");
    assertThat(control.getStatus()).noneMatch(LinkStatus::cut);
  }

  @Test
  void configSurvivesAFileRoundTrip(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("wan.json");
    config.write(file);
    assertThat(file).content().contains("\"mbit_s\"", "\"rtt_ms\"", "\"site_inbound_mbit_s\"");
    assertThat(WanConfig.read(file)).isEqualTo(config);
  }

  @Test
  void routeWithoutALinkIsRejected() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WanConfig.of(0, TOKEN, List.of(), config.routes()))
        .withMessageContaining("r01");
  }

  private Socket connect(int routeIndex) throws IOException {
    return connectToPort(emulator.getListenPort(routeIndex));
  }

  private static Socket connectToPort(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }

  private static void assertEcho(Socket socket) throws IOException {
    socket.getOutputStream().write(1);
    assertThat(socket.getInputStream().read()).isEqualTo(1);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(300);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(TIMEOUT_MILLIS);
  }
}
