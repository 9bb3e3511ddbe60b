package dev.muro.bench.sharing;

import java.util.function.DoublePredicate;

/**
 * Poisson arrivals of one kind of request at one site.
 *
 * @param isActive by the seconds since the start of the measurement, which are negative before it
 * @param isScored whether the requests count in the scenario's mean
 */
record RequestStream(
    String name,
    int siteIndex,
    double requestsPerSecond,
    PartyTables.Request request,
    DoublePredicate isActive,
    boolean isScored) {

  /** Creates a scored stream that is always active. */
  RequestStream(String name, int siteIndex, double requestsPerSecond, PartyTables.Request request) {
    this(name, siteIndex, requestsPerSecond, request, _ -> true, true);
  }

  RequestStream excludeFromScore() {
    return new RequestStream(name, siteIndex, requestsPerSecond, request, isActive, false);
  }

  RequestStream restrictTo(DoublePredicate period) {
    return new RequestStream(name, siteIndex, requestsPerSecond, request, period, isScored);
  }
}
