package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TailCache}s of one {@link RowCache}. Any thread may look them up. Changes need the
 * cache's lock.
 */
final class TailCaches {
  /** Each write of a row updates all of its shapes. Reads of further ones use no tail. */
  private static final int MAX_SHAPES_PER_KEY_SPACE = 6;

  /** The role of a key space in the tails of {@code cache}. */
  private record Dependency(TailCache cache, int sourceIndex, boolean isIndex) {}

  private final Function<TailShape, TailCache> factory;
  private List<TailCache> caches = List.of();

  /** Replaced by each change of {@link #caches}. */
  private volatile Int2ObjectMap<List<Dependency>> dependenciesByKeySpace =
      new Int2ObjectOpenHashMap<>();

  TailCaches(Function<TailShape, TailCache> factory) {
    this.factory = factory;
  }

  @Nullable TailCache findCache(TailShape shape) {
    for (Dependency dependency : listDependencies(shape.getHomeKeySpaceId())) {
      if (dependency.cache().shape.equals(shape)) {
        return dependency.cache();
      }
    }
    return null;
  }

  /** Returns null if the rows of {@code shape} already have too many shapes. */
  @Nullable TailCache findOrAddCache(TailShape shape) {
    TailCache cache = findCache(shape);
    if (cache == null
        && listDependencies(shape.getHomeKeySpaceId()).size() < MAX_SHAPES_PER_KEY_SPACE) {
      cache = factory.apply(shape);
      List<TailCache> changed = new ArrayList<>(caches);
      changed.add(cache);
      replaceCaches(changed);
    }
    return cache;
  }

  /**
   * Returns a resident tail with the rows and columns of {@code shape}, or null. It reports the
   * shape that has served it to {@code sampler}.
   */
  @Nullable Tail findResidentTail(TailShape shape, Bytes parentKey, ReadSampler sampler) {
    for (Dependency dependency : listDependencies(shape.getHomeKeySpaceId())) {
      TailCache cache = dependency.cache();
      Tail tail =
          cache.shape.subsumes(shape) ? cache.findResidentTail(parentKey, shape.rowCount()) : null;
      if (tail != null && (!tail.isOversized() || cache.shape.equals(shape))) {
        cache.wasRead = true;
        sampler.recordTailRead(parentKey, cache.shape);
        return tail;
      }
    }
    return null;
  }

  /** Returns true only if {@code key} is absent, since it follows all keys of a resident parent. */
  boolean excludesKey(Bytes key) {
    for (Dependency dependency : listDependencies(TailShape.getKeySpaceId(key))) {
      if (!dependency.isIndex() && dependency.cache().excludesKey(key)) {
        return true;
      }
    }
    return false;
  }

  private List<Dependency> listDependencies(int keySpaceId) {
    return dependenciesByKeySpace.getOrDefault(keySpaceId, List.of());
  }

  private void replaceCaches(List<TailCache> changed) {
    Int2ObjectMap<List<Dependency>> dependencies = new Int2ObjectOpenHashMap<>();
    for (TailCache cache : changed) {
      for (int index = 0; index < cache.shape.sources().size(); index++) {
        TailShape.Source source = cache.shape.sources().get(index);
        dependencies
            .computeIfAbsent(source.keySpaceId(), _ -> new ArrayList<>())
            .add(new Dependency(cache, index, false));
        if (source.indexKeySpaceId() != TailShape.NO_INDEX) {
          dependencies
              .computeIfAbsent(source.indexKeySpaceId(), _ -> new ArrayList<>())
              .add(new Dependency(cache, index, true));
        }
      }
    }
    caches = changed;
    dependenciesByKeySpace = dependencies;
  }

  /** {@code isInBatch} tells whether the batch of this write also writes a store key. */
  void applyWrite(Bytes key, @Nullable Bytes versions, Predicate<Bytes> isInBatch) {
    for (Dependency dependency : listDependencies(TailShape.getKeySpaceId(key))) {
      if (dependency.isIndex()) {
        dependency.cache().applyIndexWrite(dependency.sourceIndex(), key, versions, isInBatch);
      } else {
        dependency.cache().applyRowWrite(dependency.sourceIndex(), key, versions);
      }
    }
  }

  boolean isEmpty() {
    return caches.isEmpty();
  }

  void clearRange(Span range) {
    caches.forEach(cache -> cache.clearRange(range));
  }

  void removeAllSpans() {
    caches.forEach(cache -> cache.spans.removeAllSpans());
  }

  /** Drops the shapes that have no span and were not read since the previous call. */
  void removeUnusedCaches() {
    replaceCaches(
        caches.stream().filter(cache -> cache.wasRead || !cache.spans.isEmpty()).toList());
    caches.forEach(cache -> cache.wasRead = false);
  }
}
