package dev.tenure.core.object.residency;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.state.SnapshotEncoder;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file of one part of an image. Its name holds all of these fields.
 *
 * @param partCount 0 for a file of format version 1, which is never read
 */
record ImageFile(ImageId image, long byteCount, int partIndex, int partCount) {
  private static final Envelope ENVELOPE = new Envelope("image", "TNIM", 1 << 30);
  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          "([0-9a-f]{32})-(\\d{1,18}[.]\\d{1,18})-(\\d{1,18})-(\\d{1,18})(?:-(\\d{1,9})-(\\d{1,9}))?[.]image");

  /** What the files of one image have in common. */
  record ImageId(ObjectKey key, Position position, long createdMillis) {}

  static Optional<ImageFile> parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new ImageFile(
            new ImageId(
                ObjectKey.parse(matcher.group(1)),
                Position.parse(matcher.group(2)),
                Long.parseLong(matcher.group(4))),
            Long.parseLong(matcher.group(3)),
            Integer.parseInt(Objects.requireNonNullElse(matcher.group(5), "0")),
            Integer.parseInt(Objects.requireNonNullElse(matcher.group(6), "0"))));
  }

  String getName() {
    String partSuffix = partCount == 0 ? "" : "-" + partIndex + "-" + partCount;
    return String.format(
        Locale.ROOT,
        "%s-%s-%d-%d%s.image",
        image.key,
        image.position,
        byteCount,
        image.createdMillis,
        partSuffix);
  }

  static byte[] encodePart(ObjectKey objectKey, SnapshotEncoder encoder, int partIndex) {
    var writer = new ByteWriter(encoder.estimatePartBytes(partIndex));
    objectKey.write(writer);
    return ENVELOPE.wrap(encoder.writePart(partIndex, writer));
  }

  /** Returns the snapshot part in this file, or throws {@link MalformedDataException}. */
  ByteReader unwrapPart(byte[] stored) {
    ByteReader reader = ENVELOPE.unwrap(getName(), stored);
    if (!ObjectKey.read(reader).equals(image.key)) {
      throw new MalformedDataException(getName() + " belongs to another object");
    }
    return reader;
  }
}
