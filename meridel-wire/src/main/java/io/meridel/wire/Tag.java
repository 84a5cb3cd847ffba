package io.meridel.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The number that identifies a subtype of a sealed interface on the wire and on disk. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** Returns the number, which is unique among the subtypes and never changes. */
  int value();
}
