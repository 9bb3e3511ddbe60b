package dev.muro.schema.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.muro.net.netty.FileDisk;
import dev.muro.schema.lease.CatalogConfirmation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogCacheWriteTest {
  @Test
  void restartAfterAnyWriteFindsAConfirmation(@TempDir Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory);
    confirmVersion(new CatalogCache(disk), 0);
    List<Runnable> writes = new ArrayList<>();
    List<CatalogConfirmation> restartResults = new ArrayList<>();
    CatalogCache cache =
        new CatalogCache(
            disk,
            writes::add,
            _ ->
                restartResults.add(
                    assertDoesNotThrow(() -> new CatalogCache(disk)).getConfirmation()));

    confirmVersion(cache, 1);
    cache.offerCatalog(cache.getCurrent().withCatalog(cache.getCatalog().incrementVersion()));
    confirmVersion(cache, 2);
    writes.forEach(Runnable::run);

    assertThat(restartResults).hasSize(2).doesNotContainNull();
  }

  private static void confirmVersion(CatalogCache cache, long uptimeNanos) {
    cache.recordConfirmation(
        new CatalogConfirmation(cache.getCatalog().version(), 1, uptimeNanos, 0, 0));
  }

  @Test
  void versionsAreAdoptedWhileTheWriterWaits(@TempDir Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory);
    List<Runnable> writes = new ArrayList<>();
    CatalogCache cache = new CatalogCache(disk, writes::add, _ -> {});
    long expectedVersion = cache.getCatalog().version() + 2;
    for (int count = 0; count < 2; count++) {
      cache.offerCatalog(cache.getCurrent().withCatalog(cache.getCatalog().incrementVersion()));
    }
    assertThat(cache.getCatalog().version()).isEqualTo(expectedVersion);
    assertThat(disk.list()).isEmpty();

    writes.forEach(Runnable::run);
    assertThat(new CatalogCache(disk).getCatalog().version()).isEqualTo(expectedVersion);
  }
}
