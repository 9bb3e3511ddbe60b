package dev.muro.pgwire;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.pgwire.protocol.ClientConnection;
import dev.muro.pgwire.session.Session;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A session with the means to end it from another thread. */
record ConnectedSession(
    Session session, ClientConnection connection, ScheduledExecutorService timer)
    implements ClientSession {
  /** The time for sending the error. A client that does not read would keep its session open. */
  private static final int CLOSE_DELAY_MILLIS = 500;

  @Override
  public Activity getActivity() {
    return session.getActivity(connection.getClientAddress().getHostAddress());
  }

  @Override
  public Cancellation getCancellation() {
    return session.getCancellation();
  }

  @Override
  public void cancelStatement() {
    session.cancelByRequest();
  }

  @Override
  public void terminateSession() {
    terminateWithError(
        new MuroException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
  }

  void terminateWithError(MuroException error) {
    session.terminate(error);
    connection.shutdownInput();
    var _ = timer.schedule(connection::close, CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }
}
