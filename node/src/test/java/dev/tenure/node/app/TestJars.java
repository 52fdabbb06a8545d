package dev.tenure.node.app;

import dev.tenure.api.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds application jars from test classes. */
public final class TestJars {
  private TestJars() {}

  public static Path writeJar(Path directory, Class<?>... classes) throws IOException {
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
