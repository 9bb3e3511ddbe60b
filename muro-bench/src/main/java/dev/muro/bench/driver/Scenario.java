package dev.muro.bench.driver;

import java.util.Locale;

/** How traffic is spread over the sites during a run. */
public enum Scenario {
  /** Even load. */
  STEADY,
  /** Even load, then 60% at one regional site. */
  PAYDAY,
  /** Payday, then three times its rates. */
  BURST,
  /** Payday, whose busy site is lost at the peak and returns later. */
  OUTAGE,
  /** Payday, with a rolling restart of all nodes at the peak. */
  RESTART,
  /** Payday, after which the hot site's rate rises evenly to three times its peak. */
  CAPACITY,
  /** Payday, then three times the hot site's capacity, then payday again. */
  OVERLOAD,
  /** Payday, and every 20 s one transaction that pays many salaries. */
  PAYROLL,
  /** One region's customers are served for good from a distant site. */
  SHIFT,
  /** Spikes of one region's traffic alternate between two distant sites. */
  SPIKES,
  /** All sites read one table, whose update rate rises and falls. */
  REFERENCE,
  /** Four audits at a time and an interest run over all accounts. */
  MONTH_END,
  /** Reads and updates follow Zipf 1.2 over all accounts. */
  HOT_KEYS,
  /** One employer account pays to all regions. */
  EMPLOYER,
  /** Each audit by itself, after a warm-up with tellers. */
  AUDITS;

  /** Returns whether one site or region has a special role. */
  public boolean hasHotSite() {
    return hasPeak() || this == SHIFT || this == SPIKES || this == EMPLOYER;
  }

  /** Returns whether the hot site's rate rises to that of payday. */
  public boolean hasPeak() {
    return switch (this) {
      case PAYDAY, BURST, OUTAGE, RESTART, CAPACITY, OVERLOAD, PAYROLL -> true;
      case STEADY, SHIFT, SPIKES, REFERENCE, MONTH_END, HOT_KEYS, EMPLOYER, AUDITS -> false;
    };
  }

  /** Returns the spelling on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
