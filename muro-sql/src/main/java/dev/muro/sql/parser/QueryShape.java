package dev.muro.sql.parser;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query string without the literals that a parameter of the same type could replace. Those are
 * the operands of comparisons, sums and CASE, and the elements of IN, VALUES and a lone call.
 * Elsewhere a literal can be syntax, as in {@code ORDER BY 1} or {@code varchar(10)}.
 *
 * @param key equal for strings that differ only in the values of those literals
 * @param statements the text of each statement
 * @param statementStarts the offset of each statement in the query string
 */
public record QueryShape(
    String key, List<Literal> literals, List<String> statements, List<Integer> statementStarts) {
  private static final LongNames NO_LONG_NAMES = new LongNames(Catalog.EMPTY);
  private static final Set<String> DATA_KEYWORDS =
      Set.of("select", "insert", "update", "delete", "with", "call");
  private static final Set<String> SESSION_KEYWORDS =
      Set.of("begin", "start", "commit", "end", "rollback", "savepoint", "release", "set");
  private static final Set<String> OPERAND_PREFIXES =
      Set.of("=", "<>", "<", "<=", ">", ">=", "+", "between", "and", "when", "then", "else");

  /**
   * One literal, with its sign.
   *
   * @param type unknown for a string
   * @param start its offset in the text of its statement
   */
  public record Literal(String value, SqlType type, int statementIndex, int start, int end) {}

  /** Returns null if {@code sql} has no such literal, has a parameter, or changes the schema. */
  public static @Nullable QueryShape find(String sql) {
    List<Token> tokens = Lexer.tokenize(sql, NO_LONG_NAMES);
    StringBuilder key = new StringBuilder(sql.length());
    List<Literal> literals = new ArrayList<>();
    List<String> statements = new ArrayList<>(1);
    List<Integer> starts = new ArrayList<>(1);
    int copiedEnd = 0;
    for (int first = 0, end = 0; first < tokens.size(); first = ++end) {
      while (tokens.get(end).kind() != Kind.END && !tokens.get(end).is(";")) {
        Token token = tokens.get(end++);
        if (token.kind() == Kind.PARAMETER || !token.text().equals(token.fullText())) {
          return null;
        }
      }
      Token keyword = tokens.get(first);
      if (end > first && isAmong(keyword, DATA_KEYWORDS)) {
        for (Literal literal : findLiterals(tokens.subList(first, end + 1), statements.size())) {
          appendPlaceholder(
              key.append(sql, copiedEnd, keyword.start() + literal.start()), literal.type());
          copiedEnd = keyword.start() + literal.end();
          literals.add(literal);
        }
      } else if (end > first && !isAmong(keyword, SESSION_KEYWORDS)) {
        return null;
      }
      if (end > first) {
        statements.add(sql.substring(keyword.start(), tokens.get(end - 1).end()));
        starts.add(keyword.start());
      }
    }
    return literals.isEmpty()
        ? null
        : new QueryShape(
            key.append(sql, copiedEnd, sql.length()).toString(), literals, statements, starts);
  }

  /** No query string contains a NUL. */
  static void appendPlaceholder(StringBuilder key, SqlType type) {
    key.append('\0').append(type.kind().ordinal()).append('\0');
  }

  /** Returns a statement with {@code $1} and so on for {@code replaced}, some of its literals. */
  public String replaceLiterals(int statementIndex, List<Literal> replaced) {
    StringBuilder text = new StringBuilder(statements.get(statementIndex));
    for (int index = replaced.size() - 1; index >= 0; index--) {
      text.replace(
          replaced.get(index).start(), replaced.get(index).end(), " $" + (index + 1) + " ");
    }
    return text.toString();
  }

  /** {@code tokens} are those of one statement, and the one that ends it. */
  private static List<Literal> findLiterals(List<Token> tokens, int statementIndex) {
    List<Literal> literals = new ArrayList<>();
    int offset = tokens.getFirst().start();
    // For each depth of parentheses, whether the open or the last one encloses a list of values.
    BitSet valueLists = new BitSet();
    int depth = 0;
    for (int index = 1; index < tokens.size() - 1 && depth >= 0; index++) {
      Token token = tokens.get(index);
      if (token.is("(") || token.is("[")) {
        depth++;
        valueLists.set(depth, token.is("(") && opensValueList(tokens, index, depth, valueLists));
      } else if (token.is(")") || token.is("]")) {
        depth--;
      } else if (token.kind() == Kind.WORD && isAmong(token, DATA_KEYWORDS)) {
        valueLists.clear(depth);
      } else if (token.kind() == Kind.STRING || token.kind() == Kind.NUMBER) {
        boolean hasSign =
            token.kind() == Kind.NUMBER
                && tokens.get(index - 1).is("-")
                && !tokens.get(index + 1).is("::")
                && precedesValue(tokens.get(index - 2), valueLists.get(depth));
        if (hasSign
            || precedesValue(tokens.get(index - 1), valueLists.get(depth))
            || (tokens.get(index - 1).is("-") && endsOperand(tokens.get(index - 2)))) {
          String value = hasSign ? "-" + token.text() : token.text();
          literals.add(
              new Literal(
                  value,
                  token.kind() == Kind.STRING
                      ? SqlType.UNKNOWN
                      : Expr.NumberLiteral.findType(value),
                  statementIndex,
                  tokens.get(hasSign ? index - 1 : index).start() - offset,
                  token.end() - offset));
        }
      }
    }
    return literals;
  }

  private static boolean opensValueList(
      List<Token> tokens, int index, int depth, BitSet valueLists) {
    Token previous = tokens.get(index - 1);
    if (previous.is(",") || previous.is("(")) {
      // A further row of VALUES, or a row in a list.
      return valueLists.get(depth - 1)
          || (previous.is(",") && tokens.get(index - 2).is(")") && valueLists.get(depth));
    }
    boolean isLoneCall =
        previous.isIdentifier()
            && (index == 2 || (index == 4 && tokens.get(1).is("*") && tokens.get(2).is("from")))
            && (tokens.getFirst().is("call") || tokens.getFirst().is("select"));
    return previous.is("in") || previous.is("values") || isLoneCall;
  }

  private static boolean precedesValue(Token token, boolean isInValueList) {
    return isAmong(token, OPERAND_PREFIXES) || (isInValueList && (token.is("(") || token.is(",")));
  }

  private static boolean endsOperand(Token token) {
    return token.is(")") || (token.isIdentifier() && !token.is("by"));
  }

  private static boolean isAmong(Token token, Set<String> texts) {
    return (token.kind() == Kind.WORD || token.kind() == Kind.OPERATOR)
        && texts.contains(token.text());
  }
}
