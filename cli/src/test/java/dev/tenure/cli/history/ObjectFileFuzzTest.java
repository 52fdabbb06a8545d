package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.storage.maintenance.ObjectImporter.Source;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.node.common.OperatorException;
import dev.tenure.wire.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** The import format. What it accepts must apply, and export to a file that it accepts again. */
public final class ObjectFileFuzzTest {
  /** The target of bin/fuzz. The input is read both as a file and as the content of a hostState. */
  public static void fuzzerTestOneInput(byte[] input) {
    checkFile(input);
    checkFile(createFile(new ByteWriter().writeRaw(input)));
  }

  private static byte[] createFile(ByteWriter hostStateContent) {
    byte[] hostState = ObjectParser.HOST_STATE_ENVELOPE.wrap(hostStateContent);
    return "{\"type\":\"a\",\"name\":\"b\",\"entries\":[],\"hostState\":[\"%s\"]}"
        .formatted(Base64.getEncoder().encodeToString(hostState))
        .getBytes(StandardCharsets.UTF_8);
  }

  @Example
  void acceptsTheSeed() throws IOException {
    assertThat(ObjectFileTest.readAll(readSeed())).hasSize(2);
  }

  @Example
  void refusesHostStateThatAnExportCannotContain() {
    byte[] unreadable = {-1};
    for (Operation operation :
        List.of(
            new Operation.AddOutboxEntry(1, unreadable),
            new Operation.ClientMessage("client", 2, 0, unreadable),
            new Operation.SetAlarm("alarm", 1, unreadable),
            new Operation.ExpiredRequestPartition((byte) 0, unreadable))) {
      byte[] file = createFile(new OperationBatch("", List.of(operation)).encode());

      assertThatThrownBy(() -> ObjectFileTest.readAll(file))
          .hasMessageContaining("the host state has an invalid");
    }
  }

  @Property(seed = "1", tries = 2000)
  void acceptsOrRefusesAChangedFile(@ForAll @IntRange(max = 9999) int index, @ForAll byte value)
      throws IOException {
    byte[] input = readSeed();
    input[index % input.length] = value;

    fuzzerTestOneInput(input);
  }

  private static byte[] readSeed() throws IOException {
    try (InputStream seed = ObjectFileFuzzTest.class.getResourceAsStream("objects.jsonl")) {
      return seed.readAllBytes();
    }
  }

  private static void checkFile(byte[] file) {
    List<Source> sources;
    try {
      sources = ObjectFileTest.readAll(file);
    } catch (OperatorException expected) {
      assertThat(expected).hasMessageStartingWith("input");
      return;
    }
    var exported = new StringWriter();
    try (var writer = new ObjectFileWriter(exported)) {
      sources.forEach(
          source ->
              writer.writeObject(
                  ObjectFileTest.createLine(source.id(), ObjectFileTest.replay(source))));
    }
    assertThat(ObjectFileTest.readAll(exported.toString().getBytes(StandardCharsets.UTF_8)))
        .hasSameSizeAs(sources);
  }
}
