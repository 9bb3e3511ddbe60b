package dev.muro.catalog.access;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** PostgreSQL's privileges, in the order of their letters in an ACL. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  EXECUTE('X'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c');

  public static final List<Privilege> OF_COLUMNS = List.of(INSERT, SELECT, UPDATE, REFERENCES);

  private final char letter;

  Privilege(char letter) {
    this.letter = letter;
  }

  /** Finds a privilege by its name in SQL, in any case. */
  public static Optional<Privilege> findByName(String name) {
    return name.equalsIgnoreCase("temp")
        ? Optional.of(TEMPORARY)
        : Stream.of(values())
            .filter(privilege -> privilege.name().equalsIgnoreCase(name))
            .findFirst();
  }

  public char getLetter() {
    return letter;
  }
}
