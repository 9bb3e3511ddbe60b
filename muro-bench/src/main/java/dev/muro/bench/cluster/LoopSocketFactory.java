package dev.muro.bench.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Gives pgjdbc, which instantiates this class by name, the sockets of the caller's loop. */
public final class LoopSocketFactory extends SocketFactory {
  @Override
  public Socket createSocket() throws IOException {
    ClientLoop loop = ClientLoop.findCurrent();
    return loop == null ? new Socket() : new Socket(new LoopSocket(loop)) {};
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return new Socket(host, port, localHost, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return new Socket(host, port, localHost, localPort);
  }
}
