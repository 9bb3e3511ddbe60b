package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.pgwire.engine.Engine;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.QueryShape;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.parser.StatementText;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one {@link QueryShape}, with a parameter for each literal that has had several
 * values. The others stay constants, so that the planner knows them. Immutable, except that a
 * statement can be rejected.
 */
final class QueryTemplate {
  /** One statement of the shape. */
  static final class Member {
    final ParsedStatement parsed;

    /** For each parameter, the index of its literal in the shape. */
    private final int[] literalIndexes;

    final List<SqlType> declaredTypes;

    /** Set once the statement has turned out to need its literals. */
    volatile boolean isRejected;

    private Member(ParsedStatement parsed, int[] literalIndexes, List<SqlType> declaredTypes) {
      this.parsed = parsed;
      this.literalIndexes = literalIndexes;
      this.declaredTypes = declaredTypes;
    }
  }

  /** The values of the parameters of {@code member} in one query string. */
  record Arguments(Member member, List<String> values) {}

  /** For each literal its only value so far, or null if it is a parameter. */
  private final @Nullable String[] constants;

  /** Empty while the shape has had only one query string. */
  private final List<Member> members;

  private QueryTemplate(@Nullable String[] constants, List<Member> members) {
    this.constants = constants;
    this.members = members;
  }

  /** Returns the template for the first query string of its shape. */
  static QueryTemplate of(QueryShape shape) {
    return new QueryTemplate(
        shape.literals().stream().map(QueryShape.Literal::value).toArray(String[]::new), List.of());
  }

  /** Returns whether {@link #instantiate} accepts {@code shape}, which has this template's key. */
  boolean matches(QueryShape shape) {
    for (int index = 0; index < constants.length; index++) {
      if (constants[index] != null
          && !shape.literals().get(index).value().equals(constants[index])) {
        return false;
      }
    }
    return !members.isEmpty();
  }

  /** Returns a template that also matches {@code shape}, whose statements are {@code parsed}. */
  QueryTemplate generalize(
      QueryShape shape, List<ParsedStatement> parsed, Engine engine, LongConsumer growthListener) {
    List<QueryShape.Literal> literals = shape.literals();
    @Nullable String[] newConstants = constants.clone();
    Arrays.setAll(
        newConstants,
        index -> literals.get(index).value().equals(constants[index]) ? constants[index] : null);
    List<Member> newMembers = new ArrayList<>();
    for (ParsedStatement statement : parsed) {
      int statementIndex = newMembers.size();
      int[] indexes =
          IntStream.range(0, newConstants.length)
              .filter(index -> newConstants[index] == null)
              .filter(index -> literals.get(index).statementIndex() == statementIndex)
              .toArray();
      List<QueryShape.Literal> replaced = Arrays.stream(indexes).mapToObj(literals::get).toList();
      SourceStatement source =
          replaced.isEmpty()
              ? null
              : tryParse(shape.replaceLiterals(statementIndex, replaced), statement.getSource());
      Member member =
          new Member(
              source == null ? statement : new ParsedStatement(source, engine, growthListener),
              indexes,
              replaced.stream().map(QueryShape.Literal::type).toList());
      member.isRejected = source == null;
      newMembers.add(member);
    }
    return new QueryTemplate(newConstants, newMembers);
  }

  /** Returns null unless {@code sql} is a statement that can have parameters. */
  private static @Nullable SourceStatement tryParse(String sql, SourceStatement original) {
    try {
      Statement syntax = SqlParser.parse(sql).getFirst();
      // The statistics of statements group it with the original.
      return syntax instanceof Statement.Select
              || syntax instanceof Statement.Call
              || TransactionLookahead.isRowChange(syntax)
          ? new SourceStatement(
              syntax, new StatementText(sql, original.text().normalized()), List.of())
          : null;
    } catch (MuroException _) {
      return null;
    }
  }

  /** Returns the statements of {@code shape}, each of which is parsed only if that is needed. */
  List<ParsedStatement> instantiate(QueryShape shape, Engine engine) {
    List<ParsedStatement> statements = new ArrayList<>(members.size());
    for (Member member : members) {
      String sql = shape.statements().get(statements.size());
      List<String> values = new ArrayList<>(member.literalIndexes.length);
      for (int index : member.literalIndexes) {
        values.add(shape.literals().get(index).value());
      }
      statements.add(
          values.isEmpty()
              ? member.parsed
              : new ParsedStatement(sql, new Arguments(member, values), engine));
    }
    return statements;
  }

  /** Returns whether no statement with a varying literal can have parameters. */
  boolean isUseless() {
    for (Member member : members) {
      if (!member.isRejected) {
        return false;
      }
    }
    return true;
  }

  List<ParsedStatement> listStatements() {
    return members.stream().map(member -> member.parsed).toList();
  }
}
