package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the parsing of zones, dates and formatted numbers with a running PostgreSQL. */
class TextInputTest extends ClusterTestBase {
  private static final String ZONES =
      "WET|MET|CET|EET|HKT|AEST|SAST|IST|NPT|NST|MSK|SGT|CLT|HST|zulu|WETDST|XYZ|Europe/Lisbon";
  private static final String DATES =
      "1/8/2027|31.01.2026|01-02-03|1/8/70|2027.1.8|13/13/2027|8 Jan 2027|8-jan-27|Jan 8, 2027"
          + "|September 8 2027 10:30 PM|2027-Sept-08|1/8/99 BC|8 Foo 2027|Jan Feb 2027|099-1-8"
          + "|1/8/2027 12:00 WET|2027-01-08";
  private static final String NUMBERS =
      "1234.56|12,50|1,234.5|-12.345|12-|1-2|<12>| 12|  1 2|+7|$1,200|.5|12.|abc|1.2.3|12 EUR-";
  private static final String TEMPLATES =
      "999.99|99D99|9G999D9|9,999.99|S999.9|999S|99.9S|999MI|MI999|999PR|L9G999|FM99999|\"ab\"99|9";

  @Test
  void agreesWithPostgres() throws Exception {
    List<String> requests = new ArrayList<>();
    for (String zone : ZONES.split("\\|", -1)) {
      for (String time : List.of("2027-07-01 12:00", "2012-01-01 12:00", "2005-07-01 12:00")) {
        requests.add("SELECT timestamptz '%s %s'".formatted(time, zone));
        requests.add("SELECT timestamptz '%s+00' AT TIME ZONE '%s'".formatted(time, zone));
        requests.add("SELECT timestamp '%s' AT TIME ZONE '%s'".formatted(time, zone));
      }
    }
    // A style without a field order keeps the previous order.
    for (String style : List.of("ISO, MDY", "YMD", "ISO, DMY", "ISO")) {
      requests.add("SET DateStyle = '" + style + "'");
      for (String date : DATES.split("\\|", -1)) {
        requests.add("SELECT date '%1$s', timestamptz '%1$s', '%1$s'::text::date".formatted(date));
      }
    }
    for (String number : NUMBERS.split("\\|", -1)) {
      for (String template : TEMPLATES.split("\\|", -1)) {
        requests.add("SELECT to_number('%s', '%s')".formatted(number, template));
      }
    }
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      assertThat(SqlScript.compareServers(requests, postgres, muro)).isEmpty();
    }
  }
}
