package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.KeyAccess.Kind;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Generates the key accesses of bank-like traffic: regional rows, a reference table, an index. */
final class SyntheticBank {
  static final int CUSTOMERS = 10;
  static final int ACCOUNTS = 11;
  static final int HISTORY = 12;
  static final int ARCHIVE = 13;

  /** The documents of the present month's slice. */
  static final int NEW_DOCUMENTS = 14;

  static final int PRODUCTS = 20;
  static final int ACCOUNT_INDEX = 30;
  static final List<Family> FAMILIES =
      List.of(
          new Family("regions", List.of(CUSTOMERS, ACCOUNTS, HISTORY, ARCHIVE)),
          new Family("products", List.of(PRODUCTS)),
          new Family("account_index", List.of(ACCOUNT_INDEX)));

  private static final int CUSTOMERS_PER_REGION = 20_000;
  private static final int COMMIT_ROUND = -1;

  boolean writesDocuments;

  private final Random random;
  private final int regionCount;
  private final boolean scatteredIds;

  SyntheticBank(long seed, int regionCount, boolean scatteredIds) {
    this.random = new Random(seed);
    this.regionCount = regionCount;
    this.scatteredIds = scatteredIds;
  }

  static Bytes createKey(int keySpaceId, Object... values) {
    return StorageKeys.createKey(keySpaceId, KeyCodec.encode(values));
  }

  /** Draws one teller operation for the customers of {@code region}, in the benchmark's mix. */
  OperationSample drawTellerOperation(int region) {
    List<KeyAccess> accesses = new ArrayList<>();
    if (random.nextInt(34) < 4) {
      // Transfers often involve one of a few merchants.
      int payeeRegion = drawRegion(region, 0.17);
      addPosting(accesses, region, drawCustomer(2.5), 0);
      addPosting(accesses, payeeRegion, drawCustomer(30), 1);
      return new OperationSample(1, accesses);
    }
    long accountRegion = drawRegion(region, 0.05);
    long customer = drawCustomer(2.5);
    if (random.nextDouble() < 0.2) {
      long id = accountRegion * CUSTOMERS_PER_REGION + customer;
      accesses.add(read(createKey(ACCOUNT_INDEX, scatteredIds ? id * 7_919 % 1_000_003 : id), 0));
    }
    accesses.add(read(createKey(ACCOUNTS, accountRegion, customer), 1));
    if (random.nextDouble() < 0.1) {
      accesses.add(read(drawProductKey(), 2));
    }
    return new OperationSample(1, accesses);
  }

  /** Draws one COPY of accounts of {@code region}, with their scattered index entries. */
  OperationSample drawBulkWrite(int region) {
    List<KeyAccess> accesses = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      for (Bytes key :
          List.of(
              createKey(ACCOUNTS, (long) region, drawCustomer(1)),
              createKey(ACCOUNT_INDEX, random.nextLong(1_000_003)))) {
        accesses.add(new KeyAccess(key, Kind.BULK_WRITE, COMMIT_ROUND, 30_000));
      }
    }
    return new OperationSample(1, accesses);
  }

  OperationSample drawProductRead() {
    return new OperationSample(1, List.of(read(drawProductKey(), 0)));
  }

  OperationSample drawProductUpdate() {
    Bytes key = drawProductKey();
    return new OperationSample(
        1,
        List.of(
            new KeyAccess(key, Kind.LOCKING_READ, 0, 100),
            new KeyAccess(key, Kind.WRITE, COMMIT_ROUND, 100)));
  }

  private void addPosting(List<KeyAccess> accesses, long region, long customer, int round) {
    Bytes account = createKey(ACCOUNTS, region, customer);
    Bytes history = createKey(HISTORY, region, customer, random.nextLong());
    accesses.add(new KeyAccess(account, Kind.LOCKING_READ, round, 300));
    accesses.add(new KeyAccess(account, Kind.WRITE, COMMIT_ROUND, 300));
    accesses.add(new KeyAccess(history, Kind.WRITE, COMMIT_ROUND, 100));
    if (writesDocuments) {
      Bytes document = StorageKeys.createKey(NEW_DOCUMENTS, StorageKeys.getSuffix(history));
      accesses.add(new KeyAccess(document, Kind.WRITE, COMMIT_ROUND, 2_800));
    }
  }

  private int drawRegion(int home, double remoteProbability) {
    boolean remote = random.nextDouble() < remoteProbability;
    return remote ? (home + 1 + random.nextInt(regionCount - 1)) % regionCount : home;
  }

  /** Draws from a power law; a higher {@code exponent} favors the first customers more. */
  private long drawCustomer(double exponent) {
    return (long) (CUSTOMERS_PER_REGION * Math.pow(random.nextDouble(), exponent));
  }

  private Bytes drawProductKey() {
    return createKey(PRODUCTS, (long) random.nextInt(20));
  }

  private static KeyAccess read(Bytes key, int round) {
    return new KeyAccess(key, Kind.SNAPSHOT_READ, round, 300);
  }
}
