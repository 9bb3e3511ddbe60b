package dev.muro.pgwire.session;

import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.engine.Engine;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ScheduledExecutorService;

/**
 * What all sessions of a node share.
 *
 * @param clock the wall clock of {@code now()}
 * @param timer runs statement timeouts
 */
public record SessionServices(
    Engine engine,
    StatementCache statementCache,
    InstantSource clock,
    ScheduledExecutorService timer,
    ResourceControls controls) {

  /** Returns the time at the precision of a timestamp. */
  Instant readClock() {
    return clock.instant().truncatedTo(ChronoUnit.MICROS);
  }
}
