package dev.muro.table;

import dev.muro.types.EvaluationContext;

/** A decoded operation. Its encoding has these components in order, and the arguments as a row. */
record RowOperation(
    Increments increments, CompiledRowProgram program, EvaluationContext arguments) {}
