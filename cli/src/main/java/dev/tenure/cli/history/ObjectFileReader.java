package dev.tenure.cli.history;

import dev.tenure.cli.common.Output;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.script.IdScheme;
import dev.tenure.wire.MalformedDataException;
import java.io.Closeable;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the import format: a sequence, or one array, of JSON objects that each hold one object. It
 * streams, so only one object is in memory. Every error names the file and the line.
 */
final class ObjectFileReader implements Closeable {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final String fileName;
  private final JsonParser parser;
  private final Map<String, IdScheme> idSchemes = new TreeMap<>();
  private int line = 1;

  ObjectFileReader(String fileName, InputStream input) {
    this.fileName = fileName;
    try {
      this.parser = MAPPER.createParser(input);
    } catch (JacksonException e) {
      throw new OperatorException(fileName + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the next object, or empty at the end of the file. */
  Optional<ObjectImporter.Line> readObject() {
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && parser.streamReadContext().getParent().inRoot())) {
        token = parser.nextToken();
      }
      if (token == null) {
        return Optional.empty();
      }
      line = parser.currentTokenLocation().getLineNr();
      JsonNode node = MAPPER.readTree(parser);
      ObjectImporter.Line object = ObjectParser.parseObject(node);
      if (object instanceof ObjectImporter.Source source) {
        ObjectParser.parseIdScheme(node)
            .ifPresent(scheme -> addIdScheme(source.id().type(), scheme));
      }
      return Optional.of(object);
    } catch (JacksonException e) {
      line = parser.currentLocation().getLineNr();
      throw createError("invalid JSON: " + e.getOriginalMessage());
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  private void addIdScheme(String type, IdScheme scheme) {
    if (idSchemes.computeIfAbsent(type, _ -> scheme) != scheme) {
      throw createError("\"distinctIds\" differs from that of earlier objects of the type " + type);
    }
  }

  /** Returns the schemes that the objects so far have stated, by type. */
  Map<String, IdScheme> getIdSchemes() {
    return idSchemes;
  }

  /** Returns an error about the object that was read last. */
  OperatorException createError(String reason) {
    return new OperatorException(
        Output.escape("%s, line %d: %s".formatted(fileName, line, reason)));
  }

  long getByteOffset() {
    return Math.max(0, parser.currentLocation().getByteOffset());
  }

  @Override
  public void close() {
    parser.close();
  }
}
