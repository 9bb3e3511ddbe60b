package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.protocol.ResultTypeChangedException;
import dev.muro.sql.ast.Statement;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement as one client prepared it. Its parameter and result types never change. */
final class ClientStatement {
  /** Null for an empty query. */
  private final @Nullable ParsedStatement parsed;

  private final TransactionController transactions;

  private final List<SqlType> parameterTypes;
  private final Optional<List<ResultColumn>> resultColumns;

  /** Null for an empty query or a session statement, and after {@link #compact}. */
  private @Nullable PreparedStatement prepared;

  private boolean hasRun;

  ClientStatement(
      @Nullable ParsedStatement parsed,
      List<Integer> declaredOids,
      TransactionController transactions) {
    this.transactions = transactions;
    this.parsed = parsed;

    List<SqlType> declaredTypes = ParameterCodec.resolveTypes(declaredOids);
    if (parsed == null || parsed.getSyntax() instanceof Statement.SessionStatement) {
      parameterTypes = declaredTypes;
      resultColumns =
          parsed != null && parsed.getSyntax() instanceof Statement.Show show
              ? Optional.of(SessionCommands.describeShow(show))
              : Optional.empty();
    } else {
      prepared =
          transactions
              .prepareForOwnSchema(parsed, declaredTypes)
              .orElseGet(() -> parsed.prepare(declaredTypes));
      parameterTypes = prepared.getParameterTypes();
      resultColumns = prepared.getResultColumns();
    }
  }

  /** Returns the syntax tree, or null for an empty query. */
  @Nullable Statement getSyntax() {
    return parsed == null ? null : parsed.getSyntax();
  }

  /**
   * Reduces a large statement that has run to its text, since drivers leave their last statement
   * prepared. Returns the estimated heap that no other session shares.
   */
  long compact() {
    if (parsed == null || !parsed.isLarge()) {
      return 0;
    }
    if (hasRun) {
      parsed.discardTree();
      prepared = null;
    }
    return parsed.estimateHeapBytes();
  }

  List<SqlType> getParameterTypes() {
    for (SqlType type : parameterTypes) {
      if (type.enumType() != null && prepared != null) {
        // The type may have gained labels.
        return getCurrentPrepared().getParameterTypes();
      }
    }
    return parameterTypes;
  }

  Optional<List<ResultColumn>> getResultColumns() {
    return getSyntax() instanceof Statement.CopyTo ? Optional.empty() : resultColumns;
  }

  /** Returns the engine's statement, which is prepared again if the schema has changed. */
  PreparedStatement getCurrentPrepared() {
    ParsedStatement statement = Objects.requireNonNull(parsed);
    PreparedStatement previous = prepared;
    hasRun = true;
    PreparedStatement current =
        transactions.prepareForOwnSchema(statement, parameterTypes).orElse(null);
    if (current == null) {
      if (previous != null && previous.isCurrent()) {
        return previous;
      }
      current = statement.prepare(parameterTypes);
    }
    if (!current
        .getResultColumns()
        .map(ClientStatement::describeColumns)
        .equals(resultColumns.map(ClientStatement::describeColumns))) {
      throw new ResultTypeChangedException();
    }
    prepared = current;
    return current;
  }

  String getText() {
    return parsed == null ? "" : parsed.getSource().text().sql();
  }

  /** Returns what the client knows of {@code columns}, which excludes the labels of enums. */
  private static List<List<Object>> describeColumns(List<ResultColumn> columns) {
    return columns.stream()
        .map(
            column ->
                List.<Object>of(
                    column.name(), column.type().getOid(), column.type().getTypeModifier()))
        .toList();
  }
}
