package dev.muro.subscription;

import dev.muro.backup.SecretCipher;
import dev.muro.catalog.Catalog;
import dev.muro.common.Environment;
import dev.muro.engine.EngineServices;
import dev.muro.jobs.JobService;
import java.util.concurrent.Executor;

/** The parts of a node that subscriptions use. Their work blocks threads of {@code executor}. */
public record SubscriptionContext(
    Environment environment,
    EngineServices services,
    JobService jobs,
    SecretCipher secrets,
    Executor executor) {
  Catalog fetchCatalog() {
    services.catalogStore().refreshCache();
    return getCachedCatalog();
  }

  Catalog getCachedCatalog() {
    return services.catalogStore().getCache().getCatalog();
  }
}
