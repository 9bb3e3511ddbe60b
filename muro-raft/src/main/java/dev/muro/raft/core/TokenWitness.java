package dev.muro.raft.core;

import dev.muro.common.Clock;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.core.Message.WitnessOffer;
import dev.muro.raft.core.Message.WitnessReceipt;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RecoveryToken}s that are registered at this node, for groups in which it need not
 * vote. An issuer can revoke its token here after the loss of the holders, and this node's clocks
 * can show that a token has not expired when a holder's cannot. Forgetting a registration is always
 * safe.
 */
public final class TokenWitness {
  private record Key(GroupId groupId, NodeId issuer) {}

  /** The token is valid for {@code remainingNanos} from {@code renewedNanos}. */
  private record Registration(long id, long renewedNanos, long remainingNanos) {}

  /** An offer must echo {@code nonce}, so a delayed one revives no registration. */
  private record IssuerState(
      long nonce, long lastOfferNanos, @Nullable Registration registration) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final TokenTiming timing;
  private final Map<Key, IssuerState> states = new LinkedHashMap<>();

  public TokenWitness(Clock clock, RandomGenerator random, TokenTiming timing) {
    this.clock = clock;
    this.random = random;
    this.timing = timing;
  }

  /** Returns the answer to {@code request}, or null if there is none. */
  public @Nullable Message answerRequest(
      GroupId groupId, NodeId issuer, Message.ToWitness request) {
    Key key = new Key(groupId, issuer);
    return switch (request) {
      case WitnessOffer offer -> answerOffer(key, offer);
      case Message.WitnessProbe(long recoveryId) -> answerProbe(key, recoveryId);
      case Message.WitnessRevocation(long tokenId) -> {
        states.remove(key);
        yield new Message.TokenRevoked(tokenId);
      }
    };
  }

  /** Forgets the registrations whose tokens have expired at all holders. */
  public void removeExpiredRegistrations() {
    long nowNanos = clock.getMonotonicNanos();
    states.values().removeIf(state -> nowNanos - state.lastOfferNanos() > timing.getBindingNanos());
  }

  private WitnessReceipt answerOffer(Key key, WitnessOffer offer) {
    long nowNanos = clock.getMonotonicNanos();
    IssuerState state =
        states.computeIfAbsent(key, _ -> new IssuerState(random.nextLong(), nowNanos, null));
    WitnessReceipt echo = offer.receipt();
    Registration registration =
        echo != null && echo.nonce() == state.nonce()
            ? new Registration(offer.registrationId(), echo.sendNanos(), offer.remainingNanos())
            : state.registration();
    states.put(key, new IssuerState(state.nonce(), nowNanos, registration));
    boolean held = registration != null && registration.id() == offer.registrationId();
    return new WitnessReceipt(offer.registrationId(), state.nonce(), nowNanos, held);
  }

  private @Nullable Message answerProbe(Key key, long recoveryId) {
    IssuerState state = states.get(key);
    Registration registration = state == null ? null : state.registration();
    if (registration == null) {
      return null;
    }
    boolean mayHaveExpired =
        clock.getMonotonicUpperBoundNanos(registration.renewedNanos())
            >= registration.renewedNanos() + registration.remainingNanos();
    return new Message.WitnessReply(recoveryId, registration.id(), mayHaveExpired);
  }
}
