package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.VOID;
import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.AdvisoryLock;
import dev.muro.types.AdvisoryLockAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.ExplicitLockAccess;
import dev.muro.types.PendingRowAccess;
import dev.muro.types.SessionAccess;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The advisory lock functions, and the calls in the plans of LOCK and SKIP LOCKED. */
public final class LockFunctions {
  private static final String ROW_LOCK = "try_lock_row";
  private static final String TABLE_LOCK = "lock_table";

  private LockFunctions() {}

  static void register(FunctionList functions) {
    for (List<TypeKind> parameters : List.of(List.of(INT8), List.of(INT4, INT4))) {
      registerAdvisoryFunctions(functions, parameters, false);
      registerAdvisoryFunctions(functions, parameters, true);
    }
    functions.addVolatile(
        "pg_advisory_unlock_all",
        List.of(),
        VOID,
        (_, context) -> {
          getLocks(context).releaseSessionLocks();
          return "";
        });
    functions.add(
        new FunctionDefinition(
            PlanFunctions.PREFIX + ROW_LOCK,
            List.of(TypeKind.ANY),
            true,
            BOOLEAN,
            Volatility.VOLATILE,
            (FunctionBody.NullAware) LockFunctions::tryLockRow));
    functions.addVolatile(
        PlanFunctions.PREFIX + TABLE_LOCK,
        List.of(INT4, BOOLEAN, BOOLEAN),
        VOID,
        LockFunctions::lockTable);
  }

  private static void registerAdvisoryFunctions(
      FunctionList functions, List<TypeKind> parameters, boolean isShared) {
    String suffix = isShared ? "_shared" : "";
    for (boolean endsWithTransaction : List.of(false, true)) {
      String name = (endsWithTransaction ? "advisory_xact_lock" : "advisory_lock") + suffix;
      functions.addVolatile(
          "pg_" + name,
          parameters,
          VOID,
          (values, context) -> {
            getLocks(context).acquireLock(createLock(values, isShared), endsWithTransaction, true);
            return "";
          });
      functions.addVolatile(
          "pg_try_" + name,
          parameters,
          BOOLEAN,
          (values, context) ->
              getLocks(context)
                  .acquireLock(createLock(values, isShared), endsWithTransaction, false));
    }
    functions.addVolatile(
        "pg_advisory_unlock" + suffix,
        parameters,
        BOOLEAN,
        (values, context) -> releaseLock(createLock(values, isShared), context));
  }

  /** Returns whether the function {@code name} acquires an advisory lock. */
  public static boolean acquiresAdvisoryLock(String name) {
    return name.startsWith("pg_try_advisory_")
        || (name.startsWith("pg_advisory_") && !name.startsWith("pg_advisory_unlock"));
  }

  static boolean isLockFunction(String name) {
    return name.startsWith("pg_advisory_")
        || name.startsWith("pg_try_advisory_")
        || name.equals(PlanFunctions.PREFIX + ROW_LOCK)
        || name.equals(PlanFunctions.PREFIX + TABLE_LOCK);
  }

  /**
   * Returns a call of {@link ExplicitLockAccess#tryLockRow}. The columns of {@code filter} are
   * indexes of {@code row}. It is passed encoded, since it is evaluated on another version.
   */
  public static Expression buildRowLock(
      int tableId, boolean isExclusive, List<? extends Expression> row, Expression filter) {
    List<Expression> arguments = listTargetArguments(tableId, isExclusive);
    arguments.add(Expression.Constant.of(Codec.of(Expression.class).encode(filter), SqlType.BYTEA));
    arguments.addAll(row);
    return PlanFunctions.call(ROW_LOCK, arguments, SqlType.BOOLEAN);
  }

  /** Returns a call of {@link ExplicitLockAccess#lockTable}. */
  public static Expression buildTableLock(int tableId, boolean isExclusive, boolean mayWait) {
    List<Expression> arguments = listTargetArguments(tableId, isExclusive);
    arguments.add(Expression.Constant.of(mayWait, SqlType.BOOLEAN));
    return PlanFunctions.call(TABLE_LOCK, arguments, SqlType.of(VOID));
  }

  /** Returns whether {@code expression} contains a result of {@link #buildRowLock}. */
  public static boolean locksRow(Expression expression) {
    return GatewayFunctions.hasCall(expression, PlanFunctions.PREFIX + ROW_LOCK);
  }

  private static List<Expression> listTargetArguments(int tableId, boolean isExclusive) {
    return new ArrayList<>(
        List.of(
            Expression.Constant.of((long) tableId, SqlType.INT4),
            Expression.Constant.of(isExclusive, SqlType.BOOLEAN)));
  }

  private static Object tryLockRow(@Nullable Object[] values, EvaluationContext context) {
    // The storage key is NULL if an outer join has found no row. Nothing validates that absence.
    if (values[values.length - 1] == null) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "SKIP LOCKED cannot be applied to the nullable side of an outer join; name the other tables with OF");
    }
    return context
        .getAttachment(ExplicitLockAccess.class)
        .tryLockRow(
            IntegerFunctions.toInt(requireNonNull(values[0])),
            Objects.equals(values[1], true),
            Arrays.copyOfRange(values, 3, values.length),
            row -> {
              Expression filter =
                  Codec.of(Expression.class).decode((Bytes) requireNonNull(values[2]));
              return Objects.equals(
                  ExpressionCompiler.compile(filter).evaluate(row, context), true);
            });
  }

  private static Object lockTable(Object[] values, EvaluationContext context) {
    ExplicitLockAccess locks = context.findAttachment(ExplicitLockAccess.class);
    if (locks != null) {
      locks.lockTable(IntegerFunctions.toInt(values[0]), (Boolean) values[1], (Boolean) values[2]);
    }
    return "";
  }

  private static boolean releaseLock(AdvisoryLock lock, EvaluationContext context) {
    boolean isReleased = getLocks(context).releaseLock(lock);
    if (!isReleased) {
      context
          .getAttachment(SessionAccess.class)
          .sendNotice(
              "WARNING",
              SqlState.WARNING.getCode(),
              "you don't own a lock of type " + lock.getModeName());
    }
    return isReleased;
  }

  private static AdvisoryLock createLock(Object[] values, boolean isShared) {
    return values.length == 1
        ? new AdvisoryLock((Long) values[0], false, isShared)
        : new AdvisoryLock(
            ((Long) values[0] << Integer.SIZE) | ((Long) values[1] & 0xffff_ffffL), true, isShared);
  }

  private static AdvisoryLockAccess getLocks(EvaluationContext context) {
    PendingRowAccess.checkEarlierRows(context);
    return context.getAttachment(SessionAccess.class).getAdvisoryLocks();
  }
}
