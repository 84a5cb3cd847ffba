package io.meridel.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a trailing component that a later release has added to a record that ends its input. Where
 * the input lacks it, it is 0, false, empty or the first constant. An older reader skips it in
 * {@link Codec#decodeKnown}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Appended {}
