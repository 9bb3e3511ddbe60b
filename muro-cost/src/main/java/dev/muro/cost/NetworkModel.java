package dev.muro.cost;

import dev.muro.common.SiteId;
import dev.muro.common.StandbyRule;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The directed links between all sites, and the sites' processors. Immutable. */
public final class NetworkModel {
  /** The link assumed between two sites until it is measured: mid-range delay and capacity. */
  public static final Link UNMEASURED_LINK = Link.of(50, 400);

  private static final double DEFAULT_SITE_BYTES_PER_SECOND = 1e9 / 8;

  private final List<SiteId> sites;
  private final int stride;
  private final Link[] links;
  private final double siteInboundBytesPerSecond;
  private final Processors[] processors;

  private NetworkModel(Builder builder) {
    this.sites = builder.sites;
    this.stride = builder.stride;
    this.links = builder.links.clone();
    this.processors = builder.processors.clone();
    this.siteInboundBytesPerSecond = builder.siteInboundBytesPerSecond;
  }

  /** Returns a builder in which every pair of {@code sites} has {@link #UNMEASURED_LINK}. */
  public static Builder builder(Collection<SiteId> sites) {
    return new Builder(sites);
  }

  public List<SiteId> getSites() {
    return sites;
  }

  /** Returns the link from {@code source} to {@code destination}; {@link Link#LOCAL} if equal. */
  public Link getLink(SiteId source, SiteId destination) {
    if (source.value() >= stride || destination.value() >= stride) {
      // The site has opened since this model was built.
      return source.equals(destination) ? Link.LOCAL : UNMEASURED_LINK;
    }
    return links[source.value() * stride + destination.value()];
  }

  public double getRoundTripSeconds(SiteId source, SiteId destination) {
    return getLink(source, destination).roundTripSeconds();
  }

  /** Returns the site that would take over the clients of {@code site}, if one is available. */
  public @Nullable SiteId findStandbySite(SiteId site, Predicate<SiteId> isAvailable) {
    Map<SiteId, Long> roundTripNanos = new HashMap<>();
    for (SiteId other : sites) {
      if (!other.equals(site) && isAvailable.test(other)) {
        roundTripNanos.put(other, Math.round(1e9 * getRoundTripSeconds(site, other)));
      }
    }
    return StandbyRule.chooseStandby(roundTripNanos);
  }

  /** Returns the cores that each node of {@code site} offers to queries. */
  public Processors getProcessors(SiteId site) {
    return site.value() < stride ? processors[site.value()] : Processors.ONE_IDLE_CORE;
  }

  /** Returns the most that one site receives over all its links together. */
  public double getSiteInboundBytesPerSecond() {
    return siteInboundBytesPerSecond;
  }

  /** Collects links for a {@link NetworkModel}. */
  public static final class Builder {
    private final List<SiteId> sites;
    private final int stride;
    private final Link[] links;
    private final Processors[] processors;
    private double siteInboundBytesPerSecond = DEFAULT_SITE_BYTES_PER_SECOND;

    private Builder(Collection<SiteId> sites) {
      this.sites = List.copyOf(sites);
      this.stride = sites.stream().mapToInt(SiteId::value).max().orElse(0) + 1;
      this.links = new Link[stride * stride];
      Arrays.fill(links, UNMEASURED_LINK);
      this.processors = new Processors[stride];
      Arrays.fill(processors, Processors.ONE_IDLE_CORE);
      for (SiteId site : sites) {
        links[site.value() * stride + site.value()] = Link.LOCAL;
      }
    }

    /** Sets the direction from {@code source} to {@code destination} only. */
    public Builder setDirectedLink(SiteId source, SiteId destination, Link link) {
      links[source.value() * stride + destination.value()] = link;
      return this;
    }

    /** Sets both directions between {@code first} and {@code second}. */
    public Builder setLink(SiteId first, SiteId second, Link link) {
      return setDirectedLink(first, second, link).setDirectedLink(second, first, link);
    }

    /** Sets the most that one site receives over all its links together. */
    public Builder setSiteInboundBytesPerSecond(double bytesPerSecond) {
      this.siteInboundBytesPerSecond = bytesPerSecond;
      return this;
    }

    public Builder setProcessors(SiteId site, Processors siteProcessors) {
      processors[site.value()] = siteProcessors;
      return this;
    }

    public NetworkModel build() {
      return new NetworkModel(this);
    }
  }

  /** Returns this model with the link capacities of {@code measured}, but not its utilization. */
  public NetworkModel withCapacitiesOf(NetworkModel measured) {
    Builder builder = builder(sites).setSiteInboundBytesPerSecond(siteInboundBytesPerSecond);
    for (SiteId source : sites) {
      builder.setProcessors(source, getProcessors(source));
      for (SiteId destination : sites) {
        Link link = getLink(source, destination);
        builder.setDirectedLink(
            source,
            destination,
            new Link(
                link.roundTripSeconds(),
                measured.getLink(source, destination).bytesPerSecond(),
                link.utilization()));
      }
    }
    return builder.build();
  }

  /** Returns this model with the processors of {@code processorsOf} at each site. */
  public NetworkModel withProcessors(Function<SiteId, Processors> processorsOf) {
    Builder builder = builder(sites).setSiteInboundBytesPerSecond(siteInboundBytesPerSecond);
    System.arraycopy(links, 0, builder.links, 0, links.length);
    sites.forEach(site -> builder.setProcessors(site, processorsOf.apply(site)));
    return builder.build();
  }
}
