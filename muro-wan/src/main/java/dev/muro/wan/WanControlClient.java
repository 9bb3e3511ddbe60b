package dev.muro.wan;

import dev.muro.wan.ControlProtocol.Command;
import dev.muro.wan.ControlProtocol.Request;
import dev.muro.wan.ControlProtocol.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * Controls one emulator process on this machine. Cuts accumulate until {@link #heal}. Sites that
 * the process does not serve are ignored, so send each command to every process.
 */
public final class WanControlClient {
  private final int controlPort;
  private final String controlToken;

  public WanControlClient(int controlPort, String controlToken) {
    this.controlPort = controlPort;
    this.controlToken = controlToken;
  }

  /** Silently stops all traffic between {@code sites} and the other sites. */
  public void partition(Collection<String> sites) throws IOException {
    sendCommand(Command.PARTITION, List.copyOf(sites));
  }

  /** Silently stops the traffic from site {@code from} to site {@code to} only. */
  public void cutLink(String from, String to) throws IOException {
    sendCommand(Command.CUT, List.of(from, to));
  }

  /** Restores all links. */
  public void heal() throws IOException {
    sendCommand(Command.HEAL, List.of());
  }

  /** Returns the state of every directed link. Succeeds only once all routes are bound. */
  public List<LinkStatus> getStatus() throws IOException {
    return sendCommand(Command.STATUS, List.of()).links();
  }

  /** Returns the delay error since the previous call. */
  public DelayError takeDelayError() throws IOException {
    return Objects.requireNonNull(sendCommand(Command.TAKE_DELAY_ERROR, List.of()).delayError());
  }

  private Response sendCommand(Command command, List<String> sites) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), controlPort),
          ControlProtocol.TIMEOUT_MILLIS);
      ControlProtocol.writeMessage(socket, new Request(controlToken, command, sites));
      Response response = ControlProtocol.readMessage(socket, Response.class);
      if (!response.error().isEmpty()) {
        throw new IOException(
            "link emulator at control_port %d rejected %s: %s"
                .formatted(controlPort, command, response.error()));
      }
      return response;
    }
  }
}
