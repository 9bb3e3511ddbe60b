package dev.muro.cli.topology;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON file of {@code --topology}: exceptions to the generated node counts and links. */
public record TopologyFile(
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<SiteEntry> sites,
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<LinkEntry> links) {
  public static final TopologyFile EMPTY = new TopologyFile(List.of(), List.of());

  /**
   * A site. Without {@code nodeCount} it has {@code --nodes-per-site} nodes, and at least one for
   * each of its {@code hosts}.
   *
   * @param emulatorHost runs the site's link emulator; null for the first of {@code hosts}
   */
  public record SiteEntry(
      @JsonSetter(nulls = Nulls.FAIL) String name,
      @Nullable Integer nodeCount,
      @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<String> hosts,
      @Nullable String emulatorHost) {}

  /** A link, in both directions. A missing value is the generated one. */
  public record LinkEntry(
      @JsonSetter(nulls = Nulls.FAIL) String from,
      @JsonSetter(nulls = Nulls.FAIL) String to,
      @Nullable Integer rttMs,
      @Nullable Integer mbitS) {}
}
