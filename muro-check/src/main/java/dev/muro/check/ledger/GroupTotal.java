package dev.muro.check.ledger;

/** One row of an audit's result. */
public record GroupTotal(long rowCount, long sumCents) {
  public GroupTotal add(GroupTotal other) {
    return new GroupTotal(rowCount + other.rowCount, sumCents + other.sumCents);
  }
}
