# The SQL front end

## Problem

The planner prices joins across sites. A subquery that runs once per row would make a wide-area trip per row that the
cost model never sees. So the planner should get only relational operators, and the front end must remove subqueries
without changing NULL or empty-set semantics.

## Parser: recursive descent

The design had already ruled out Calcite, JSqlParser and ShardingSphere, and left ANTLR or recursive descent. ANTLR was
not built. Recursive descent needs no generator or runtime, and lets each unsupported clause fail at its keyword with
0A000 and a name. The grammar needs unbounded lookahead in one place: `((SELECT 1) + 1)` against `((SELECT 1) UNION
...)`. Backtracking there is exponential in the nesting, so `TokenStream.isAtParenthesizedQuery` scans to the matching
parenthesis instead.

## Column ids inside the binder

The first sketch used column indexes throughout, with reserved index ranges for outer references, aggregates and
subquery results. Every join would have shifted them. The binder instead gives each column a statement-wide id, and
`Relation` converts ids to indexes when it creates an operator. That made three things small:

- An outer reference is an id below the subquery's first id. No depth counter is needed.
- A correlation that cannot be planned is an id missing from the input, which is 0A000 and not a wrong column.
- A right join is a left join with swapped inputs and no reordering projection.

## Decorrelation

| Option | Verdict |
|---|---|
| An apply operator, executed per row | Not built: hides trips from the cost model, and needs a second execution mode. |
| Only move correlated conjuncts into the join | Hash joins and lookups work, but it cannot do `(SELECT count(*) ... WHERE y.a < x.a)` or references two levels up. |
| Always join with the distinct outer values | General, but reads the outer query twice and joins back with a null-safe condition that is no hash key. |

The binder uses the second where it is equivalent and falls back to the third. A correlated aggregate without GROUP BY
evaluates its select list and HAVING above the join, with counts defaulting to 0; otherwise outer rows without matches
get NULL for `count(*) + 1`. A correlated LIMIT needs a per-key top-n operator, which does not exist, and is 0A000.

## Checking

141 statements were run on PostgreSQL 15.18 and their column names, types, rows or SQLSTATEs recorded. A nested-loop
executor in the tests runs the bound plans. At the first run 139 agreed. The other two:

- `a = b IS TRUE` was named `case`, because the parser rewrote it to CASE. It now has its own node.
- `interval '1' day` has a type modifier in PostgreSQL that `SqlType` cannot hold. The value agrees. The case now casts
  to plain `interval`, and docs/reference/sql.md lists the difference.

30,000 seeded one-word mutations of those statements raise nothing but SQLSTATE errors.

A one-off run compared 4,000 generated queries with subqueries up to two levels deep (scalar, EXISTS, IN and NOT IN,
correlated, with grouping, outer joins and NULLs). PostgreSQL answered 3,693. Of those, 3,684 gave the same rows and none
gave different rows. Nine failed with 21000 where PostgreSQL did not: a join evaluates a scalar subquery for every row,
whereas PostgreSQL can skip it behind OR, CASE or an early exit. That is the price of having no apply operator.

## Wrong guess: a depth limit in the parser bounds the tree

It does not. The parser reads a left operand before it knows how long the chain above it is, so 90 parentheses, each
followed by 90 additions, stay under a limit of 200 and give a tree 8,100 deep. The binder now counts depth too. It
also counts nodes and operators, because BETWEEN, NULLIF and inlined WITH queries double their input at each level.
