package dev.tenure.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.tenure.node.common.OperatorException;
import java.lang.management.ManagementFactory;

/** Refuses JVM options under which a node can lose writes. */
final class JvmCheck {
  private JvmCheck() {}

  /** See journal/bugs/journal-illegal-seek.md. */
  static void checkJniAccessors() {
    if (isEnabled("UseZGC") && isEnabled("UseFastJNIAccessors")) {
      throw new OperatorException(
          "under ZGC a node needs the JVM option -XX:-UseFastJNIAccessors, without which the JVM"
              + " can write the journal to another file; bin/tenure passes it unless"
              + " TENURE_JAVA_OPTS overrides it");
    }
  }

  private static boolean isEnabled(String optionName) {
    return Boolean.parseBoolean(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption(optionName)
            .getValue());
  }
}
