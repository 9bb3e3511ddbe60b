package dev.muro.server;

import dev.muro.allocator.AllocatorControl;
import dev.muro.allocator.AllocatorDependencies;
import dev.muro.allocator.AllocatorNode;
import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.allocator.search.NodeResources;
import dev.muro.backup.BackupContext;
import dev.muro.backup.BackupService;
import dev.muro.backup.LocationThreads;
import dev.muro.backup.SecretCipher;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.jobs.JobService;
import dev.muro.jobs.StallPolicy;
import dev.muro.net.Transport;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.schema.lease.CatalogLeases;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SystemKeys;
import dev.muro.server.status.StatusService;
import dev.muro.storage.Store;
import dev.muro.table.delta.RowTransformer;
import dev.muro.txn.LockInspector;
import dev.muro.txn.TxnNode;
import dev.muro.txn.api.CachePolicy;
import dev.muro.txn.api.ChangeSource;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.StagingLimits;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The services that run on the node loop: replication, transactions and allocation. */
public record DataServices(
    ReplicaManager replicas,
    KvClient client,
    LockInspector locks,
    AllocatorNode allocator,
    AllocatorControl allocatorControl,
    AllocatorStore moves,
    StatusService status,
    CatalogStore catalogStore,
    CatalogLeases leases,
    JobService jobs,
    RewriteService rewrites,
    SecretCipher secrets,
    BackupService backups,
    ChangeSource changes,
    StallPolicy stalls,
    Executor exportExecutor) {

  /**
   * Recovers the stored replicas and starts all services, whose blocking work runs on {@code
   * executor}. Call it on the node loop.
   */
  public static DataServices start(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      Store store,
      CatalogCache catalog,
      Supplier<NodeResources> resources,
      Executor executor,
      Executor exportExecutor,
      String password,
      int backfillBatchRows,
      StagingLimits stagingLimits) {

    ReplicaManager replicas = new ReplicaManager(environment, topology, transport, store);
    AllocatorNode allocator = new AllocatorNode(environment, topology, transport);
    TxnNode transactions =
        new TxnNode(
            environment,
            topology,
            transport,
            store,
            stagingLimits,
            CachePolicy.DEFAULT,
            allocator.getObserver(),
            new RowTransformer());
    transactions.start(replicas.getDirectory());
    replicas.start(transactions.getStateMachineFactory());
    CatalogStore catalogStore =
        new CatalogStore(
            transactions.getClient(),
            catalog,
            topology,
            transport,
            replicas.getDirectory(),
            executor);
    CatalogLeases leases =
        CatalogLeases.create(
            environment, transport, replicas.getDirectory(), catalogStore, executor);
    JobService jobs =
        new JobService(
            environment, transport, transactions.getClient(), replicas.getDirectory(), executor);
    RewriteService rewrites =
        new RewriteService(
            environment,
            transport,
            jobs,
            catalogStore,
            leases.openTransactions(),
            replicas,
            executor,
            backfillBatchRows);
    AllocatorStore moves = new AllocatorStore(transactions.getClient(), SystemKeys.MOVE_PREFIX);
    AllocatorControl allocatorControl =
        allocator.start(
            new AllocatorDependencies(
                replicas.getDirectory(),
                replicas.getAdmin(),
                moves,
                catalog::getCatalog,
                () ->
                    resources
                        .get()
                        .withHealth(
                            replicas.getHealth().isDegraded(),
                            environment.controls().warmUp().isCold()),
                rewrites,
                transactions.getClient()));
    StallPolicy stalls =
        new StallPolicy(environment.clock()::getMonotonicNanos, rewrites::haveDisksSpareSpace);
    SecretCipher secrets = new SecretCipher(password);
    return new DataServices(
        replicas,
        transactions.getClient(),
        transactions.createLockInspector(),
        allocator,
        allocatorControl,
        moves,
        new StatusService(environment, topology, transport, replicas),
        catalogStore,
        leases,
        jobs,
        rewrites,
        secrets,
        new BackupService(
            new BackupContext(
                environment,
                transport,
                catalogStore,
                replicas.getDirectory(),
                replicas.getAdmin(),
                jobs,
                transactions.getChangeSource(),
                new LocationThreads(environment, exportExecutor),
                secrets,
                stalls),
            exportExecutor),
        transactions.getChangeSource(),
        stalls,
        exportExecutor);
  }
}
