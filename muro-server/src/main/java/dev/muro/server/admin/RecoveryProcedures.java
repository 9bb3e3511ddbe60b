package dev.muro.server.admin;

import static dev.muro.types.SqlType.INT8;
import static dev.muro.types.SqlType.TEXT;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.SuspendedCounter;
import dev.muro.catalog.TableDescriptor;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.store.CatalogStore;
import java.util.List;
import java.util.function.Supplier;

/** The procedures that repair tables and sequences after a loss of data. */
record RecoveryProcedures(
    CatalogStore catalogStore, SequenceAllocator sequences, Supplier<Catalog> newestCatalog) {
  List<ProcedureDefinition> defineProcedures() {
    return List.of(
        ProcedureDefinition.ofCommand(
                "accept_table_loss",
                arguments -> acceptTableLoss(arguments.getValue("table_name", String.class)))
            .addParameter("table_name", TEXT),
        ProcedureDefinition.ofCommand(
                "raise_sequence",
                arguments ->
                    raiseSequence(
                        newestCatalog
                            .get()
                            .getSequence(arguments.getValue("sequence_name", String.class)),
                        arguments.getValue("value", Long.class)))
            .addParameter("sequence_name", TEXT)
            .addParameter("value", INT8));
  }

  private void raiseSequence(SequenceDescriptor sequence, long value) {
    sequences.raiseCounter(sequence, value);
    catalogStore.changeCatalog(
        stored ->
            SuspendedCounter.isSuspended(stored.catalog(), sequence)
                ? stored.withCatalog(
                    new SuspendedCounter(sequence.counterId())
                        .removeFrom(stored.catalog())
                        .incrementVersion())
                : stored);
  }

  private void acceptTableLoss(String tableName) {
    catalogStore.changeCatalog(
        stored -> {
          Catalog catalog = stored.catalog();
          TableDescriptor table = catalog.getTable(tableName);
          return RowRewrite.isTableLost(catalog, table)
              ? stored.withCatalog(
                  new RowRewrite(table.id(), 0, false).addTo(catalog).incrementVersion())
              : stored;
        });
  }
}
