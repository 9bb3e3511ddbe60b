package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.InstalledExtension;
import dev.muro.types.function.Extension;
import java.util.function.BiConsumer;

/** The rows that describe the installed extensions. */
final class ExtensionRows {
  /** pg_dump skips extensions with identifiers below this one, as parts of the server. */
  private static final long FIRST_EXTENSION_OID = 16_384;

  private ExtensionRows() {}

  static void addRows(Catalog catalog, BiConsumer<BaseTable, Object[]> sink) {
    for (InstalledExtension installed : catalog.listObjects(InstalledExtension.class)) {
      Extension extension = installed.extension();
      long oid = FIRST_EXTENSION_OID + extension.ordinal();
      sink.accept(
          BaseTable.EXTENSIONS, new Object[] {oid, extension.getSqlName(), extension.getVersion()});
      if (!installed.comment().isEmpty()) {
        sink.accept(
            BaseTable.COMMENTS,
            new Object[] {
              oid, CatalogRows.SYSTEM_RELATION_OIDS.get("pg_extension"), 0L, installed.comment()
            });
      }
    }
  }
}
