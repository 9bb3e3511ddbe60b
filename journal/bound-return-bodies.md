# Binding `RETURN` bodies once

**Problem.** A `RETURN` body was stored as a string body. After two column renames it returned 9.9 instead of 1.5, and its table could be dropped.

| Option | Verdict |
|---|---|
| Store the bound plan | Makes every plan node a stored format. |
| Rewrite the text at each rename | Needs source ranges for every name, and a new column can still capture a parameter's name. |
| Store a `ViewDescriptor` in the routine (chosen) | Renames, overloads, the search path, time literals and drops use the code of views. |

Earlier releases kept no mark of the clause. Binding none of their routines would keep the wrong answer. The upgrade therefore binds each text that `RETURN` can have
produced, at the cost of also binding a string body with that exact text. It runs when an old catalog is decoded, so no schema change can precede it.
