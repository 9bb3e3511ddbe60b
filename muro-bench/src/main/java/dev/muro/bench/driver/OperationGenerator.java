package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.Permutation;
import dev.muro.bench.bank.ScenarioTables;
import dev.muro.bench.bank.ZipfDistribution;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.SiteRouting;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Draws the tellers' operations. Site i serves region i. Not thread-safe. */
final class OperationGenerator {
  private static final double READ_SHARE = 30.0 / 34;
  private static final double HOME_READ_SHARE = 0.95;
  private static final double INTERACTIVE_SHARE = 0.2;
  private static final double CROSS_SALARY_SHARE = 0.1;
  private static final double MERCHANT_PAYEE_SHARE = 0.1;
  private static final double RETAIL_ZIPF_EXPONENT = 0.6;
  private static final double BUSINESS_ZIPF_EXPONENT = 1.2;

  /** This share of retail transfers exceeds every balance, so that the funds check is exercised. */
  private static final double OVERDRAFT_SHARE = 0.005;

  private static final long OVERDRAFT_CENTS = 100_000_000_000L;

  /**
   * An operation with its class and its network baseline.
   *
   * @param region the region whose traffic it is
   * @param clientSite the site whose connections send it
   */
  record Draw(
      Operation operation,
      OperationClass operationClass,
      long baselineNanos,
      int region,
      int clientSite) {}

  /** A teller at {@code site} who serves a customer of {@code region}. */
  private record Origin(int region, int site) {
    Draw createDraw(Operation operation, OperationClass operationClass, long baselineNanos) {
      return new Draw(operation, operationClass, baselineNanos, region, site);
    }
  }

  /** The permutation spreads the busy retail accounts over the region's key range. */
  private record Region(int firstAccount, ZipfDistribution retailRanks, Permutation retailByRank) {}

  private final Bank bank;
  private final ClusterFile cluster;
  private final SplittableRandom random;
  private final List<Region> regions = new ArrayList<>();
  private final ZipfDistribution employerRanks =
      new ZipfDistribution(Bank.EMPLOYERS_PER_REGION, BUSINESS_ZIPF_EXPONENT);
  private final ZipfDistribution merchantRanks =
      new ZipfDistribution(Bank.MERCHANTS_PER_REGION, BUSINESS_ZIPF_EXPONENT);
  private final ZipfDistribution hotKeyRanks;
  private final Permutation accountByRank;
  private final TransferKeys transferKeys;
  private final TransferForm transferForm;
  private final int[] homeSites;

  /** Both are by site, with a failed site replaced by its nearest one. */
  private final long[][] rttNanos;

  private final long[] commitNanos;
  private int failedSiteIndex = SiteRouting.NO_SITE;

  OperationGenerator(
      Bank bank,
      ClusterFile cluster,
      TransferKeys transferKeys,
      TransferForm transferForm,
      SplittableRandom random) {
    this.transferForm = transferForm;
    this.transferKeys = transferKeys;
    homeSites = IntStream.range(0, cluster.sites().size()).toArray();
    hotKeyRanks = new ZipfDistribution(bank.getParameters().accountCount(), BUSINESS_ZIPF_EXPONENT);
    accountByRank =
        new Permutation(bank.getParameters().accountCount(), bank.getParameters().seed() - 1);
    this.bank = bank;
    this.cluster = cluster;
    this.random = random;
    int siteCount = cluster.sites().size();
    rttNanos = new long[siteCount][siteCount];
    commitNanos = new long[siteCount];
    for (int site = 0; site < bank.getParameters().regionCount(); site++) {
      int firstAccount = bank.getFirstAccountOfRegion(site);
      int retailCount =
          bank.getFirstAccountOfRegion(site + 1)
              - firstAccount
              - Bank.EMPLOYERS_PER_REGION
              - Bank.MERCHANTS_PER_REGION;
      regions.add(
          new Region(
              firstAccount,
              new ZipfDistribution(retailCount, RETAIL_ZIPF_EXPONENT),
              new Permutation(retailCount, bank.getParameters().seed() + site)));
    }
    computeBaselines();
  }

  /** Makes the baselines assume that the nearest site serves the region of {@code siteIndex}. */
  void setFailedSite(int siteIndex) {
    if (siteIndex != failedSiteIndex) {
      failedSiteIndex = siteIndex;
      computeBaselines();
    }
  }

  /** Makes {@code site} the home of {@code region}, for its tellers and in the baselines. */
  void setHomeSite(int region, int site) {
    homeSites[region] = site;
  }

