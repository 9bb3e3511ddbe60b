package dev.muro.net.operator;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.NodeAddress;
import dev.muro.net.Transport;
import dev.muro.net.operator.PasswordProof.Sender;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** The caller's side of the operator channel. Thread-safe. */
public final class OperatorClient {
  private final ChannelCredentials credentials;
  private final SSLSocketFactory sockets;

  /** {@code password} may be a verifier, which permits only the operations of nodes. */
  public OperatorClient(String password) {
    credentials = ChannelCredentials.of(password);
    try {
      // The server's proof authenticates its key, so the caller needs no certificate authority.
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      sockets = tls.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks TLS 1.3", e);
    }
  }

  /**
   * Sends {@code request} on a new connection, and blocks until the response arrives.
   *
   * @param timeout limits the connecting and each read
   * @throws OperationRefusedException if the node has answered with an error
   */
  public <Q, R> R call(NodeAddress address, Operation<Q, R> operation, Q request, Duration timeout)
      throws IOException {
    // Closing the TCP socket alone does not wait for the TLS close message of a paused node.
    try (Socket tcpSocket = new Socket()) {
      int timeoutMillis = Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
      tcpSocket.connect(new InetSocketAddress(address.host(), address.port()), timeoutMillis);
      tcpSocket.setSoTimeout(timeoutMillis);
      tcpSocket.setTcpNoDelay(true);
      SSLSocket socket =
          (SSLSocket) sockets.createSocket(tcpSocket, null, address.port(), /* autoClose= */ true);
      authenticateNode(socket);
      Operation.Call call =
          new Operation.Call(operation.name(), operation.requestCodec().encode(request));
      writeMessage(socket, Codec.of(Operation.Call.class).encode(call));
      Bytes outcome = readMessage(socket, Transport.MAX_MESSAGE_BYTES);
      return switch (Codec.of(Operation.Outcome.class).decode(outcome)) {
        case Operation.Answer(Bytes response) -> operation.responseCodec().decode(response);
        case Operation.Refusal(String reason) -> throw new OperationRefusedException(reason);
      };
    } catch (OperationRefusedException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("no answer from " + address + ": " + e, e);
    }
  }

  private void authenticateNode(SSLSocket socket) throws IOException {
    Bytes clientNonce = PasswordProof.generateNonce();
    Bytes serverNonce = readMessage(socket, PasswordProof.NONCE_BYTES);
    if (serverNonce.length() != PasswordProof.NONCE_BYTES) {
      throw new IOException("the nonce has " + serverNonce.length() + " bytes");
    }
    Bytes nonces = serverNonce.concat(clientNonce);
    PublicKey serverKey = socket.getSession().getPeerCertificates()[0].getPublicKey();
    PasswordProof passwordProof = credentials.passwordProof();
    if (passwordProof != null && tryProof(socket, passwordProof, nonces, serverKey, Bytes.EMPTY)) {
      return;
    }
    try {
      Bytes signature = credentials.key().signConnection(nonces, serverKey);
      if (tryProof(socket, credentials.nodeProof(), nonces, serverKey, signature)) {
        return;
      }
    } catch (EOFException | SocketException | SSLException e) {
      // An earlier release closes the connection when it refuses the password.
      if (passwordProof == null) {
        throw e;
      }
    }
    throw new OperationRefusedException("the node has another password");
  }

  /** Returns whether the node accepts {@code proof}, and gives it too. */
  private static boolean tryProof(
      Socket socket, PasswordProof proof, Bytes nonces, PublicKey serverKey, Bytes signature)
      throws IOException {
    Bytes clientNonce = nonces.slice(PasswordProof.NONCE_BYTES, nonces.length());
    writeMessage(
        socket,
        clientNonce.concat(proof.computeProof(Sender.CLIENT, nonces, serverKey)).concat(signature));
    return proof.isValid(
        readMessage(socket, PasswordProof.PROOF_BYTES), Sender.SERVER, nonces, serverKey);
  }

  private static void writeMessage(Socket socket, Bytes message) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + message.length());
    socket.getOutputStream().write(buffer.putInt(message.length()).put(message.unwrap()).array());
  }

  private static Bytes readMessage(Socket socket, int maxBytes) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    if (length < 0 || length > maxBytes) {
      throw new IOException("message length " + length + " is not between 0 and " + maxBytes);
    }
    byte[] message = new byte[length];
    input.readFully(message);
    return Bytes.wrap(message);
  }
}
