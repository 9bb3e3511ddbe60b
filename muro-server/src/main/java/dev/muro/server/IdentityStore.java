package dev.muro.server;

import dev.muro.common.CorruptDataException;
import dev.muro.net.netty.ClusterIdentity;
import dev.muro.net.netty.DirectoryConfirmation;
import dev.muro.net.netty.DirectoryConfirmation.State;
import dev.muro.net.netty.StartHistory;
import dev.muro.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Stores what a running node learns about its {@link StoredIdentity}. Thread-safe. */
final class IdentityStore {
  private final Store store;
  private final List<String> authorityKeys;
  private final Executor background;
  private StoredIdentity identity;

  IdentityStore(
      Store store, StoredIdentity identity, List<String> authorityKeys, Executor background) {
    this.store = store;
    this.identity = identity;
    this.authorityKeys = authorityKeys;
    this.background = background;
  }

  synchronized ClusterIdentity createClusterIdentity() {
    return new ClusterIdentity(
        identity.clusterId(),
        id -> updateIdentity(stored -> stored.withClusterId(id), () -> {}),
        new StartHistory(
            identity.starts(),
            starts -> updateIdentity(stored -> stored.withStarts(starts), () -> {})));
  }

  DirectoryConfirmation createConfirmation(Consumer<Throwable> onForeignData) {
    byte[] sortedKeys =
        String.join("\n", new TreeSet<>(authorityKeys)).getBytes(StandardCharsets.UTF_8);
    return new DirectoryConfirmation(
        getState(),
        UUID.nameUUIDFromBytes(sortedKeys).getLeastSignificantBits(),
        () ->
            updateIdentity(
                stored -> stored.withState(authorityKeys, State.ALL_CONFIRMED), () -> {}),
        () -> background.execute(() -> onForeignData.accept(createForeignDataException())));
  }

  private static CorruptDataException createForeignDataException() {
    return new CorruptDataException(
        "the data last served under other credentials or an earlier release, so it may be another cluster's");
  }

  synchronized State getState() {
    return identity.getStateUnder(authorityKeys);
  }

  /**
   * Records that the node has caught up, and runs {@code onDurable} on another thread. Earlier
   * credentials stay valid until all nodes have, since the operator may go back to them.
   */
  synchronized void confirmDirectory(Runnable onDurable) {
    boolean allConfirmed = getState() == State.ALL_CONFIRMED;
    List<String> keys =
        allConfirmed
            ? authorityKeys
            : Stream.concat(identity.authorityKeys().stream(), authorityKeys.stream())
                .distinct()
                .toList();
    updateIdentity(
        stored -> stored.withState(keys, allConfirmed ? State.ALL_CONFIRMED : State.CONFIRMED),
        onDurable);
  }

  private synchronized void updateIdentity(
      UnaryOperator<StoredIdentity> change, Runnable onDurable) {
    identity = change.apply(identity);
    identity.write(store);
    background.execute(
        () -> {
          store.flush();
          onDurable.run();
        });
  }
}