  private void computeBaselines() {
    for (int origin = 0; origin < commitNanos.length; origin++) {
      int site = findServingSite(origin);
      commitNanos[origin] = cluster.getNearestRttMillis(site, failedSiteIndex) * 1_000_000L;
      for (int other = 0; other < commitNanos.length; other++) {
        rttNanos[origin][other] = cluster.getRttMillis(site, findServingSite(other)) * 1_000_000L;
      }
    }
  }

  private int findServingSite(int region) {
    return region == failedSiteIndex ? cluster.findNearestSite(region) : region;
  }

  Draw drawOperation(int region) {
    return drawOperation(region, homeSites[region]);
  }

  Draw drawOperation(int region, int clientSite) {
    Origin origin = new Origin(region, clientSite);
    if (random.nextDouble() >= READ_SHARE) {
      return drawUpdate(origin);
    }
    return drawRead(
        origin,
        drawRetailAccount(
            random.nextDouble() < HOME_READ_SHARE ? region : drawOtherRegion(region)));
  }

  Draw drawHomeRead(int region) {
    return drawRead(new Origin(region, region), drawRetailAccount(region));
  }

  /** The account decides the site: its own, but for the remote share of the reads. */
  Draw drawHotKeyOperation() {
    int account = drawHotAccount();
    int region = bank.getRegionOfAccount(account);
    if (random.nextDouble() < READ_SHARE) {
      int site = random.nextDouble() < HOME_READ_SHARE ? region : drawOtherRegion(region);
      return drawRead(new Origin(site, site), account);
    }
    Origin origin = new Origin(region, region);
    if (random.nextInt(100) >= 95) {
      return createAddressChange(origin, account);
    }
    int payee;
    do {
      payee = drawHotAccount();
    } while (payee == account);
    return createRetailTransfer(origin, account, payee);
  }

  /** The region's first employer pays a retail account. */
  Draw drawPayroll(int region, TrafficPlan.Payroll payroll) {
    Operation.Transfer transfer =
        drawTransfer(
            regions.get(region).firstAccount(),
            drawRetailAccount(payroll.paysHomeRegion() ? region : random.nextInt(regions.size())),
            drawAmountCents(payroll.overdraftShare()));
    return createTransfer(new Origin(region, region), transfer, OperationClass.PAYROLL);
  }

  private long drawAmountCents(double overdraftShare) {
    return random.nextDouble() < overdraftShare ? OVERDRAFT_CENTS : random.nextLong(100, 5_000);
  }

  private Operation.Transfer drawTransfer(int payer, int payee, long amountCents) {
    TransferForm form = transferForm.drawForm(random);
    return new Operation.Transfer(
        payer,
        payee,
        amountCents,
        form,
        random.nextDouble() < INTERACTIVE_SHARE && form.hasSeveralStatements());
  }

  Draw drawRateLookup() {
    int site = random.nextInt(regions.size());
    return new Origin(site, site)
        .createDraw(
            new Operation.RateLookup(random.nextInt(ScenarioTables.RATE_COUNT)),
            OperationClass.REFERENCE_READ,
            0);
  }

  Draw drawRateChange() {
    return new Origin(0, 0)
        .createDraw(
            new Operation.RateChange(random.nextInt(ScenarioTables.RATE_COUNT)),
            OperationClass.REFERENCE_UPDATE,
            commitNanos[0]);
  }

  private Draw drawRead(Origin origin, int account) {
    int region = bank.getRegionOfAccount(account);
    Operation operation =
        switch (random.nextInt(10)) {
          case 0 -> new Operation.BalanceByIban(account);
          case 1, 2 -> new Operation.LastTransactions(account);
          case 3 -> new Operation.CustomerOverview(bank.getCustomerOfAccount(account));
          default -> new Operation.BalanceById(account);
        };
    return origin.createDraw(
        operation,
        isHome(origin, account) ? OperationClass.HOME_READ : OperationClass.REMOTE_READ,
        getRttNanos(origin, region));
  }

  private Draw drawUpdate(Origin origin) {
    int percentile = random.nextInt(100);
    if (percentile < 60) {
      return drawRetailTransfer(origin, origin.region());
    }
    if (percentile < 75) {
      return drawRetailTransfer(origin, drawOtherRegion(origin.region()));
    }
    return percentile < 95
        ? drawSalary(origin)
        : createAddressChange(origin, drawRetailAccount(origin.region()));
  }

