package dev.muro.planner.shipping;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.txn.api.ReadRequest;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A short read-only plan with several read rounds, and what its gateway has learned about shipping
 * it. Thread-safe.
 */
public final class ShippablePlan {
  /** An encoded {@link PlanDefinition} and its SHA-256. */
  record Encoding(Bytes definition, Bytes digest) {}

  /** After at most this many executions with the opposite outcome, the decision changes. */
  private static final int MAX_SCORE = 8;

  private final PlanDefinition definition;
  private final Set<Integer> globalKeySpaceIds = new HashSet<>();
  private final Set<NodeId> cachingNodes = ConcurrentHashMap.newKeySet();

  /** Rises when shipping saves wide-area round trips, and falls when it adds some. */
  private final AtomicInteger score = new AtomicInteger();

  /** Computed at the first shipment, since most plans never need it. */
  private volatile @Nullable Encoding encoding;

  private ShippablePlan(PlanDefinition definition) {
    this.definition = definition;
    for (TableDescriptor table : definition.catalog().tables().values()) {
      for (IndexDescriptor index : table.indexes()) {
        if (index.kind() == IndexDescriptor.Kind.GLOBAL) {
          globalKeySpaceIds.add(index.keySpaceId());
        }
      }
    }
  }

  /** Returns null if the read-only {@code plan} needs its gateway, or only one read round. */
  public static @Nullable ShippablePlan create(PhysicalPlan plan, Catalog catalog) {
    if (!plan.isShort()) {
      return null;
    }
    Map<Integer, TableDescriptor> tables = new TreeMap<>();
    int roundCount = 0;
    for (PhysicalPlan.OperatorEstimate operator : plan.operators()) {
      switch (operator.node()) {
        case PlanNode.IndexSeek seek -> {
          roundCount += countRounds(catalog, seek.read().table(), seek.access());
          addWithAncestors(catalog, seek.read().table(), tables);
        }
        case PlanNode.LookupJoin join -> {
          for (PlanNode.LookupJoin.Lookup lookup : join.listLookups()) {
            roundCount += countRounds(catalog, join.read().table(), lookup.access());
          }
          addWithAncestors(catalog, join.read().table(), tables);
        }
        case PlanNode.SystemViewScan _,
            PlanNode.RangeScan _,
            PlanNode.ReplicaScan _,
            PlanNode.Exchange _ -> {
          return null;
        }
        default -> {}
      }
    }
    Catalog usedCatalog =
        new Catalog(catalog.version(), catalog.nextKeySpaceId(), tables, Map.of(), List.of());
    return roundCount > 1 ? new ShippablePlan(new PlanDefinition(plan.root(), usedCatalog)) : null;
  }

  /** Returns whether {@code requests} only look up keys that had no hint. */
  boolean isHintLookup(List<ReadRequest> requests) {
    for (ReadRequest request : requests) {
      if (!(request instanceof ReadRequest.Get(Bytes key, _)
          && globalKeySpaceIds.contains(StorageKeys.getKeySpaceId(key)))) {
        return false;
      }
    }
    return true;
  }

  boolean isShippingBeneficial() {
    return score.get() >= 0;
  }

  /** Records how many round trips shipping saved or would have saved; negative for a loss. */
  void recordSaving(int savedTripCount) {
    score.updateAndGet(
        current -> Math.clamp((long) current + savedTripCount, -MAX_SCORE, MAX_SCORE));
  }

  /** Returns the mutable set of nodes that are believed to have the plan cached. */
  Set<NodeId> getCachingNodes() {
    return cachingNodes;
  }

  Encoding getEncoding() {
    Encoding current = encoding;
    if (current == null) {
      Bytes encoded = PlanDefinition.CODEC.encode(definition);
      current = new Encoding(encoded, computeDigest(encoded));
      encoding = current;
    }
    return current;
  }

  /** Returns the read rounds of one seek, if all its hints are right. */
  private static int countRounds(Catalog catalog, TableDescriptor table, IndexAccess access) {
    IndexDescriptor index = access.index();
    int keyLength = access.keys().getFirst().size();
    if (access.path() != null && access.path().anchor() != null) {
      return 2;
    }
    if (index.kind() == IndexDescriptor.Kind.GLOBAL) {
      return index.unique() && keyLength == index.columns().size() ? 1 : 2;
    }
    int roundCount = index.kind() == IndexDescriptor.Kind.CLUSTERED ? 1 : 2;
    TableDescriptor parent = keyLength == 0 ? null : catalog.findParent(table);
    // A parent whose primary key is a global index is verified in the seek's own round.
    boolean readsParentFirst =
        parent != null
            && !parent.isKeyedByPrimaryKey()
            && parent.findUniqueIndex(parent.primaryKey()).orElseThrow().kind()
                != IndexDescriptor.Kind.GLOBAL;
    return readsParentFirst ? roundCount + 1 : roundCount;
  }

  private static void addWithAncestors(
      Catalog catalog, TableDescriptor table, Map<Integer, TableDescriptor> tables) {
    for (TableDescriptor member = table; member != null; member = catalog.findParent(member)) {
      tables.put(member.id(), member);
    }
  }

  private static Bytes computeDigest(Bytes content) {
    try {
      return Bytes.wrap(MessageDigest.getInstance("SHA-256").digest(content.unwrap()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256 implementation", e);
    }
  }
}
