package dev.muro.bench.sharing;

import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.sharing.PartyTables.Regions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A workload on {@link PartyTables}, and the layout that someone who knows it would choose. */
interface SharingScenario {
  List<RequestStream> listStreams(PartyTables tables);

  /** Changes the regional layout into the expert's. */
  void applyExpertLayout(PartyTables tables, FailoverConnection connection) throws SQLException;

  /** Makes the expert's moves at that whole second of the measurement. */
  default void applyExpertSchedule(PartyTables tables, FailoverConnection connection, int second)
      throws SQLException {}

  default int getDefaultSeconds() {
    return 30;
  }

  private static List<Integer> listRegions(PartyTables tables) {
    return IntStream.rangeClosed(1, tables.allRegions.last()).boxed().toList();
  }

  /** Returns the other regions' sites, the farthest from {@code region} first. */
  private static List<Integer> listByDistanceDescending(PartyTables tables, int region) {
    return listRegions(tables).stream()
        .filter(other -> other != region)
        .sorted(Comparator.comparingInt(other -> -tables.cluster.getRttMillis(region, other)))
        .toList();
  }

  private static List<RequestStream> listTellerStreams(
      PartyTables tables, int siteIndex, int region, double readRate, double depositRate) {
    Regions own = Regions.of(region);
    return List.of(
        new RequestStream(
            "read_balance", siteIndex, readRate, tables.createRead(tables.balances, own)),
        new RequestStream(
            "deposit", siteIndex, depositRate, tables.createIncrement(tables.balances, own)));
  }

  /** Every site reads the parties of all regions. Only its home site changes a party. */
  record PayeeCheck() implements SharingScenario {
    @Override
    public List<RequestStream> listStreams(PartyTables tables) {
      List<RequestStream> streams = new ArrayList<>();
      for (int region : listRegions(tables)) {
        streams.addAll(listTellerStreams(tables, region, region, 20, 10));
        streams.add(
            new RequestStream(
                "check_payee", region, 40, tables.createRead(tables.statuses, tables.allRegions)));
        streams.add(
            new RequestStream(
                "change_status",
                region,
                2,
                tables.createIncrement(tables.statuses, Regions.of(region))));
      }
      return streams;
    }

    @Override
    public void applyExpertLayout(PartyTables tables, FailoverConnection connection)
        throws SQLException {
      for (int region : listRegions(tables)) {
        List<Integer> others = listByDistanceDescending(tables, region);
        List<Integer> copies = Stream.concat(Stream.of(region), others.stream()).toList();
        tables.placeFragment(connection, tables.statuses, region, copies, others);
      }
    }
  }

  /** The first region's site updates the card limits of all regions, beside their tellers. */
  record CardSwitch() implements SharingScenario {
    private static final int SWITCH_SITE = 1;

    @Override
    public List<RequestStream> listStreams(PartyTables tables) {
      List<RequestStream> streams = new ArrayList<>();
      listRegions(tables)
          .forEach(region -> streams.addAll(listTellerStreams(tables, region, region, 44, 6)));
      streams.add(
          new RequestStream(
              "authorize",
              SWITCH_SITE,
              60,
              tables.createLockedIncrement(tables.spending, tables.allRegions)));
      return streams;
    }

    @Override
    public void applyExpertLayout(PartyTables tables, FailoverConnection connection)
        throws SQLException {
      for (int region : listByDistanceDescending(tables, SWITCH_SITE)) {
        tables.placeFragment(
            connection, tables.spending, region, tables.listHomeSites(SWITCH_SITE), List.of());
      }
    }
  }

  /**
   * Six times the first region's traffic arrives at three other sites in turn. Only that region's
   * requests are scored. The expert has the copies already, and knows when each spike starts.
   */
  record RotatingSpikes() implements SharingScenario {
    private static final int REGION = 1;
    private static final int SPIKE_SECONDS = 25;
    private static final int SPIKE_FACTOR = 6;
    private static final double READ_RATE = 26.5;
    private static final double DEPOSIT_RATE = 3.5;

    @Override
    public List<RequestStream> listStreams(PartyTables tables) {
      List<RequestStream> streams = new ArrayList<>();
      for (int region : listRegions(tables)) {
        listTellerStreams(tables, region, region, READ_RATE, DEPOSIT_RATE)
            .forEach(stream -> streams.add(region == REGION ? stream : stream.excludeFromScore()));
      }
      List<Integer> sites = listSpikeSites(tables);
      for (int site : sites) {
        for (RequestStream stream :
            listTellerStreams(
                tables, site, REGION, SPIKE_FACTOR * READ_RATE, SPIKE_FACTOR * DEPOSIT_RATE)) {
          streams.add(
              stream.restrictTo(seconds -> seconds >= 0 && findSpikeSite(sites, seconds) == site));
        }
      }
      return streams;
    }

    @Override
    public void applyExpertLayout(PartyTables tables, FailoverConnection connection)
        throws SQLException {
      tables.placeRegion(connection, REGION, REGION, listExpertCopies(tables));
    }

    @Override
    public void applyExpertSchedule(PartyTables tables, FailoverConnection connection, int second)
        throws SQLException {
      if (second % SPIKE_SECONDS == 0) {
        int site = findSpikeSite(listSpikeSites(tables), second);
        tables.placeRegion(connection, REGION, site, listExpertCopies(tables));
      }
    }

    @Override
    public int getDefaultSeconds() {
      return 9 * SPIKE_SECONDS;
    }

    private static int findSpikeSite(List<Integer> sites, double seconds) {
      return sites.get((int) (seconds / SPIKE_SECONDS) % sites.size());
    }

    private static List<Integer> listSpikeSites(PartyTables tables) {
      List<Integer> farthest = listByDistanceDescending(tables, REGION);
      return List.of(farthest.get(0), 0, farthest.get(1));
    }

    private static List<Integer> listExpertCopies(PartyTables tables) {
      List<Integer> sites = listSpikeSites(tables);
      return Stream.of(List.of(REGION), sites, tables.listHomeSites(sites.getFirst()))
          .flatMap(List::stream)
          .distinct()
          .toList();
    }
  }

  /**
   * The farthest site updates one column of the first region's parties, whose home site uses the
   * others. Only those updates are scored.
   */
  record ColumnUpdate() implements SharingScenario {
    private static final int REGION = 1;

    @Override
    public List<RequestStream> listStreams(PartyTables tables) {
      Regions own = Regions.of(REGION);
      return List.of(
          new RequestStream("check_status", REGION, 60, tables.createRead(tables.statuses, own))
              .excludeFromScore(),
          new RequestStream(
                  "change_status", REGION, 20, tables.createIncrement(tables.statuses, own))
              .excludeFromScore(),
          new RequestStream(
              "add_point", findFarSite(tables), 30, tables.createIncrement(tables.points, own)));
    }

    @Override
    public void applyExpertLayout(PartyTables tables, FailoverConnection connection)
        throws SQLException {
      connection.execute("ALTER TABLE bench_parties SET (column_groups = 'points')");
      tables.placeFragment(
          connection, tables.points, REGION, tables.listHomeSites(findFarSite(tables)), List.of());
    }

    private static int findFarSite(PartyTables tables) {
      return listByDistanceDescending(tables, REGION).getFirst();
    }
  }
}
