package dev.muro.pgwire.copy;

import dev.muro.common.MuroException;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import java.nio.ByteBuffer;

/** Turns the input of one COPY FROM STDIN into typed rows, holding one record at a time. */
public sealed interface CopyInputParser permits CopyParser, BinaryCopyParser {
  /** Returns the parser for the format of {@code statement}. */
  static CopyInputParser create(
      Statement.CopyFrom statement, CopySink sink, EvaluationContext context) {
    return statement.options().isBinary()
        ? new BinaryCopyParser(statement.table().name(), sink, context)
        : new CopyParser(statement, sink, context);
  }

  /**
   * Parses the remaining bytes of {@code chunk}, a heap buffer, and passes its rows to the sink.
   */
  void acceptChunk(ByteBuffer chunk);

  /** Ends the input, finishes the sink and returns the number of rows. */
  long finish();

  /** Describes where {@code error} arose, such as {@code COPY t, line 3, column id: "x"}. */
  String describeErrorLocation(MuroException error);
}
