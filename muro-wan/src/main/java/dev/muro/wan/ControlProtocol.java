package dev.muro.wan;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The control port's messages. A connection carries one JSON request and one JSON response. */
final class ControlProtocol {
  private static final int MAX_MESSAGE_BYTES = 1024 * 1024;
  static final int TIMEOUT_MILLIS = 5_000;
  private static final ObjectMapper JSON = new ObjectMapper();

  enum Command {
    /** Changes nothing. */
    STATUS,
    /** Cuts both directions of every link between {@code sites} and the other sites. */
    PARTITION,
    /** Cuts the direction from the first of {@code sites} to the second. */
    CUT,
    /** Reports the delay error since the previous such command. */
    TAKE_DELAY_ERROR,
    /** Restores every link. */
    HEAL
  }

  record Request(String token, Command command, List<String> sites) {}

  /** {@code error} is empty on success; {@code links} is the state after the command. */
  record Response(String error, List<LinkStatus> links, @Nullable DelayError delayError) {}

  private ControlProtocol() {}

  /** Writes {@code message} and ends the socket's output. */
  static void writeMessage(Socket socket, Object message) throws IOException {
    socket.getOutputStream().write(JSON.writeValueAsBytes(message));
    socket.shutdownOutput();
  }

  static <T> T readMessage(Socket socket, Class<T> type) throws IOException {
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return JSON.readValue(socket.getInputStream().readNBytes(MAX_MESSAGE_BYTES), type);
  }
}
