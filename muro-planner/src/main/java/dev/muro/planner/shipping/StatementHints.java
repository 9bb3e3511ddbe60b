package dev.muro.planner.shipping;

import dev.muro.common.Bytes;
import dev.muro.table.hint.KeyHints;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's hints as one execution sees them, so that they can travel with a shipped read and its
 * response. Confined to the executing thread.
 */
final class StatementHints implements KeyHints {
  private static final int MAX_HINT_COUNT = 512;

  private final KeyHints nodeHints;
  private final Map<Bytes, Bytes> usedHints;
  private final Map<Bytes, Bytes> learnedHints = new LinkedHashMap<>();

  /** Creates a view in which {@code initialHints} take precedence over {@code nodeHints}. */
  StatementHints(KeyHints nodeHints, Map<Bytes, Bytes> initialHints) {
    this.nodeHints = nodeHints;
    this.usedHints = new LinkedHashMap<>(initialHints);
  }

  @Override
  public @Nullable Bytes findSuffix(Bytes indexKey) {
    Bytes suffix = usedHints.get(indexKey);
    if (suffix == null) {
      suffix = nodeHints.findSuffix(indexKey);
      if (suffix != null) {
        putWithinLimit(usedHints, indexKey, suffix);
      }
    }
    return suffix;
  }

  @Override
  public void fetchSuffixes(List<Bytes> indexKeys) {
    nodeHints.fetchSuffixes(indexKeys);
  }

  @Override
  public void recordSuffix(Bytes indexKey, Bytes suffix) {
    nodeHints.recordSuffix(indexKey, suffix);
    putWithinLimit(usedHints, indexKey, suffix);
    putWithinLimit(learnedHints, indexKey, suffix);
  }

  Map<Bytes, Bytes> getUsedHints() {
    return usedHints;
  }

  Map<Bytes, Bytes> getLearnedHints() {
    return learnedHints;
  }

  private static void putWithinLimit(Map<Bytes, Bytes> hints, Bytes indexKey, Bytes suffix) {
    if (hints.size() < MAX_HINT_COUNT || hints.containsKey(indexKey)) {
      hints.put(indexKey, suffix);
    }
  }
}
