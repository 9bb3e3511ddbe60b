package dev.muro.planner;

import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.postgres.BuiltInRows;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.sql.binder.ddl.ViewDefinition;
import dev.muro.sql.binder.query.BuiltInRelations;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;

/** Prints views for the search path with which {@code plan} runs in {@code evaluation}. */
record SessionViewFormatter(StatementPlan plan, EvaluationContext evaluation)
    implements PostgresCatalog.ViewFormatter {
  @Override
  public SearchPath getPath() {
    return SearchPath.of(evaluation);
  }

  @Override
  public BuiltInRows getBuiltInRows() {
    return BuiltInRelations.getRows(plan.getEffects().systemViews());
  }

  @Override
  public String formatQuery(ViewDescriptor view) {
    return ViewDefinition.formatQuery(
        plan.getCatalog(), plan.getEffects().systemViews(), view, getPath());
  }
}
