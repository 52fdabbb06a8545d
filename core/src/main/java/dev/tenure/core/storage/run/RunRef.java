package dev.tenure.core.storage.run;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A stored sorted run, which never changes. Its parts are the blobs {@code NAME.0}, {@code NAME.1}
 * and so on. Each has a header, blocks, its index, and a CRC32C of all that. The last also has the
 * directory after its index, so a small run costs one PUT and one GET.
 *
 * @param entryCount with deletions and patches
 * @param storedBytes the size of all parts
 */
public record RunRef(
    String name,
    int partCount,
    Extent directory,
    long entryCount,
    long contentBytes,
    long storedBytes)
    implements Layer {
  public List<String> listPartKeys() {
    return IntStream.range(0, partCount).mapToObj(index -> getPartKey(name, index)).toList();
  }

  /** Writes all but the name, which follows from the blob id that a head stores beside it. */
  public void write(ByteWriter writer) {
    directory.write(writer.writeVarint(partCount));
    writer.writeVarint(entryCount).writeVarint(contentBytes).writeVarint(storedBytes);
  }

  public static RunRef read(ByteReader reader, String name) {
    return new RunRef(
        name,
        Extent.readCount(reader),
        Extent.read(reader),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }

  @Override
  public List<LayerCursor> openCursors(RunSession session, ScanRange range) {
    return List.of(new RunCursor(this, session, range));
  }

  static String getPartKey(String name, int partIndex) {
    return name + "." + partIndex;
  }
}
