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
    return switch (this) {
      case PAYDAY, BURST, OUTAGE, SHIFT, SPIKES, EMPLOYER -> true;
      case STEADY, REFERENCE, MONTH_END, HOT_KEYS, AUDITS -> false;
    };
  }

  /** Returns the spelling on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
