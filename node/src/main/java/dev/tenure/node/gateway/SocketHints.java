package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that had WebSockets on the previous process of this disk. Only clients and load
 * balancers know which node a name hashes to, so this is how a starting node recognizes the sockets
 * that belong to it. It is a cache: a wrong entry costs time only.
 *
 * <p>The file holds the disk id, and then 8 bytes of each object's key in ascending order.
 *
 * <p>Thread: any.
 */
public final class SocketHints {
  private static final Logger LOG = LoggerFactory.getLogger(SocketHints.class);

  private final UUID diskId;
  private final long[] hashes;

  private SocketHints(UUID diskId, long[] hashes) {
    this.diskId = diskId;
    this.hashes = hashes;
  }

  /** Returns nothing if the file is missing, unreadable, or lists no object. */
  public static Optional<SocketHints> load(Path path) {
    try {
      var reader = new ByteReader(Files.readAllBytes(path));
      UUID diskId = reader.readUuid();
      var hashes = new long[reader.getRemaining() / Long.BYTES];
      Arrays.setAll(hashes, _ -> reader.readLong());
      return hashes.length == 0 ? Optional.empty() : Optional.of(new SocketHints(diskId, hashes));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | MalformedDataException e) {
      LOG.warn("Ignoring {}, which is a cache: {}", path, e.toString());
      return Optional.empty();
    }
  }

  static byte[] encode(UUID diskId, Collection<ObjectId> objectIds) {
    var writer = new ByteWriter().writeUuid(diskId);
    objectIds.stream().mapToLong(SocketHints::computeHash).sorted().forEach(writer::writeLong);
    return writer.toByteArray();
  }

  public UUID getDiskId() {
    return diskId;
  }

  /** Returns the object's index, or a negative number if it had no socket. */
  int findObject(ObjectId objectId) {
    return Arrays.binarySearch(hashes, computeHash(objectId));
  }

  private static long computeHash(ObjectId objectId) {
    return ObjectKey.of(objectId).low();
  }
}
