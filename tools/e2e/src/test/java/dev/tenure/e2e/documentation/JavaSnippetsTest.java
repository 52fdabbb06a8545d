package dev.tenure.e2e.documentation;

import static dev.tenure.e2e.documentation.JavaSnippet.ROOT_DIRECTORY;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compiles the Java snippets of each page together. A snippet is a whole file, types, members of a
 * {@code DurableObject}, or statements. The last two can use {@link #FIELDS}.
 */
class JavaSnippetsTest {
  private static final String IMPORTS =
      """
      import static org.junit.jupiter.api.Assertions.*;
      import dev.tenure.api.*; import dev.tenure.client.*; import dev.tenure.testkit.*;
      import java.net.URI; import java.time.*; import java.util.*; import java.util.concurrent.*;
      import org.junit.jupiter.api.Test;
      """;
  private static final String FIELDS =
      "ObjectContext context; Storage storage; Connection connection;";
  private static final Pattern MEMBER =
      Pattern.compile("(?m)^(@Override|@Test|public |private |static )");

  static List<Path> findPagesWithSnippets() throws IOException {
    var pages = new ArrayList<Path>();
    try (Stream<Path> rootFiles = Files.list(ROOT_DIRECTORY);
        Stream<Path> files = Files.walk(ROOT_DIRECTORY.resolve("docs"))) {
      for (Path file : Stream.concat(rootFiles, files).toList()) {
        if (file.toString().endsWith(".md") && !JavaSnippet.readAll(file).isEmpty()) {
          pages.add(file);
        }
      }
    }
    return pages;
  }

  @ParameterizedTest
  @MethodSource("findPagesWithSnippets")
  void compilesEverySnippet(Path page, @TempDir Path directory) throws IOException {
    var arguments = new ArrayList<>(List.of("-proc:none", "-d", directory.toString()));
    for (JavaSnippet snippet : JavaSnippet.readAll(page)) {
      String name = snippet.findTypeName().orElse("Snippet" + arguments.size());
      arguments.add(
          Files.writeString(directory.resolve(name + ".java"), createSource(snippet, name))
              .toString());
    }
    var messages = new ByteArrayOutputStream();

    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, messages, messages, arguments.toArray(String[]::new));

    assertThat(exitCode).as("%s:%n%s", page, messages.toString(StandardCharsets.UTF_8)).isZero();
  }

  private static String createSource(JavaSnippet snippet, String className) {
    if (snippet.code().startsWith("package ")) {
      return snippet.code();
    }
    String imports =
        snippet.code().lines().filter(line -> line.startsWith("import ")).collect(joining("\n"));
    String body = snippet.code().replaceAll("(?m)^import .*$", "");
    if (snippet.findTypeName().isPresent()) {
      return IMPORTS + imports + body;
    }
    String members =
        MEMBER.matcher(body).find() ? body : "void run() throws Exception {\n" + body + "}";
    return "%s%s\nclass %s implements DurableObject { %s\n%s}"
        .formatted(IMPORTS, imports, className, FIELDS, members);
  }
}
