package dev.muro.server;

import org.junit.jupiter.api.Test;

/** The SQLSTATE for text that does not fit its date template. */
class TemplateErrorCodeTest extends ClusterTestBase {
  @Test
  void negativeFieldIsOutOfRange() {
    assertSqlState(
        "22008", "SELECT to_date('197502T -01, -03-30-', 'FXYYYY\"\"MM\"T\"W\"\"HH24, TZH-TZM-')");
  }
}
