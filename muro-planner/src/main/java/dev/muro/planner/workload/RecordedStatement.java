package dev.muro.planner.workload;

import dev.muro.common.Bytes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.LiteralContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What is needed to plan a query again, on any node.
 *
 * @param sql the text of its latest planned execution, with constants
 * @param evaluationContext that execution's encoded parameters, time zone and search path, without
 *     other settings
 */
public record RecordedStatement(String sql, List<SqlType> parameterTypes, Bytes evaluationContext) {
  /** Returns the {@code evaluationContext} for an execution in {@code evaluation}. */
  static Bytes encodeContext(EvaluationContext evaluation) {
    String pathText = evaluation.getSettings().get(SearchPath.SETTING_NAME);
    Map<String, String> settings = new HashMap<>(evaluation.withoutSettings().getSettings());
    if (pathText != null) {
      settings.put(
          SearchPath.SETTING_NAME, SearchPath.parse(pathText, evaluation.getSettings()).toString());
    }
    return evaluation
        .withSettings(evaluation.getTimeZone(), settings)
        .withLiteralContext(LiteralContext.of(evaluation.getContextOfLiterals()))
        .encode();
  }

  SearchPath decodeSearchPath() {
    String pathText =
        EvaluationContext.decode(evaluationContext).getSettings().get(SearchPath.SETTING_NAME);
    return pathText == null ? SearchPath.DEFAULT : SearchPath.parse(pathText);
  }
}
