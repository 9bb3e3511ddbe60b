package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.jobs.JobService;
import dev.muro.jobs.StallPolicy;
import dev.muro.jobs.Timers;
import dev.muro.net.Transport;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.ChangeSource;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The parts of a node that backups and restores use. */
public record BackupContext(
    Environment environment,
    Transport transport,
    CatalogStore catalogs,
    GroupDirectory directory,
    GroupAdmin admin,
    JobService jobs,
    ChangeSource changes,
    LocationThreads locationThreads,
    SecretCipher secrets,
    StallPolicy stalls) {
  /** The keys that a backup contains. */
  static final List<Span> SPANS =
      SpanSets.union(SpanSets.normalize(SystemKeys.DATABASE_SPANS), List.of(Span.USER));

  KvClient getClient() {
    return catalogs.getClient();
  }

  BackupRepository openRepository(BackupLocation location) {
    return new BackupRepository(secrets.decryptSecrets(location), locationThreads);
  }

  long getClusterId() {
    return catalogs.getTopology().getMembership().clusterId();
  }

  /** Returns the sites for a manifest. */
  Map<SiteId, String> mapSiteNames() {
    ClusterTopology topology = catalogs.getTopology();
    Map<SiteId, String> names = new TreeMap<>();
    topology.getAllSites().forEach(site -> names.put(site, topology.getSiteName(site)));
    return names;
  }

  long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }

  /** Returns a timestamp that has every acknowledged commit, or fails with 57P03. Blocks. */
  long findFreshTimestamp() {
    try (KvSnapshot snapshot =
        Futures.await(getClient().beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, SPANS))) {
      snapshot.requireConfirmed(SPANS);
      return snapshot.getTimestamp();
    }
  }

  /** Keeps the versions at {@code timestamp} until the result is closed. */
  KvSnapshot openSnapshot(long timestamp) {
    return getClient().openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, timestamp);
  }

  /** Sleeps as the node's background budget demands for {@code workNanos}. */
  void chargeWork(long workNanos) {
    Timers.sleepFor(
        environment,
        Duration.ofNanos(
            environment.controls().background().chargeWork(BackgroundClass.JOBS, workNanos)));
  }
}
