package dev.tenure.simulation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Loads its own copy of the core and the simulation, with some of the core's sources patched. */
final class MutantLoader extends ClassLoader {
  private static final Path SOURCE_ROOT = Path.of("../core/src/main/java/dev/tenure/core");
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  /** Replaces {@code original}, which occurs once in the class if white space is ignored. */
  record Patch(String className, String original, String replacement) {}

  private final Map<String, ByteArrayOutputStream> patchedClasses = new HashMap<>();

  MutantLoader(List<Patch> patches) throws IOException {
    super(MutantLoader.class.getClassLoader());
    var sources = new LinkedHashMap<Path, String>();
    for (Patch patch : patches) {
      Path path = SOURCE_ROOT.resolve(patch.className().replace('.', '/') + ".java");
      sources.put(path, applyPatch(patch, sources.getOrDefault(path, Files.readString(path))));
    }
    compileSources(sources);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("dev.tenure.core.") && !name.startsWith("dev.tenure.simulation.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    ByteArrayOutputStream patched = patchedClasses.get(name);
    byte[] bytes = patched == null ? readOriginal(name) : patched.toByteArray();
    return defineClass(name, bytes, 0, bytes.length);
  }

  private byte[] readOriginal(String name) throws ClassNotFoundException {
    try (InputStream stream = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (stream == null) {
        throw new ClassNotFoundException(name);
      }
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static String applyPatch(Patch patch, String source) {
    String expression =
        TOKEN
            .matcher(patch.original())
            .results()
            .map(token -> Pattern.quote(token.group()))
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(expression).matcher(source);
    long matchCount = matcher.results().count();
    if (matchCount != 1) {
      throw new IllegalArgumentException(
          "the source has changed, so update the patch: %d matches of %s"
              .formatted(matchCount, patch));
    }
    return matcher.replaceFirst(Matcher.quoteReplacement(patch.replacement()));
  }

  private void compileSources(Map<Path, String> sources) throws IOException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    List<JavaFileObject> units =
        sources.entrySet().stream()
            .map(
                source ->
                    SimpleJavaFileObject.forSource(source.getKey().toUri(), source.getValue()))
            .toList();
    var messages = new StringWriter();
    try (var files =
        new ForwardingJavaFileManager<>(compiler.getStandardFileManager(null, null, null)) {
          @Override
          public JavaFileObject getJavaFileForOutput(
              Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
            return new SimpleJavaFileObject(URI.create("memory:/" + className), kind) {
              @Override
              public OutputStream openOutputStream() {
                return patchedClasses.computeIfAbsent(className, _ -> new ByteArrayOutputStream());
              }
            };
          }
        }) {
      if (!compiler.getTask(messages, files, null, List.of("-proc:none"), null, units).call()) {
        throw new IllegalArgumentException("a patch does not compile: " + messages);
      }
    }
  }
}
