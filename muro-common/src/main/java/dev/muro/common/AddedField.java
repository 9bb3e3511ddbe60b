package dev.muro.common;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that a stored record gained after its first release. Such components come last.
 * In older data they decode as null if {@code @Nullable}, and otherwise as zero, false, empty or
 * the first enum constant.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface AddedField {}
