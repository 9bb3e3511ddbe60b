/** The ledger workload's data and audits, as SQL and as the model that predicts their results. */
@NullMarked
package dev.muro.check.ledger;

import org.jspecify.annotations.NullMarked;
