package dev.muro.bench.driver;

/** The reported classes. They follow the customer's recorded region, not the engine's placement. */
public enum OperationClass {
  HOME_READ(Pool.READS, 2),
  REMOTE_READ(Pool.READS, 5),
  HOME_TRANSFER(Pool.UPDATES, 8),
  HOME_TRANSFER_INTERACTIVE(Pool.UPDATES, 8),
  CROSS_TRANSFER(Pool.UPDATES, 8),
  CROSS_TRANSFER_INTERACTIVE(Pool.UPDATES, 10),
  ADDRESS_CHANGE(Pool.UPDATES, 8),
  HOME_SALARY(Pool.SALARIES, 8),
  HOME_SALARY_INTERACTIVE(Pool.SALARIES, 8),
  CROSS_SALARY(Pool.SALARIES, 8),
  CROSS_SALARY_INTERACTIVE(Pool.SALARIES, 10),
  PAYROLL(Pool.SALARIES, 25),
  PAYROLL_INTERACTIVE(Pool.SALARIES, 25),
  REFERENCE_READ(Pool.REFERENCE_READS, 2),
  REFERENCE_UPDATE(Pool.REFERENCE_UPDATES, 8);

  /**
   * A site's connection pools. Waiting for a hot employer row can exhaust only the salaries' pool.
   */
  enum Pool {
    READS(0.025),
    UPDATES(0.25),
    SALARIES(0.25),
    REFERENCE_READS(0.1),
    REFERENCE_UPDATES(0.15);

    /** The mean service time that the pool sustains without queueing: a few times the baseline. */
    final double serviceTimeBudgetSeconds;

    Pool(double serviceTimeBudgetSeconds) {

      this.serviceTimeBudgetSeconds = serviceTimeBudgetSeconds;
    }
  }

  final Pool pool;

  /** The target for the p99 of latency less the baseline. */
  public final int targetExcessMillis;

  OperationClass(Pool pool, int targetExcessMillis) {
    this.pool = pool;
    this.targetExcessMillis = targetExcessMillis;
  }

  /** Returns the class of the same transfers when they send one statement per round trip. */
  OperationClass toInteractive() {
    return switch (this) {
      case HOME_TRANSFER -> HOME_TRANSFER_INTERACTIVE;
      case CROSS_TRANSFER -> CROSS_TRANSFER_INTERACTIVE;
      case HOME_SALARY -> HOME_SALARY_INTERACTIVE;
      case CROSS_SALARY -> CROSS_SALARY_INTERACTIVE;
      case PAYROLL -> PAYROLL_INTERACTIVE;
      default -> throw new IllegalArgumentException(this + " has no interactive form");
    };
  }

  public boolean isSalary() {
    return pool == Pool.SALARIES;
  }
}