  private Draw createAddressChange(Origin origin, int account) {
    return origin.createDraw(
        new Operation.AddressChange(bank.getCustomerOfAccount(account)),
        OperationClass.ADDRESS_CHANGE,
        getCommitNanos(origin, origin.region()));
  }

  private Draw drawRetailTransfer(Origin origin, int payeeRegion) {
    int payer;
    int payee;
    do {
      payer = drawRetailAccount(origin.region());
      payee =
          random.nextDouble() < MERCHANT_PAYEE_SHARE
              ? drawMerchant(payeeRegion)
              : drawRetailAccount(payeeRegion);
    } while (payer == payee);
    return createRetailTransfer(origin, payer, payee);
  }

  private Draw createRetailTransfer(Origin origin, int payer, int payee) {
    Operation.Transfer transfer = drawTransfer(payer, payee, drawAmountCents(OVERDRAFT_SHARE));
    return createTransfer(
        origin,
        transfer,
        isHome(origin, payee) ? OperationClass.HOME_TRANSFER : OperationClass.CROSS_TRANSFER);
  }

  private Draw drawSalary(Origin origin) {
    int region = origin.region();
    int payee =
        drawRetailAccount(
            random.nextDouble() < CROSS_SALARY_SHARE ? drawOtherRegion(region) : region);
    int employer = regions.get(region).firstAccount() + employerRanks.getRank(random.nextDouble());
    return createTransfer(
        origin,
        drawTransfer(employer, payee, random.nextLong(100_000, 500_000)),
        isHome(origin, payee) ? OperationClass.HOME_SALARY : OperationClass.CROSS_SALARY);
  }

  private Draw createTransfer(
      Origin origin, Operation.Transfer transfer, OperationClass operationClass) {
    int payeeRegion = bank.getRegionOfAccount(transfer.payeeIndex());
    long payerRttNanos = getRttNanos(origin, origin.region());
    long baselineNanos = getCommitNanos(origin, payeeRegion);
    if (payerRttNanos > 0) {
      baselineNanos = Math.max(baselineNanos, getCommitNanos(origin, origin.region()));
    }
    if (transferKeys == TransferKeys.GLOBAL) {
      baselineNanos =
          Math.max(
              baselineNanos,
              computeRemoteMeanNanos(origin, region -> getCommitNanos(origin, region)));
      // An interactive insert reports a duplicate key at once, so it is a remote statement.
      baselineNanos +=
          transfer.interactive()
              ? computeRemoteMeanNanos(origin, region -> getRttNanos(origin, region))
              : 0;
    }
    baselineNanos +=
        transfer.form().countTripsPerAccount(transfer.interactive())
            * (payerRttNanos + getRttNanos(origin, payeeRegion));
    return origin.createDraw(
        transfer,
        transfer.interactive() ? operationClass.toInteractive() : operationClass,
        baselineNanos);
  }

  /** The client cannot know which site owns a global key, so it assumes the mean. */
  private long computeRemoteMeanNanos(Origin origin, IntToLongFunction nanosByRegion) {
    long totalNanos = 0;
    for (int region = 0; region < regions.size(); region++) {
      totalNanos += region == origin.region() ? 0 : nanosByRegion.applyAsLong(region);
    }
    return totalNanos / Math.max(1, regions.size() - 1);
  }

  private boolean isHome(Origin origin, int account) {
    return bank.getRegionOfAccount(account) == origin.region()
        && homeSites[origin.region()] == origin.site();
  }

  private long getRttNanos(Origin origin, int region) {
    return rttNanos[origin.site()][homeSites[region]];
  }

  private long getCommitNanos(Origin origin, int region) {
    return getRttNanos(origin, region) + commitNanos[homeSites[region]];
  }

  private int drawHotAccount() {
    return accountByRank.apply(hotKeyRanks.getRank(random.nextDouble()));
  }

  private int drawOtherRegion(int site) {
    return regions.size() == 1 ? site : (site + random.nextInt(1, regions.size())) % regions.size();
  }

  private int drawMerchant(int region) {
    return regions.get(region).firstAccount()
        + Bank.EMPLOYERS_PER_REGION
        + merchantRanks.getRank(random.nextDouble());
  }

  private int drawRetailAccount(int regionIndex) {
    Region region = regions.get(regionIndex);
    return region.firstAccount()
        + Bank.EMPLOYERS_PER_REGION
        + Bank.MERCHANTS_PER_REGION
        + region.retailByRank().apply(region.retailRanks().getRank(random.nextDouble()));
  }
}
