package dev.tenure.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a {@link DurableObject} class as the implementation of a type. The class needs a
 * constructor that takes an {@link ObjectContext}.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface ObjectType {
  /** The type's name in {@code /objects/TYPE/NAME}: lower-case letters, digits and hyphens. */
  String value();

  /** The version of the stored data, from 1. Raising it runs {@link DurableObject#onMigrate}. */
  int schemaVersion() default 1;

  /**
   * Who may reach objects of this type. Without a rule, only a node with {@code --allow-anonymous}
   * serves them.
   */
  Class<? extends AccessRule> access() default AccessRule.class;

  /** Runs the tasks that {@link ObjectContext#startTask} starts. */
  Class<? extends TaskRunner> tasks() default TaskRunner.class;

  /**
   * The prefixes of the keys that an operator's restore neither writes nor deletes, such as those
   * of an access list.
   */
  String[] keptOnRestore() default {};
}
