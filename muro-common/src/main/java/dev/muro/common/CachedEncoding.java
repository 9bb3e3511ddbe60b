package dev.muro.common;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a deeply immutable record whose instances are encoded many times, as parts of a value that
 * changes. Its codec remembers the bytes of recent instances. The format is unchanged.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface CachedEncoding {}
