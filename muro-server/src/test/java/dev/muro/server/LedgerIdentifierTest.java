package dev.muro.server;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares with PostgreSQL what pgledger needs: bytes, hashes, infinite bounds and a view's rows.
 */
class LedgerIdentifierTest extends RoundTripTestBase {
  @Test
  void answersAgreeWithPostgresAndSurviveADump(@TempDir Path directory) throws Exception {
    assertProbesSurviveDumps(
        new PostgresPrograms(directory),
        "ledger-identifiers.sql",
        "DROP SCHEMA books CASCADE",
        "--no-owner");
  }
}
