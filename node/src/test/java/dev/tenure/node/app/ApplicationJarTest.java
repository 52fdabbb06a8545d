package dev.tenure.node.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Codec;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectType;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.turn.HostEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationJarTest {
  @TempDir Path directory;

  @ObjectType(value = "valid", schemaVersion = 3, access = AccessRule.Public.class)
  public static final class Valid implements DurableObject {}

  @ObjectType("valid")
  public static final class Duplicate implements DurableObject {}

  @ObjectType("unconstructible")
  public record Unconstructible(String name) implements DurableObject {}

  @Test
  void loadsTypesAndPagesApartFromTheHostAndFromTheFile() throws IOException {
    Path path = writeJar(Valid.class);
    ApplicationJar jar = ApplicationJar.load(path, HostEnvironment.EMPTY);
    Files.delete(path);

    ObjectDefinition definition = jar.getApplication().findDefinition("valid").orElseThrow();
    ClassLoader loader = definition.factory().apply(null).getClass().getClassLoader();
    assertThat(definition.schemaVersion()).isEqualTo(3);
    assertThat(definition.accessRule()).isInstanceOf(AccessRule.Public.class);
    assertThat(loader.getResourceAsStream("public/index.html")).hasContent("page");
    assertThatThrownBy(() -> loader.loadClass(HostEnvironment.class.getName()))
        .isInstanceOf(ClassNotFoundException.class);
    assertThat(jar.findPage("/").orElseThrow().headers())
        .contains(entry("content-type", "text/html; charset=utf-8"));
    assertThat(jar.findPage("/../public/index.html")).isEmpty();
  }

  @Test
  void namesTheCauseIfAJarIsNotAnApplication() throws IOException {
    assertLoadFails(directory.resolve("absent.jar"), "does not exist");
    assertLoadFails(Files.writeString(directory.resolve("text.jar"), "text"), "text.jar");
    assertLoadFails(writeJar(), "no class has the annotation @ObjectType");
    assertLoadFails(writeJar(Valid.class, Duplicate.class), "defined twice: valid");
    assertLoadFails(
        writeJar(Unconstructible.class), "needs a constructor that takes ObjectContext");
  }

  private static void assertLoadFails(Path path, String expectedMessage) {
    assertThatThrownBy(() -> ApplicationJar.load(path, HostEnvironment.EMPTY))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Path writeJar(Class<?>... classes) throws IOException {
    Path path = directory.resolve("application.jar");
    try (var zip = new ZipOutputStream(Files.newOutputStream(path))) {
      zip.putNextEntry(new ZipEntry("public/index.html"));
      zip.write(Codec.STRING.encode("page"));
      for (Class<?> each : classes) {
        String name = each.getName().replace('.', '/') + ".class";
        zip.putNextEntry(new ZipEntry(name));
        try (var input = each.getClassLoader().getResourceAsStream(name)) {
          input.transferTo(zip);
        }
      }
    }
    return path;
  }
}
