package dev.muro.table.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.DomainType;
import dev.muro.types.DomainViolationException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.DomainChecker;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the stored values of a domain against its new constraints. */
public final class DomainValidation {
  private DomainValidation() {}

  /**
   * Applies the constraints of {@code domain}, and no others, to the columns that use it. Their
   * rows stay locked until {@code transaction} ends.
   */
  public static void validateRows(
      DomainType domain, Catalog catalog, KvTransaction transaction, EvaluationContext evaluation) {
    for (TableDescriptor table : catalog.tables().values()) {
      Map<Integer, DomainChecker> checkers = new TreeMap<>();
      for (int index = 0; index < table.columns().size(); index++) {
        ColumnDescriptor column = table.columns().get(index);
        SqlType type =
            column
                .type()
                .mapDomains(
                    used ->
                        used.name().equals(domain.name())
                            ? used.withConstraints(domain.notNull(), domain.checks())
                            : used.withConstraints(false, List.of()));
        if (!column.hidden() && DomainChecker.hasConstraints(type)) {
          checkers.put(index, new DomainChecker(type));
        }
      }
      if (!checkers.isEmpty()) {
        new TableReader(catalog, transaction, KeyHints.NONE)
            .scanSuffixes(TableScan.ofWholeRows(table, false), StorageKeys.ALL_SUFFIXES)
            .forEachPage(
                rows -> {
                  evaluation.checkCancellation();
                  checkers.forEach(
                      (index, checker) -> {
                        try {
                          rows.forEach(row -> checker.checkValue(row[index], evaluation));
                        } catch (DomainViolationException violation) {
                          throw new MuroException(
                              violation.getSqlState(),
                              "column \"%s\" of table \"%s\": %s"
                                  .formatted(
                                      table.columns().get(index).name(),
                                      table.name(),
                                      violation.getMessage()),
                              violation);
                        }
                      });
                });
      }
    }
  }
}
