package dev.muro.engine.statement;

import dev.muro.catalog.EnumTypes;
import dev.muro.engine.EngineServices;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.sql.binder.TypeLookup;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Decides which type lookups need no other site, since drivers send them while they connect. */
public final class ConnectionQueries {
  /** Several wide-area round trips, and below the connection timeouts of drivers. */
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(1);

  private ConnectionQueries() {}

  /** Returns whether every later catalog gives {@code statement} the result that its own gives. */
  public static boolean hasConstantResult(CompiledStatement statement, StatementContext context) {
    return TypeLookup.excludesEnums(statement.getSyntax(), context.getEvaluationContext())
        && TypeLookup.EXTENSION_TYPE_NAMES.stream()
            .allMatch(name -> EnumTypes.findEnum(statement.getSchema().catalog(), name).isEmpty());
  }

  /**
   * Reports a stale read and returns true if {@code statement} is a driver's list of types, and the
   * system group does not answer. May block.
   */
  public static boolean tryReportStaleTypeList(
      EngineServices services, CompiledStatement statement, StatementContext context) {
    if (!TypeLookup.isDriverTypeList(statement.getSyntax())
        || services.rewrites().tryAwaitCatalogLease(LEASE_TIMEOUT)) {
      return false;
    }
    // A catalog was current at its commit, which is known after a reboot too.
    long epochNanos =
        services
            .rewrites()
            .getCatalogLease()
            .findCacheTimestamp(ChronoUnit.FOREVER.getDuration())
            .orElse(
                Math.min(
                    statement.getSchema().minimumTimestamp(), services.clock().getWallNanos()));
    context.reportStaleRead(Instant.EPOCH.plusNanos(epochNanos));
    return true;
  }
}
