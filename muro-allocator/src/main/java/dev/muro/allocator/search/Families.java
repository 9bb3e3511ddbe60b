package dev.muro.allocator.search;

import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Family} of a key, and the keys of a family's suffix range. */
public final class Families {
  private final Map<Integer, Family> familiesByKeySpace = new HashMap<>();

  Families(List<Family> families) {
    for (Family family : families) {
      family.keySpaceIds().forEach(id -> familiesByKeySpace.put(id, family));
    }
  }

  /** Groups {@code observations} by family, without those of dropped tables. */
  Map<Family, List<Observation>> groupByFamily(List<Observation> observations) {
    Map<Family, List<Observation>> result = new LinkedHashMap<>();
    for (Observation observation : observations) {
      Family family = familiesByKeySpace.get(StorageKeys.getKeySpaceId(observation.access().key()));
      if (family != null) {
        result.computeIfAbsent(family, _ -> new ArrayList<>()).add(observation);
      }
    }
    return result;
  }

  /** Returns the family's spans from suffix {@code start} to {@code end}, null for no end. */
  public static List<Span> toSpans(Family family, Bytes start, @Nullable Bytes end) {
    return family.keySpaceIds().stream()
        .map(
            id ->
                new Span(
                    StorageKeys.createKey(id, start),
                    end == null
                        ? StorageKeys.createKey(id + 1, Bytes.EMPTY)
                        : StorageKeys.createKey(id, end)))
        .toList();
  }
}
