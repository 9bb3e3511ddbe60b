package dev.muro.catalog;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;

/** The immutable objects of a {@link Catalog}, which remembers those of each type. Thread-safe. */
final class SchemaObjectList extends AbstractList<SchemaObject> implements RandomAccess {
  private final List<SchemaObject> objects;
  private final Map<Class<?>, List<?>> objectsByType = new ConcurrentHashMap<>();

  private SchemaObjectList(List<SchemaObject> objects) {
    this.objects = List.copyOf(objects);
  }

  static SchemaObjectList of(List<SchemaObject> objects) {
    return objects instanceof SchemaObjectList list ? list : new SchemaObjectList(objects);
  }

  @Override
  public SchemaObject get(int index) {
    return objects.get(index);
  }

  @Override
  public int size() {
    return objects.size();
  }

  @SuppressWarnings("unchecked") // The list of each type has only elements of that type.
  <T extends SchemaObject> List<T> listByType(Class<T> type) {
    List<?> matches = objectsByType.get(type);
    if (matches == null) {
      matches = objects.stream().filter(type::isInstance).toList();
      objectsByType.put(type, matches);
    }
    return (List<T>) matches;
  }
}
