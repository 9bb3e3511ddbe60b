package dev.muro.exec.schedule;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.NodeId;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.List;

/** What scheduling needs from the planner. Thread-safe, and it answers without a trip. */
public interface CopySource {
  /**
   * A node that stores a group.
   *
   * @param relativeCost the cost of reading there and sending the output; 1 for the cheapest copy
   */
  record Copy(NodeId node, double relativeCost) {
    /** The cost of a copy that the plan has not chosen. It replaces a busy, slow or lost one. */
    public static final double STANDBY_COST = 1000;

    /** The cost of a copy that lacks a scanned part, and would read it from the part's leader. */
    public static final double INCOMPLETE_COST = 10 * STANDBY_COST;

    boolean isComplete() {
      return relativeCost < INCOMPLETE_COST;
    }

    boolean isStandby() {
      return relativeCost >= STANDBY_COST;
    }
  }

  /** Returns the present layout, which changes while a query runs. */
  Layout getLayout();

  /**
   * Returns the share of its cores that the site of {@code node} uses for other work than queries.
   */
  double getSiteUtilization(NodeId node);

  /** Returns the least load to assume for {@code node}, whatever it reports. */
  default double getReservedLoad(NodeId node) {
    return 0;
  }

  /** Returns the estimated size of one copy of {@code table}. */
  double estimateStoredBytes(TableDescriptor table);

  /** Returns the copies that {@code placement} may read for a {@code share} of its rows. */
  List<Copy> listCopies(StagePlacement.AtData placement, GroupRoute route, double share);
}
