package dev.muro.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.server.membership.RemovalVote.Answer;
import dev.muro.server.membership.RemovalVote.Proposal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Commands that may remove only one node in total, with lost and delayed messages. */
class RemovalAgreementTest {
  private static final int MEMBER_COUNT = 5;

  private static final class Scenario {
    final Random random;
    final List<RemovalVote> votes =
        new ArrayList<>(Collections.nCopies(MEMBER_COUNT, RemovalVote.createInitial(1)));
    final List<Runnable> delayedDeliveries = new ArrayList<>();
    final Set<NodeId> removedNodes = new HashSet<>();
    int remainingCommandCount = 8;

    Scenario(long seed) {
      random = new Random(seed);
    }

    void runCommand() {
      remainingCommandCount--;
      NodeId target = new NodeId(random.nextInt(1, 4));
      try {
        if (new RemovalAgreement(1, this::sendProposal, MEMBER_COUNT / 2 + 1)
            .tryAddNodes(
                List.of(target),
                earlierNodes -> {
                  if (!Set.of(target).containsAll(earlierNodes)) {
                    throw new IOException("another node was removed");
                  }
                })) {
          removedNodes.add(target);
        }
      } catch (IOException | InterruptedException e) {
        assertThat(e).hasMessage("another node was removed");
      }
    }

    List<Answer> sendProposal(Proposal proposal) {
      List<Answer> answers = new ArrayList<>();
      for (int index = 0; index < MEMBER_COUNT; index++) {
        int member = index;
        switch (random.nextInt(16)) {
          case 0 -> {
            if (remainingCommandCount > 0) {
              runCommand();
            }
          }
          case 1, 2 -> {
            if (!delayedDeliveries.isEmpty()) {
              delayedDeliveries.remove(random.nextInt(delayedDeliveries.size())).run();
            }
          }
          default -> {}
        }
        if (random.nextInt(4) == 0) {
          delayedDeliveries.add(() -> deliverProposal(member, proposal));
        } else {
          answers.add(deliverProposal(member, proposal));
        }
      }
      return answers;
    }

    Answer deliverProposal(int member, Proposal proposal) {
      Answer answer = votes.get(member).answerProposal(proposal);
      votes.set(member, answer.vote());
      return answer;
    }
  }

  @Test
  void interleavedCommandsNeverRemoveTwoNodes() {
    int removalCount = 0;
    for (long seed = 0; seed < 20_000; seed++) {
      Scenario scenario = new Scenario(seed);
      while (scenario.remainingCommandCount > 0) {
        scenario.runCommand();
      }
      assertThat(scenario.removedNodes).as("seed %d", seed).hasSizeLessThan(2);
      removalCount += scenario.removedNodes.size();
    }
    assertThat(removalCount).isGreaterThan(10_000);
  }
}
