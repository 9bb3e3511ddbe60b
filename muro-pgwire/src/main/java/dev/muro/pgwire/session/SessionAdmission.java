package dev.muro.pgwire.session;

import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.InterruptibleFuture;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.Admission;
import dev.muro.common.resource.AdmissionClass;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.settings.Settings;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The permit of a session's transaction, which also covers the transaction's replays. */
final class SessionAdmission {
  /** Shared, since a stack trace would be a large part of a refusal's cost. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final MuroException OVERLOADED =
      new MuroException(
          SqlState.INSUFFICIENT_RESOURCES,
          "this node is overloaded and did not start the transaction; retry after a delay");

  private final ResourceControls controls;
  private final Batch batch;
  private final AdmissionClass type;

  /** The queue of the last request, to which {@link #permit} returns. */
  private AdmissionQueue queue;

  private Admission.@Nullable Permit permit;

  SessionAdmission(ResourceControls controls, Batch batch, Settings settings) {
    type = AdmissionClass.forSession(settings.getPriority());
    this.controls = controls;
    this.batch = batch;
    queue = controls.admission();
  }

  /** Blocks until the transaction has a permit, or fails with 53000. */
  void acquirePermit(boolean isReadOnly) {
    if (permit != null) {
      return;
    }
    queue = isReadOnly ? controls.readAdmission() : controls.admission();
    if (batch.takeRefusal()) {
      queue.recordRefusal();
      throw OVERLOADED;
    }
    permit = queue.tryAdmit(type);
    if (permit == null) {
      CompletableFuture<Admission> decision = queue.enqueueRequest(type);
      InterruptibleFuture<Admission> outcome =
          new InterruptibleFuture<>(_ -> decision.complete(Admission.Refusal.CANCELLED));
      var _ = decision.thenAccept(outcome::complete);
      permit = Futures.await(outcome) instanceof Admission.Permit granted ? granted : null;
      CancellationScope.checkCancellation();
      if (permit == null) {
        throw OVERLOADED;
      }
    }
  }

  /** Idempotent. */
  void releasePermit() {
    if (permit != null) {
      queue.releasePermit(permit);
      permit = null;
    }
  }
}
