package dev.tenure.cli.common;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.script.IdScheme;
import dev.tenure.node.script.TypeRecord;
import dev.tenure.wire.FormatVersion;
import java.util.Map;
import java.util.Optional;

/** Moves the {@link TypeRecord} with the objects, whose data may hold the strings of ids. */
public final class TypeRecords {
  private TypeRecords() {}

  public static TypeRecord read(BucketSession session) {
    return session.readKey(TypeRecord.KEY, TypeRecord::decode).orElse(TypeRecord.EMPTY);
  }

  /** Copies the record of {@code source}, if it has one, over that of {@code target}. */
  public static void copy(BucketSession source, BucketSession target) {
    TypeRecord record = read(source);
    if (!record.equals(TypeRecord.EMPTY)) {
      String etag = target.readKey(TypeRecord.KEY).map(Bucket.Found::etag).orElse(null);
      target.writeKey(TypeRecord.KEY, etag, record.encodeNextRevision());
    }
  }

  /** Records the {@code schemes} of objects that are about to be imported, or throws. */
  public static void addIdSchemes(BucketSession session, Map<String, IdScheme> schemes) {
    while (true) {
      Optional<Bucket.Found> stored = session.readKey(TypeRecord.KEY);
      if (stored.isEmpty() && !schemes.containsValue(IdScheme.DISTINCT)) {
        // Without a record, nodes give the types of a bucket with objects the shared scheme.
        return;
      } else if (stored.isEmpty() && !isNewCluster(session)) {
        throw new OperatorException(
            "the file has objects with distinct ids; enable format 6, and restart the nodes with their application first");
      }
      TypeRecord current =
          stored
              .map(found -> BucketSession.decodeBody(found.body(), TypeRecord::decode))
              .orElse(TypeRecord.EMPTY);
      schemes.forEach((type, scheme) -> checkScheme(current, type, scheme));
      TypeRecord next = current.withIdSchemes(schemes);
      String etag = stored.map(Bucket.Found::etag).orElse(null);
      if (next.equals(current)
          || session.writeKey(TypeRecord.KEY, etag, next.encodeNextRevision())) {
        return;
      }
    }
  }

  private static boolean isNewCluster(BucketSession session) {
    return session.getEnabledFormat() >= FormatVersion.V6
        && session.waitForResult(session.listPage(Lease.PREFIX, "")).entries().isEmpty()
        && session.waitForResult(session.listHeads("")).entries().isEmpty();
  }

  private static void checkScheme(TypeRecord record, String type, IdScheme scheme) {
    if (record.idSchemes().getOrDefault(type, scheme) != scheme) {
      throw new OperatorException(
          ("the file's objects of the type %s have %s ids, and the cluster's do not, so ids in their"
                  + " data would be invalid; set tenure.classes.CLASS.ids to \"%2$s\" and restart the nodes first")
              .formatted(type, scheme));
    }
  }
}
