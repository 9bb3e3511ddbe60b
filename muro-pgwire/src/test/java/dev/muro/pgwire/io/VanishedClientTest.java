package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.Metrics;
import dev.muro.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

class VanishedClientTest {
  /** Dropping packets needs root, so this reads the kernel's timers for a client's socket. */
  @Test
  @ExpectedFailure(
      bug = "vanished-client-keeps-locks",
      message = "seconds until a silent host is disconnected.*20")
  void silentHostIsDisconnectedWithinOneSecond() throws IOException {
    try (SessionWorkers workers = new SessionWorkers(Runnable::run, Metrics.NONE);
        SocketChannel channel = SocketChannel.open()) {
      var _ = new ChannelConnection(channel, workers, new RunTimeDebt());
      assertThat(
              channel.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)
                  + channel.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)
                      * channel.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT))
          .as("seconds until a silent host is disconnected")
          .isLessThanOrEqualTo(1);
    }
  }
}
