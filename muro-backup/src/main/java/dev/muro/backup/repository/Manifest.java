package dev.muro.backup.repository;

import dev.muro.common.AddedField;
import dev.muro.common.Codec;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import java.util.List;
import java.util.Map;

/**
 * A complete snapshot at {@code timestamp}, if {@code afterTimestamp} is 0, or else all versions
 * between the two.
 *
 * @param clusterId identifies the history. A recovered or restored cluster has another
 * @param fileLists the objects that list further files
 * @param groups of a snapshot, the layout that a restore starts with
 * @param siteNames the cluster's sites, which the catalog's constraints name by identifier; empty
 *     before protocol version 9
 */
public record Manifest(
    long clusterId,
    long afterTimestamp,
    long timestamp,
    List<DataFile> files,
    List<String> fileLists,
    List<Group> groups,
    @AddedField Map<SiteId, String> siteNames) {
  static final Codec<Manifest> CODEC = Codec.ofStored(Manifest.class);

  /** The keys of a replica group, and the sites of its voters with the leader's first. */
  public record Group(List<Span> spans, List<String> siteNames) {}

  record FileList(List<DataFile> files) {
    static final Codec<FileList> CODEC = Codec.ofStored(FileList.class);
  }

  public ManifestName getName() {
    return new ManifestName(timestamp, afterTimestamp, clusterId);
  }
}
