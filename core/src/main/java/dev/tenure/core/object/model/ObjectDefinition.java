package dev.tenure.core.object.model;

import dev.tenure.api.AccessRule;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Environment;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.ObjectType;
import dev.tenure.api.TaskRunner;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The code of one object type.
 *
 * @param accessRule null if the type has not chosen one
 */
public record ObjectDefinition(
    String type,
    int schemaVersion,
    Function<ObjectContext, DurableObject> factory,
    @Nullable AccessRule accessRule,
    @Nullable TaskRunner taskRunner,
    TypeOptions options) {

  public ObjectDefinition {
    var _ = new ObjectId(type, "name");
    if (schemaVersion < 1) {
      throw new IllegalArgumentException("schemaVersion must be >= 1, got " + schemaVersion);
    }
  }

  public ObjectDefinition(
      String type,
      int schemaVersion,
      Function<ObjectContext, DurableObject> factory,
      @Nullable AccessRule accessRule,
      @Nullable TaskRunner taskRunner) {
    this(type, schemaVersion, factory, accessRule, taskRunner, TypeOptions.NONE);
  }

  /** Defines a public type of schema version 1 without tasks. */
  public static ObjectDefinition of(String type, Function<ObjectContext, DurableObject> factory) {
    return new ObjectDefinition(type, 1, factory, new AccessRule.Public(), null);
  }

  /**
   * Reads the {@link ObjectType} of {@code objectClass}, and creates its access rule and task
   * runner. Throws {@link IllegalArgumentException} if the class is not a valid object type.
   */
  public static ObjectDefinition fromClass(Class<?> objectClass, Environment environment) {
    try {
      ObjectType annotation = objectClass.getAnnotation(ObjectType.class);
      if (annotation == null
          || !DurableObject.class.isAssignableFrom(objectClass)
          || Modifier.isAbstract(objectClass.getModifiers())) {
        throw new IllegalArgumentException(
            "expected a concrete DurableObject class with @ObjectType");
      }
      var constructor =
          findConstructor(objectClass.asSubclass(DurableObject.class), ObjectContext.class);
      return new ObjectDefinition(
          annotation.value(),
          annotation.schemaVersion(),
          context -> instantiate(constructor, context),
          annotation.access() == AccessRule.class
              ? null
              : createService(annotation.access(), environment),
          annotation.tasks() == TaskRunner.class
              ? null
              : createService(annotation.tasks(), environment),
          TypeOptions.fromClass(objectClass, annotation));
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "invalid object type " + objectClass.getName() + ": " + e.getMessage(), e);
    }
  }

  private static <T> T createService(Class<T> serviceClass, Environment environment) {
    return instantiate(findConstructor(serviceClass, Environment.class), environment);
  }

  /** Finds the constructor that takes {@code parameterType}, or else the one that takes nothing. */
  private static <T> Constructor<T> findConstructor(Class<T> owner, Class<?> parameterType) {
    Constructor<T> constructor;
    try {
      constructor = owner.getDeclaredConstructor(parameterType);
    } catch (NoSuchMethodException _) {
      try {
        constructor = owner.getDeclaredConstructor();
      } catch (NoSuchMethodException e) {
        throw new IllegalArgumentException(
            "%s needs a constructor that takes %s or nothing"
                .formatted(owner.getName(), parameterType.getSimpleName()),
            e);
      }
    }
    constructor.setAccessible(true);
    return constructor;
  }

  private static <T> T instantiate(Constructor<T> constructor, Object argument) {
    try {
      return constructor.getParameterCount() == 0
          ? constructor.newInstance()
          : constructor.newInstance(argument);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(constructor + " threw " + e.getCause(), e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot call " + constructor, e);
    }
  }
}
