package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final InetAddress OLD_ADDRESS = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress NEW_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  private final CompletableFuture<InetAddress> hungAnswer = new CompletableFuture<>();

  @Test
  void hungLookupsDelayNoOtherHost() {
    HostResolver resolver =
        new HostResolver(host -> host.startsWith("hung") ? hungAnswer.join() : OLD_ADDRESS);
    for (int index = 0; index < 10; index++) {
      assertThat(resolver.resolveHost("hung" + index))
          .isNotDone()
          .isSameAs(resolver.resolveHost("hung" + index));
    }

    assertThat(resolver.resolveHost("other").join()).isEqualTo(OLD_ADDRESS);
    hungAnswer.complete(OLD_ADDRESS);
  }

  @Test
  void lastKnownAddressServesUntilALookupFindsAnother() throws InterruptedException {
    AtomicInteger lookupCount = new AtomicInteger();
    HostResolver resolver =
        new HostResolver(_ -> lookupCount.incrementAndGet() == 1 ? OLD_ADDRESS : hungAnswer.join());
    resolver.resolveHost("peer").join();
    assertThat(resolver.resolveHost("peer")).isCompletedWithValue(OLD_ADDRESS);

    hungAnswer.complete(NEW_ADDRESS);
    while (!resolver.resolveHost("peer").join().equals(NEW_ADDRESS)) {
      Thread.sleep(1);
    }
  }
}
