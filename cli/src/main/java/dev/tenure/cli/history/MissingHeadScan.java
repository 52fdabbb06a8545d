package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HistoryKeys;
import org.jspecify.annotations.Nullable;

/**
 * Finds objects that have blobs and no head. Tenure never deletes a head, so something else did.
 *
 * <p>Both prefixes are in the order of object keys, so one merge of two listings finds them.
 */
final class MissingHeadScan {
  private final BucketSession session;
  private final ObjectScan errors;
  private Bucket.Page headPage;
  private int headIndex;
  private @Nullable ObjectKey checkedKey;

  private MissingHeadScan(BucketSession session, ObjectScan errors) {
    this.session = session;
    this.errors = errors;
    this.headPage = listPage(HistoryKeys.HEAD_PREFIX, "");
  }

  /** Adds an error to {@code errors} for each such object. */
  static void reportMissingHeads(BucketSession session, ObjectScan errors) {
    new MissingHeadScan(session, errors).scanBlobs();
  }

  private void scanBlobs() {
    session.visitEntries(
        HistoryKeys.BLOB_PREFIX,
        entry ->
            HistoryKeys.parseObjectWithHead(entry.key())
                .filter(objectKey -> !objectKey.equals(checkedKey))
                .ifPresent(this::checkHead));
  }

  /** The head is read again, because the object may have been created since it was listed. */
  private void checkHead(ObjectKey objectKey) {
    checkedKey = objectKey;
    String headKey = HistoryKeys.getHeadKey(objectKey);
    if (!isListed(headKey) && session.readKey(headKey).isEmpty()) {
      errors.addError(
          headKey,
          "is missing, but %s holds its history".formatted(HistoryKeys.getBlobPrefix(objectKey)));
    }
  }

  /** Calls have ascending keys. */
  private boolean isListed(String headKey) {
    while (true) {
      for (; headIndex < headPage.entries().size(); headIndex++) {
        int order = headPage.entries().get(headIndex).key().compareTo(headKey);
        if (order >= 0) {
          return order == 0;
        }
      }
      if (!headPage.truncated()) {
        return false;
      }
      headPage = listPage(HistoryKeys.HEAD_PREFIX, headPage.entries().getLast().key());
      headIndex = 0;
    }
  }

  private Bucket.Page listPage(String prefix, String startAfter) {
    return session.waitForResult(session.listPage(prefix, startAfter));
  }
}
