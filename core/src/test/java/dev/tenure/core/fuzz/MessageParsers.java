package dev.tenure.core.fuzz;

import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tenure.wire.ByteReader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every static read or decode method of the core that takes only bytes, which includes the peer
 * messages. They are found by reflection, so a new one is fuzzed without being listed.
 */
final class MessageParsers {
  private MessageParsers() {}

  /** Returns a target whose first input byte selects the parser. */
  static FuzzTarget createTarget() {
    List<Method> parsers =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("dev.tenure.core")
                .stream()
                .flatMap(type -> type.getMethods().stream())
                .filter(method -> method.getName().matches("(read|decode).*"))
                .sorted(Comparator.comparing(JavaMethod::getFullName))
                .map(JavaMethod::reflect)
                .filter(MessageParsers::takesOnlyBytes)
                .toList();
    parsers.forEach(parser -> parser.setAccessible(true));
    return new FuzzTarget(
        "messages",
        IntStream.range(0, parsers.size()).mapToObj(MessageParsers::createSeed).toList(),
        input -> {
          var reader = new ByteReader(input);
          invokeParser(parsers.get(reader.readByte() % parsers.size()), reader);
        });
  }

  private static byte[] createSeed(int parserIndex) {
    byte[] seed = new byte[96];
    seed[0] = (byte) parserIndex;
    return seed;
  }

  private static boolean takesOnlyBytes(Method method) {
    return Modifier.isStatic(method.getModifiers())
        && !Modifier.isPrivate(method.getModifiers())
        && method.getParameterCount() == 1
        && List.of(ByteReader.class, byte[].class).contains(method.getParameterTypes()[0]);
  }

  private static void invokeParser(Method parser, ByteReader reader) {
    Object argument =
        parser.getParameterTypes()[0] == byte[].class
            ? reader.readRaw(reader.getRemaining())
            : reader;
    try {
      parser.invoke(null, argument);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new AssertionError(parser + " failed", e);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + parser, e);
    }
  }
}
