package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Fields;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that had WebSockets on the previous process of this disk. Only clients and load
 * balancers know which node a name hashes to, so this is how a starting node recognizes the sockets
 * that belong to it. It is a cache: a wrong entry costs time only.
 *
 * <p>An object is local if that process also ran it. Any other may still be running on a peer.
 *
 * <p>Thread: any.
 */
public final class SocketHints {
  private static final Logger LOG = LoggerFactory.getLogger(SocketHints.class);
  private static final Envelope ENVELOPE = new Envelope("socket hints", "TNSH", 64 << 20);

  private final UUID diskId;
  private final long[] hashes;
  private final long[] localHashes;

  private SocketHints(UUID diskId, long[] hashes, long[] localHashes) {
    this.diskId = diskId;
    this.hashes = hashes;
    this.localHashes = localHashes;
  }

  /** Returns nothing if the file is missing, unreadable, or lists no object. */
  public static Optional<SocketHints> load(Path path) {
    try {
      ByteReader reader = ENVELOPE.unwrap(path.toString(), Files.readAllBytes(path));
      return Optional.of(new SocketHints(reader.readUuid(), readHashes(reader), readHashes(reader)))
          .filter(hints -> hints.hashes.length > 0);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | MalformedDataException e) {
      LOG.info("Ignoring {}, which is a cache: {}", path, e.toString());
      return Optional.empty();
    }
  }

  /** {@code localIds} are those of {@code objectIds} that run on this node. */
  static byte[] encode(UUID diskId, Collection<ObjectId> objectIds, Collection<ObjectId> localIds) {
    var writer = new ByteWriter().writeUuid(diskId);
    writeHashes(writer, objectIds);
    writeHashes(writer, localIds);
    return ENVELOPE.wrap(writer);
  }

  public UUID getDiskId() {
    return diskId;
  }

  public boolean hasLocalObjects() {
    return localHashes.length > 0;
  }

  boolean isLocalObject(ObjectId objectId) {
    return Arrays.binarySearch(localHashes, computeHash(objectId)) >= 0;
  }

  /** Returns the object's index, or a negative number if it had no socket. */
  int findObject(ObjectId objectId) {
    return Arrays.binarySearch(hashes, computeHash(objectId));
  }

  private static void writeHashes(ByteWriter writer, Collection<ObjectId> objectIds) {
    List<Long> sorted = objectIds.stream().map(SocketHints::computeHash).sorted().toList();
    Fields.writeList(writer, sorted, (hash, target) -> target.writeLong(hash));
  }

  private static long[] readHashes(ByteReader reader) {
    return Fields.readList(reader, ByteReader::readLong).stream()
        .mapToLong(Long::longValue)
        .toArray();
  }

  private static long computeHash(ObjectId objectId) {
    return ObjectKey.of(objectId).low();
  }
}
