package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DialQueueTest {
  private final DialQueue<String> queue = new DialQueue<>(3, 2);

  @Test
  void silentSiteLeavesCapacityForAnother() {
    addDials(0, "a1", "a2", "a3");
    assertThat(pollDials()).containsExactly("a1", "a2");
    addDials(1, "b1", "b2");
    assertThat(pollDials()).containsExactly("b1");
    queue.finishDial("b1");
    assertThat(pollDials()).containsExactly("b2");
  }

  @Test
  void sitesAreServedRoundRobin() {
    addDials(0, "a1", "a2", "a3");
    addDials(1, "b1", "b2");
    assertThat(pollDials()).containsExactly("a1", "b1", "a2");
    queue.finishDial("a1");
    queue.finishDial("a1");
    assertThat(pollDials()).containsExactly("b2");
  }

  private void addDials(int site, String... dials) {
    List.of(dials).forEach(dial -> queue.addDial(new SiteId(site), dial));
  }

  private List<String> pollDials() {
    List<String> dials = new ArrayList<>();
    for (String dial; (dial = queue.pollDial()) != null; ) {
      dials.add(dial);
    }
    return dials;
  }
}
