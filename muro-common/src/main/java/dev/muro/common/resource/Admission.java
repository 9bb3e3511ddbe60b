package dev.muro.common.resource;

import java.util.concurrent.atomic.AtomicInteger;

/** The decision of the {@link AdmissionQueue} about one request. */
public sealed interface Admission {
  /** The right to run. The requests of one tick share an instance, which counts them. */
  final class Permit implements Admission {
    /** The holder count of an expired permit, which no later change makes positive. */
    static final int EXPIRED = Integer.MIN_VALUE / 2;

    final AtomicInteger holderCount = new AtomicInteger();

    Permit() {}
  }

  /** Why a request does not run. */
  enum Refusal implements Admission {
    /** The node has had more requests than it can serve for a while. */
    OVERLOADED,
    /** The wait has ended, but the backlog may be brief: the request may be sent again. */
    POSTPONED,
    /** The requester has stopped waiting. */
    CANCELLED
  }
}
