/**
 * Interprets user-defined functions and procedures. The caller plans and runs their SQL statements.
 */
package dev.muro.exec.routine;
