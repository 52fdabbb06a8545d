package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.Installation;
import org.junit.jupiter.api.Test;

class LauncherTest {
  @Test
  void readsUtf8ArgumentsWithoutALocale() {
    // The shell creates the bytes, so that this JVM's own locale does not matter.
    String script = "exec \"$0\" $'gr\\xc3\\xb6\\xc3\\x9fe'";
    var builder =
        new ProcessBuilder("bash", "-c", script, Installation.locate().getLauncher().toString());
    builder.environment().put("LC_ALL", "C");

    assertThat(CommandResult.run(builder).errorOutput()).contains("'größe'");
  }
}
