package dev.muro.schema.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.net.netty.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogCacheWriteTest {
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
