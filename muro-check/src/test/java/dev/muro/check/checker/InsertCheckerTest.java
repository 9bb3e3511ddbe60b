package dev.muro.check.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.check.history.Call;
import dev.muro.check.history.FinalState.BookingRow;
import dev.muro.check.history.FinalState.ClaimRow;
import dev.muro.check.history.FinalState.PayoutRow;
import dev.muro.check.history.Operation.Booking;
import dev.muro.check.history.Operation.Claim;
import dev.muro.check.history.Operation.Payout;
import org.junit.jupiter.api.Test;

class InsertCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsSerialBookings() {
    addAppliedBooking(history.createSuccess(0, 10), 1);
    addAppliedBooking(history.createSuccess(0, 10), 0);

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsPhantom() {
    addAppliedBooking(history.createSuccess(0, 10), 0);
    addAppliedBooking(history.createSuccess(0, 10), 0);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.PREDICATE_WRITE_SKEW);
  }

  @Test
  void rejectsLostBooking() {
    history.operations.add(new Booking(history.createSuccess(0, 10), 7));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.LOST_UPDATE);
  }

  @Test
  void acceptsOneWinner() {
    addAppliedClaim(history.createSuccess(0, 10));
    history.operations.add(new Claim(history.createFailure(0, 10, "23505"), "name"));

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsTwoWinners() {
    addAppliedClaim(history.createSuccess(0, 10));
    addAppliedClaim(history.createSuccess(0, 10));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNIQUE_KEY_VIOLATION);
  }

  @Test
  void rejectsNoWinner() {
    history.operations.add(new Claim(history.createFailure(0, 10, "23505"), "name"));
    history.operations.add(new Claim(history.createFailure(0, 10, "23505"), "name"));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNIQUE_KEY_VIOLATION);
  }

  @Test
  void rejectsDuplicateErrorForOwnRow() {
    addAppliedClaim(history.createFailure(0, 10, "23505"));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.REFUSED_UPDATE_APPLIED);
  }

  @Test
  void acceptsOnePayoutPerOrder() {
    addAppliedPayouts(0, 0, 1, 2);

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsAnOrderThatIsPaidTwice() {
    addAppliedPayouts(1, 1);

    assertThat(history.findAnomalies()).containsExactly(Anomaly.PREDICATE_WRITE_SKEW);
  }

  @Test
  void rejectsLostPayout() {
    history.operations.add(new Payout(history.createSuccess(0, 10)));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.LOST_UPDATE);
  }

  private void addAppliedPayouts(long... orderIds) {
    for (long orderId : orderIds) {
      Call call = history.createSuccess(0, 10);
      history.operations.add(new Payout(call));
      history.state.payouts().add(new PayoutRow(call.id(), orderId));
    }
  }

  @Test
  void rejectsIndexMismatch() {
    history.state.indexMismatches().add("slot 7");

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.INDEX_MISMATCH);
  }

  private void addAppliedBooking(Call call, long seenCount) {
    history.operations.add(new Booking(call, 7));
    history.state.bookings().add(new BookingRow(call.id(), 7, seenCount));
  }

  private void addAppliedClaim(Call call) {
    history.operations.add(new Claim(call, "name"));
    history.state.claims().add(new ClaimRow(call.id(), "name"));
  }
}
