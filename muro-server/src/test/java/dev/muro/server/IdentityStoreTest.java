package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.net.netty.DirectoryConfirmation.State;
import dev.muro.net.netty.FileDisk;
import dev.muro.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityStoreTest {
  private static final NodeConfig CONFIG =
      new NodeConfig(
          "hq-1",
          "data",
          "",
          0,
          0,
          0,
          List.of(new NodeConfig.Member("hq-1", "hq", "", 0)),
          new NodeConfig.Tls("", "", ""),
          "",
          "",
          "",
          false);

  @TempDir Path directory;

  /**
   * Nodes that the replacement has missed still refuse data that is unconfirmed under the old ones.
   */
  @Test
  void unfinishedReplacementOfCredentialsCanBeReverted() throws IOException {
    try (RocksStore store =
        RocksStore.open(directory.resolve("store"), 1 << 20, 1 << 20, _ -> {})) {
      openIdentity(store, "old").confirmDirectory(() -> {});
      IdentityStore replaced = openIdentity(store, "new");
      assertThat(replaced.getState()).isEqualTo(State.UNCONFIRMED);

      replaced.confirmDirectory(() -> {});

      assertThat(openIdentity(store, "old").getState()).isEqualTo(State.CONFIRMED);
    }
  }

  @Test
  void changedAuthoritiesEndTheRefusalOfUnconfirmedData() throws IOException {
    try (RocksStore store =
        RocksStore.open(directory.resolve("store"), 1 << 20, 1 << 20, _ -> {})) {
      List<String> keys = List.of("old", "new");
      StoredIdentity.verifyOrCreate(CONFIG, store, new FileDisk(directory.resolve("log")), keys)
          .withState(keys, State.ALL_CONFIRMED)
          .write(store);

      assertThat(openIdentity(store, "new", "old").getState()).isEqualTo(State.ALL_CONFIRMED);
      assertThat(openIdentity(store, "old", "new", "newer").getState()).isEqualTo(State.NEW);
      // Other nodes may still trust the dropped authority, and the operator may go back to it.
      openIdentity(store, "new").confirmDirectory(() -> {});
      assertThat(openIdentity(store, "old").getState()).isEqualTo(State.CONFIRMED);
    }
  }

  private IdentityStore openIdentity(RocksStore store, String... authorityKeys) throws IOException {
    List<String> keys = List.of(authorityKeys);
    return new IdentityStore(
        store,
        StoredIdentity.verifyOrCreate(CONFIG, store, new FileDisk(directory.resolve("log")), keys),
        keys,
        Runnable::run);
  }
}
