package dev.muro.pgwire.session;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the further executions of an upsert that a client has already sent, as a driver's batch
 * does. Their rows are locked together, so a wait for one of them counts against the first.
 */
final class UpsertLookahead {
  private final Batch batch;
  private final SessionObjects objects;

  /** By text, how many of its next executions in {@link #transaction} are covered. */
  private final Map<String, Integer> coveredCounts = new HashMap<>(0);

  private WeakReference<EngineTransaction> transaction = new WeakReference<>(null);

  /** A Bind message, and its statement's parameter types, which drivers choose by the values. */
  private record Execution(FrontendMessage.Bind bind, List<SqlType> types) {}

  UpsertLookahead(Batch batch, SessionObjects objects) {
    this.batch = batch;
    this.objects = objects;
  }

  /** Call it after {@code prepared} has run for {@code statement}, with {@code context}. */
  void lockAhead(
      EngineTransaction current,
      ClientStatement statement,
      PreparedStatement prepared,
      StatementContext context) {
    if (!(statement.getSyntax() instanceof Statement.Insert insert)
        || insert.onConflict() == null
        || insert.onConflict().assignments().isEmpty()
        || statement.findLiteralValues() != null) {
      return;
    }
    if (!transaction.refersTo(current)) {
      transaction = new WeakReference<>(current);
      coveredCounts.clear();
    }
    String text = statement.getText();
    Integer coveredCount = coveredCounts.remove(text);
    List<Execution> following = coveredCount == null ? listFollowingExecutions(text) : List.of();
    int remainingCount = coveredCount == null ? following.size() : coveredCount - 1;
    if (remainingCount > 0) {
      coveredCounts.put(text, remainingCount);
    }
    if (following.size() > 1) {
      current.lockAhead(
          prepared,
          context,
          decodeExecutions(
              following, prepared.getParameterTypes(), context.getEvaluationContext()));
    }
  }

  /** Returns the executions of {@code text}, as long as only rows are changed. */
  private List<Execution> listFollowingExecutions(String text) {
    List<Execution> executions = new ArrayList<>();
    Map<String, List<SqlType>> parsedTypes = new HashMap<>();
    for (int index = batch.getPosition() + 1; index < batch.getStepCount(); index++) {
      switch (batch.getStep(index) instanceof Step.Message(FrontendMessage message)
          ? message
          : null) {
        case FrontendMessage.Bind bind when parsedTypes.containsKey(bind.statementName()) ->
            executions.add(
                new Execution(bind, requireNonNull(parsedTypes.get(bind.statementName()))));
        case FrontendMessage.Bind bind -> {
          ClientStatement bound = objects.getStatements().find(bind.statementName());
          if (bound == null || !TransactionLookahead.isRowChange(bound.getSyntax())) {
            return executions;
          }
          if (bound.getText().equals(text)) {
            executions.add(new Execution(bind, bound.getParameterTypes()));
          }
        }
        case FrontendMessage.Parse parse when parse.sql().contains(text) ->
            parsedTypes.put(
                parse.statementName(), ParameterCodec.resolveTypes(parse.parameterOids()));
        case FrontendMessage.Describe _, FrontendMessage.Execute _, FrontendMessage.Flush _ -> {}
        case null, default -> {
          return executions;
        }
      }
    }
    return executions;
  }

  /** Omits the executions whose values would need a conversion to {@code planTypes}. */
  private static List<EvaluationContext> decodeExecutions(
      List<Execution> executions, List<SqlType> planTypes, EvaluationContext evaluation) {
    List<EvaluationContext> decoded = new ArrayList<>();
    try {
      for (Execution execution : executions) {
        List<SqlType> types = new ArrayList<>(planTypes);
        boolean isCompatible = execution.types().size() <= types.size();
        for (int index = 0; isCompatible && index < execution.types().size(); index++) {
          SqlType declared = execution.types().get(index);
          if (!declared.equals(SqlType.UNKNOWN)) {
            SqlType planned = types.set(index, declared);
            isCompatible =
                declared.equals(planned)
                    || (declared.kind().isInteger() && planned.kind().isInteger());
          }
        }
        // The input of a domain runs its checks, which may have effects.
        if (isCompatible && types.stream().noneMatch(SqlType::containsDomain)) {
          decoded.add(
              evaluation.withParameters(
                  ParameterCodec.decodeValues(execution.bind(), types, evaluation)));
        }
      }
    } catch (MuroException _) {
      // That message reports its own error, and no execution follows it.
    }
    return decoded;
  }
}
