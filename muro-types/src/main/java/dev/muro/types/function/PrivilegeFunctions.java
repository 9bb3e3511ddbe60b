package dev.muro.types.function;

import dev.muro.types.CatalogAccess;
import dev.muro.types.CurrentRole;
import dev.muro.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The functions that ask for a role's privileges, such as {@code has_table_privilege}. */
public final class PrivilegeFunctions {
  public static final List<String> NAMES =
      List.of(
          "has_any_column_privilege",
          "has_column_privilege",
          "has_database_privilege",
          "has_function_privilege",
          "has_schema_privilege",
          "has_sequence_privilege",
          "has_table_privilege",
          "pg_has_role");

  private PrivilegeFunctions() {}

  static void register(FunctionList functions) {
    List<List<TypeKind>> roleForms =
        List.of(List.of(), List.of(TypeKind.TEXT), List.of(TypeKind.OID));
    for (String name : NAMES) {
      List<List<TypeKind>> columnForms =
          name.equals("has_column_privilege")
              ? List.of(List.of(TypeKind.TEXT), List.of(TypeKind.INT2))
              : List.of(List.of());
      for (TypeKind objectKind : List.of(TypeKind.TEXT, TypeKind.OID)) {
        roleForms.forEach(
            role ->
                columnForms.forEach(
                    column ->
                        functions.addStable(
                            name,
                            Stream.of(role, List.of(objectKind), column, List.of(TypeKind.TEXT))
                                .flatMap(List::stream)
                                .toList(),
                            TypeKind.BOOLEAN,
                            (values, context) -> {
                              List<Object> arguments = new ArrayList<>(List.of(values));
                              if (role.isEmpty()) {
                                arguments.addFirst((long) CurrentRole.getId(context));
                              }
                              return context
                                  .getAttachment(CatalogAccess.class)
                                  .hasPrivilege(name, arguments, context);
                            })));
      }
    }
  }
}
