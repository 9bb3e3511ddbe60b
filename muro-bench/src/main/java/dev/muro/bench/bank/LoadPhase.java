package dev.muro.bench.bank;

/** The time from the start of a load until {@code site} had loaded its rows of {@code table}. */
public record LoadPhase(String table, String site, double endSeconds) {}
