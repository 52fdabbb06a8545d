package dev.tenure.node.app;

import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Optional;

/** The common methods of the JDK whose last argument is the length of an array that they create. */
final class JdkAllocations {
  private JdkAllocations() {}

  /** Returns the kind of that array's elements, or nothing for any other {@code call}. */
  static Optional<TypeKind> findElementKind(InvokeInstruction call) {
    List<ClassDesc> parameters = call.typeSymbol().parameterList();
    if (parameters.isEmpty() || !parameters.getLast().equals(CD_int)) {
      return Optional.empty();
    }
    return switch (call.owner().asInternalName() + "." + call.name().stringValue()) {
      case "java/nio/ByteBuffer.allocate",
          "java/io/ByteArrayOutputStream.<init>",
          "java/lang/StringBuilder.<init>",
          "java/lang/StringBuffer.<init>" ->
          Optional.of(TypeKind.BYTE);
      case "java/util/ArrayList.<init>",
          "java/util/ArrayDeque.<init>",
          "java/util/PriorityQueue.<init>",
          "java/util/HashMap.<init>",
          "java/util/HashSet.<init>",
          "java/util/LinkedHashMap.<init>",
          "java/util/LinkedHashSet.<init>" ->
          Optional.of(TypeKind.REFERENCE);
      case "java/util/Arrays.copyOf" ->
          Optional.of(TypeKind.from(parameters.getFirst().componentType()));
      default -> Optional.empty();
    };
  }
}
