package dev.tenure.core.object.actor;

import dev.tenure.api.Environment;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.turn.HostEnvironment;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The object types that a node hosts. It is immutable, and usable from any thread. */
public final class Application {
  private final String version;
  private final Environment environment;
  private final Map<String, ObjectDefinition> definitions = new TreeMap<>();

  /** {@code version} identifies the code in leases and status output, such as a jar's digest. */
  public Application(String version, Environment environment, List<ObjectDefinition> definitions) {
    this.version = version;
    this.environment = environment;
    for (ObjectDefinition definition : definitions) {
      if (this.definitions.put(definition.type(), definition) != null) {
        throw new IllegalArgumentException("object type is defined twice: " + definition.type());
      }
    }
  }

  /** Creates an application without settings. */
  public static Application of(ObjectDefinition... definitions) {
    return new Application("embedded", HostEnvironment.EMPTY, List.of(definitions));
  }

  /** Creates an application from classes that have {@link dev.tenure.api.ObjectType}. */
  public static Application fromClasses(
      String version, Environment environment, Class<?>... objectClasses) {
    return new Application(
        version,
        environment,
        Arrays.stream(objectClasses)
            .map(objectClass -> ObjectDefinition.fromClass(objectClass, environment))
            .toList());
  }

  public String getVersion() {
    return version;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Optional<ObjectDefinition> findDefinition(String type) {
    return Optional.ofNullable(definitions.get(type));
  }

  /** Returns the definitions in the order of their type names. */
  public Collection<ObjectDefinition> getDefinitions() {
    return Collections.unmodifiableCollection(definitions.values());
  }

  /** Returns each type's schema version, in the order of the type names. */
  public Map<String, Integer> getSchemaVersions() {
    var versions = new TreeMap<String, Integer>();
    definitions.forEach((type, definition) -> versions.put(type, definition.schemaVersion()));
    return versions;
  }
}
