package dev.muro.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.cluster.SiteRouting;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestHandoverTest {
  private static final int SITE = 3;

  private final SiteRouting routing = new SiteRouting();
  private final List<Long> sentNanos = new ArrayList<>();
  private final RequestHandover handover =
      new RequestHandover(routing, request -> sentNanos.add(request.intendedNanos()));

  @Test
  void sendsEachRequestBetweenTheLastAnswerAndTheReturnOnce() {
    addRequests(10, 20, 30);
    assertThat(sentNanos).isEmpty();

    routing.removeSite(SITE, 15);
    addRequests(40, 50);
    routing.restoreSite();
    addRequests(60);

    assertThat(sentNanos).containsExactly(20L, 30L, 40L, 50L);
  }

  private void addRequests(long... intendedNanos) {
    var draw =
        new OperationGenerator.Draw(
            new Operation.BalanceById(0), OperationClass.HOME_READ, 0, SITE, SITE);
    for (long nanos : intendedNanos) {
      handover.addRequest(new Arrivals.Request(draw, nanos, true));
    }
  }
}
