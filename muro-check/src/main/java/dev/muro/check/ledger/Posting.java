package dev.muro.check.ledger;

/** One row of the postings. {@code paymentId} is negative in the rows that were loaded. */
public record Posting(long account, long paymentId, long counterparty, long amountCents) {}
