package dev.tenure.node.app;

import dev.tenure.api.Environment;
import dev.tenure.api.ObjectType;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * An application jar or TypeScript bundle: its object types and its static pages.
 *
 * <p>Invariant: the jar is read whole at load time, so that a rebuild cannot change the code of a
 * running node. Thread: immutable.
 */
public final class ApplicationJar {
  private static final String PAGE_DIRECTORY = "public/";
  private static final String NODE_LIST_ENTRY = PAGE_DIRECTORY + "tenure-nodes.json";
  private static final String CLASS_SUFFIX = ".class";

  private final Map<String, byte[]> entries;
  private final Application application;

  private ApplicationJar(Map<String, byte[]> entries, Application application) {
    this.entries = entries;
    this.application = application;
  }

  /** Loads {@code jarPath}. The message of the exception names the jar and the cause. */
  public static ApplicationJar load(Path jarPath, Environment environment) throws IOException {
    return load(jarPath, environment, _ -> true, null);
  }

  /** Whether {@code path} is an archive that has {@code entryName}. */
  public static boolean hasEntry(Path path, String entryName) {
    try (var zip = new ZipFile(path.toFile())) {
      return zip.getEntry(entryName) != null;
    } catch (IOException _) {
      // Loading it reports the cause.
      return false;
    }
  }

  /**
   * Loads a jar or a bundle.
   *
   * @param isNeeded selects, by their names, the entries that are read into memory
   * @param scriptReader returns the types of a bundle from its files; null for a jar
   */
  public static ApplicationJar load(
      Path jarPath,
      Environment environment,
      Predicate<String> isNeeded,
      @Nullable Function<Map<String, byte[]>, List<ObjectDefinition>> scriptReader)
      throws IOException {
    if (Files.isDirectory(jarPath)) {
      throw new IOException(
          "the application %s is a directory; tenure build makes a bundle of it"
              .formatted(jarPath));
    } else if (!Files.isRegularFile(jarPath)) {
      throw new IOException("application jar does not exist: " + jarPath);
    }
    try {
      Map<String, byte[]> entries = readEntries(jarPath, isNeeded);
      String version = computeVersion(entries);

      Application application =
          scriptReader != null
              ? new Application(version, environment, scriptReader.apply(entries))
              : Application.fromClasses(version, environment, loadObjectClasses(entries));
      entries.putIfAbsent(NODE_LIST_ENTRY, encodeNodeList(environment));
      return new ApplicationJar(entries, application);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("cannot load application " + jarPath + ": " + e.getMessage(), e);
    } catch (ClassNotFoundException | LinkageError e) {
      throw new IOException(
          "cannot load application %s: %s (the jar must include its dependencies)"
              .formatted(jarPath, e),
          e);
    }
  }

  public Application getApplication() {
    return application;
  }

  /**
   * Returns the file of the jar's {@code public/} directory for a decoded URL path, or its {@code
   * index.html} if the path ends with a slash.
   */
  public Optional<StaticPage> findPage(String urlPath) {
    String name = PAGE_DIRECTORY + (urlPath.startsWith("/") ? urlPath.substring(1) : urlPath);
    String fileName = name.endsWith("/") ? name + "index.html" : name;
    return Optional.ofNullable(entries.get(fileName)).map(body -> StaticPage.of(fileName, body));
  }

  /** As a static page, the list is available while no object can be activated. */
  private static byte[] encodeNodeList(Environment environment) {
    String[] urls =
        environment
            .getSetting("tenure.node-urls")
            .map(list -> list.split(","))
            .orElse(new String[0]);
    return JsonMapper.shared().writeValueAsBytes(urls);
  }

  public static Map<String, byte[]> readEntries(Path jarPath, Predicate<String> isNeeded)
      throws IOException {
    var entries = new HashMap<String, byte[]>();
    try (var zip = new ZipFile(jarPath.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (!entry.isDirectory() && isNeeded.test(entry.getName())) {
          try (InputStream input = zip.getInputStream(entry)) {
            entries.put(entry.getName(), input.readAllBytes());
          }
        }
      }
    }
    return entries;
  }

  private static Class<?>[] loadObjectClasses(Map<String, byte[]> entries)
      throws ClassNotFoundException {
    var loader = new ApplicationClassLoader(entries);
    List<Class<?>> objectClasses = new ArrayList<>();
    for (var entry : new TreeMap<>(entries).entrySet()) {
      String name = entry.getKey();
      if (name.endsWith(CLASS_SUFFIX)
          && !name.startsWith("META-INF/")
          && hasObjectType(entry.getValue())) {
        String binaryName = name.substring(0, name.length() - CLASS_SUFFIX.length());
        objectClasses.add(loader.loadClass(binaryName.replace('/', '.')));
      }
    }
    if (objectClasses.isEmpty()) {
      throw new IllegalArgumentException("no class has the annotation @ObjectType");
    }
    return objectClasses.toArray(Class<?>[]::new);
  }

  /** Reads the class file instead of loading it: a library's optional dependency may be absent. */
  private static boolean hasObjectType(byte[] classBytes) {
    return ClassFile.of()
        .parse(classBytes)
        .findAttribute(Attributes.runtimeVisibleAnnotations())
        .stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(
            annotation -> annotation.className().equalsString(ObjectType.class.descriptorString()));
  }

  private static String computeVersion(Map<String, byte[]> entries) {
    var checksum = new CRC32C();
    new TreeMap<>(entries).values().forEach(checksum::update);
    return "%08x".formatted(checksum.getValue());
  }
}
