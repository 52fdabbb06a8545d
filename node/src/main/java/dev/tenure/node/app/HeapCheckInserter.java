package dev.tenure.node.app;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the calls of {@link HeapGuard} to one method: at its start, before each backward branch, and
 * before each new array, also one of a {@link JdkAllocations} method.
 *
 * <p>Invariant: the added code leaves the stack and the locals as they were. The original stack map
 * frames therefore stay valid, and no other class has to be resolved to compute new ones.
 */
final class HeapCheckInserter implements CodeTransform {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapCheckInserter.class);
  private static final ClassDesc GUARD = ClassDesc.of(HeapGuard.class.getName());
  private static final MethodTypeDesc CHECK_ARRAY_TYPE = MethodTypeDesc.of(CD_void, CD_int, CD_int);
  private static final ClassFile CLASS_FILE =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

  private final CodeModel code;
  private final Set<Label> passedLabels = new HashSet<>();

  private HeapCheckInserter(CodeModel code) {
    this.code = code;
  }

  /** Returns the class with its checks, or unchanged if a method has no room for them. */
  static byte[] insertChecks(String className, byte[] classBytes) {
    try {
      return CLASS_FILE.transformClass(
          CLASS_FILE.parse(classBytes),
          ClassTransform.transformingMethods(
              (method, element) -> {
                if (element instanceof CodeModel code) {
                  method.transformCode(code, new HeapCheckInserter(code));
                } else {
                  method.with(element);
                }
              }));
    } catch (IllegalArgumentException e) {
      LOGGER.info("{} is loaded without heap checks: {}", className, e.getMessage());
      return classBytes;
    }
  }

  @Override
  public void atStart(CodeBuilder builder) {
    callCheckHeap(builder);
  }

  @Override
  public void accept(CodeBuilder builder, CodeElement element) {
    switch (element) {
      case LabelTarget target -> passedLabels.add(target.label());
      case BranchInstruction branch when passedLabels.contains(branch.target()) ->
          callCheckHeap(builder);
      case NewPrimitiveArrayInstruction array -> callCheckArray(builder, array.typeKind());
      case NewReferenceArrayInstruction _ -> callCheckArray(builder, TypeKind.REFERENCE);
      case NewMultiArrayInstruction array -> callCheckMultiArray(builder, array);
      case InvokeInstruction call
          when call.owner().matches(CD_String) && call.name().equalsString("repeat") ->
          builder
              .dup2()
              .swap()
              .invokevirtual(CD_String, "length", MethodTypeDesc.of(CD_int))
              .invokestatic(GUARD, "checkArray", CHECK_ARRAY_TYPE);
      case InvokeInstruction call ->
          JdkAllocations.findElementKind(call).ifPresent(kind -> callCheckArray(builder, kind));
      default -> {}
    }
    builder.with(element);
  }

  @Override
  public void atEnd(CodeBuilder builder) {
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(frames -> builder.with(StackMapTableAttribute.of(frames.entries())));
  }

  private static void callCheckHeap(CodeBuilder builder) {
    builder.invokestatic(GUARD, "checkHeap", MTD_void);
  }

  private static void callCheckArray(CodeBuilder builder, TypeKind elementKind) {
    builder
        .dup()
        .loadConstant(getElementBytes(elementKind))
        .invokestatic(GUARD, "checkArray", CHECK_ARRAY_TYPE);
  }

  /** Passes the lengths, which are on the stack, through a local that no frame mentions. */
  private static void callCheckMultiArray(CodeBuilder builder, NewMultiArrayInstruction array) {
    int lengthsSlot = builder.allocateLocal(TypeKind.REFERENCE);
    builder.loadConstant(array.dimensions()).newarray(TypeKind.INT).astore(lengthsSlot);
    ClassDesc elementType = array.arrayType().asSymbol();
    for (int index = array.dimensions() - 1; index >= 0; index--) {
      builder.aload(lengthsSlot).swap().loadConstant(index).swap().iastore();
      elementType = elementType.componentType();
    }
    builder.aload(lengthsSlot).loadConstant(getElementBytes(TypeKind.from(elementType)));
    builder.invokestatic(
        GUARD, "checkMultiArray", MethodTypeDesc.of(CD_void, CD_int.arrayType(), CD_int));
    for (int index = 0; index < array.dimensions(); index++) {
      builder.aload(lengthsSlot).loadConstant(index).iaload();
    }
  }

  private static int getElementBytes(TypeKind elementKind) {
    return switch (elementKind) {
      case BOOLEAN, BYTE -> Byte.BYTES;
      case CHAR, SHORT -> Short.BYTES;
      case INT, FLOAT -> Integer.BYTES;
      default -> Long.BYTES;
    };
  }
}
