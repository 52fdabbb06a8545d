package dev.tenure.emulator.s3;

import dev.tenure.emulator.storage.ObjectStore;
import dev.tenure.emulator.storage.ObjectStore.StoredObject;
import dev.tenure.emulator.storage.ObjectVersion;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.Iterator;
import java.util.Map;

/** One page of ListObjectsV2. A continuation token is the lowest key of the following page. */
final class Listing {
  /** Sorts after every byte of a key. */
  private static final char MAX_CHARACTER = 0x100;

  private final ObjectStore store;
  private final S3Request request;
  private final XmlWriter xml = new XmlWriter();

  Listing(ObjectStore store, S3Request request) {
    this.store = store;
    this.request = request;
  }

  S3Response createPage(int maxListKeys) {
    String bucketPrefix = request.bucket() + "/";
    String prefix = request.getParameter("prefix");
    String delimiter = request.getParameter("delimiter");
    int maxKeys = parseMaxKeys();
    String nextKey = findFirstKey(prefix);
    xml.open("ListBucketResult").writeElement("Name", request.bucket());
    xml.writeElement("Prefix", formatKey(prefix)).writeElement("MaxKeys", maxKeys);
    if (isUrlEncoded()) {
      xml.writeElement("EncodingType", "url");
    }

    int keyCount = 0;
    boolean truncated = false;
    Iterator<Map.Entry<String, StoredObject>> entries = store.iterateFrom(bucketPrefix + nextKey);
    while (entries.hasNext()) {
      Map.Entry<String, StoredObject> entry = entries.next();
      if (!entry.getKey().startsWith(bucketPrefix + prefix)) {
        break;
      }
      if (keyCount == Math.min(maxKeys, maxListKeys)) {
        truncated = maxKeys > 0;
        break;
      }
      keyCount++;
      String key = entry.getKey().substring(bucketPrefix.length());
      int delimiterIndex = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
      if (delimiterIndex < 0) {
        writeContents(key, entry.getValue().getVersion());
        nextKey = key + '\0';
      } else {
        String commonPrefix = key.substring(0, delimiterIndex + delimiter.length());
        xml.open("CommonPrefixes").writeElement("Prefix", formatKey(commonPrefix));
        xml.close("CommonPrefixes");
        nextKey = commonPrefix + MAX_CHARACTER;
        entries = store.iterateFrom(bucketPrefix + nextKey);
      }
    }

    xml.writeElement("KeyCount", keyCount).writeElement("IsTruncated", truncated);
    if (truncated) {
      // The leading character keeps the token non-empty.
      byte[] token = ("/" + nextKey).getBytes(StandardCharsets.UTF_8);
      xml.writeElement("NextContinuationToken", Base64.getUrlEncoder().encodeToString(token));
    }
    return xml.close("ListBucketResult").toResponse(200);
  }

  private int parseMaxKeys() {
    String text = request.getParameter("max-keys");
    if (!text.matches("\\d{0,9}")) {
      throw new IllegalArgumentException("max-keys must be an integer >= 0, got '" + text + "'");
    }
    int limit = Deviations.NONE.maxListKeys();
    return text.isEmpty() ? limit : Math.min(limit, Integer.parseInt(text));
  }

  private String findFirstKey(String prefix) {
    String token = request.getParameter("continuation-token");
    String startAfter = request.getParameter("start-after") + request.getParameter("marker");
    String firstKey = startAfter.isEmpty() ? "" : startAfter + '\0';
    if (!token.isEmpty()) {
      firstKey =
          new String(Base64.getUrlDecoder().decode(token), StandardCharsets.UTF_8).substring(1);
    }
    return firstKey.compareTo(prefix) > 0 ? firstKey : prefix;
  }

  private void writeContents(String key, ObjectVersion version) {
    xml.open("Contents")
        .writeElement("Key", formatKey(key))
        // S3 reports whole seconds.
        .writeElement("LastModified", Instant.ofEpochSecond(version.modifiedMillis() / 1000))
        .writeElement("ETag", version.getEtag())
        .writeElement("Size", version.size())
        .close("Contents");
  }

  private boolean isUrlEncoded() {
    return request.getParameter("encoding-type").equals("url");
  }

  private String formatKey(String key) {
    return isUrlEncoded()
        ? URLEncoder.encode(key, StandardCharsets.ISO_8859_1).replace("%2F", "/")
        : S3Request.decodeKey(key);
  }
}
