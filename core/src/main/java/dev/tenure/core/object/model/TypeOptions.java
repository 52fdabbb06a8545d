package dev.tenure.core.object.model;

import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Restore;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * What the host does only for the types that ask for it.
 *
 * @param keptOnRestore the prefixes of the keys that a restore leaves unchanged, sorted
 * @param handlesRestore whether the type implements {@link DurableObject#onRestore}
 * @param tracksConnections whether it implements {@link DurableObject#onConnectionLost}
 */
public record TypeOptions(
    List<String> keptOnRestore, boolean handlesRestore, boolean tracksConnections) {
  public static final TypeOptions NONE = new TypeOptions(List.of(), false, false);

  public TypeOptions {
    for (String prefix : keptOnRestore) {
      if (prefix.isEmpty() || !StandardCharsets.UTF_8.newEncoder().canEncode(prefix)) {
        throw new IllegalArgumentException(
            "keptOnRestore needs non-empty prefixes without an unpaired surrogate, got '%s'"
                .formatted(prefix));
      }
    }
    keptOnRestore = keptOnRestore.stream().sorted().toList();
  }

  static TypeOptions fromClass(Class<?> objectClass, ObjectType annotation) {
    return new TypeOptions(
        List.of(annotation.keptOnRestore()),
        overridesHandler(objectClass, "onRestore", Restore.class),
        overridesHandler(objectClass, "onConnectionLost", long.class));
  }

  private static boolean overridesHandler(
      Class<?> objectClass, String name, Class<?> parameterType) {
    try {
      return objectClass.getMethod(name, parameterType).getDeclaringClass() != DurableObject.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(objectClass.getName() + " has no method " + name, e);
    }
  }
}
