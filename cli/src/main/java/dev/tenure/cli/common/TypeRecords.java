package dev.tenure.cli.common;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.script.IdScheme;
import dev.tenure.node.script.TypeRecord;
import dev.tenure.wire.FormatVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Moves the {@link TypeRecord} with the objects, whose data may hold the strings of ids. */
public final class TypeRecords {
  private TypeRecords() {}

  public static TypeRecord read(BucketSession session) {
    return session
        .readKey(TypeRecord.KEY, TypeRecord::decode)
        .or(() -> session.readKey(TypeRecord.WITNESS_KEY, TypeRecord::decode))
        .orElse(TypeRecord.EMPTY);
  }

  /** Copies the record of {@code source}, if it has one, over that of {@code target}. */
  public static void copy(BucketSession source, BucketSession target) {
    TypeRecord record = read(source);
    if (!record.equals(TypeRecord.EMPTY)) {
      tryWriteRecord(target, readEtag(target, TypeRecord.KEY), record);
    }
  }

  /** Like {@link #addIdSchemes}, for objects of {@code types} from the backup {@code source}. */
  public static void addIdSchemes(BucketSession target, BucketSession source, List<String> types) {
    Map<String, IdScheme> sourceSchemes = read(source).idSchemes();
    var schemes = new TreeMap<String, IdScheme>();
    types.forEach(type -> schemes.put(type, sourceSchemes.getOrDefault(type, IdScheme.SHARED)));
    addIdSchemes(target, schemes);
  }

  /** Records the {@code schemes} of objects that are about to enter the cluster, or throws. */
  public static void addIdSchemes(BucketSession session, Map<String, IdScheme> schemes) {
    while (true) {
      String etag = readEtag(session, TypeRecord.KEY);
      TypeRecord current = read(session);
      boolean isAbsent = current.equals(TypeRecord.EMPTY);
      if (isAbsent && !schemes.containsValue(IdScheme.DISTINCT)) {
        // Without a record, nodes give the types of a bucket with objects the shared scheme.
        return;
      } else if (isAbsent && !isNewCluster(session)) {
        throw new OperatorException(
            "the objects have distinct ids; enable format 6, and restart the nodes with their application first");
      }
      schemes.forEach((type, scheme) -> checkScheme(current, type, scheme));
      TypeRecord next = current.withIdSchemes(schemes);
      if (next.equals(current) || tryWriteRecord(session, etag, next)) {
        return;
      }
    }
  }

  private static @Nullable String readEtag(BucketSession session, String key) {
    return session.readKey(key).map(Bucket.Found::etag).orElse(null);
  }

  private static boolean tryWriteRecord(
      BucketSession session, @Nullable String etag, TypeRecord record) {
    byte[] body = record.encodeNextRevision();
    boolean isWritten = session.writeKey(TypeRecord.KEY, etag, body);
    if (isWritten) {
      session.writeKey(TypeRecord.WITNESS_KEY, readEtag(session, TypeRecord.WITNESS_KEY), body);
    }
    return isWritten;
  }

  private static boolean isNewCluster(BucketSession session) {
    return session.getEnabledFormat() >= FormatVersion.V6
        && session.waitForResult(session.listPage(Lease.PREFIX, "")).entries().isEmpty()
        && session.waitForResult(session.listHeads("")).entries().isEmpty();
  }

  private static void checkScheme(TypeRecord record, String type, IdScheme scheme) {
    if (record.idSchemes().getOrDefault(type, scheme) != scheme) {
      throw new OperatorException(
          ("the incoming objects of the type %s have %s ids, and the cluster's do not, so ids in their"
                  + " data would be invalid; set tenure.classes.CLASS.ids to \"%2$s\" and restart the nodes first")
              .formatted(type, scheme));
    }
  }
}
