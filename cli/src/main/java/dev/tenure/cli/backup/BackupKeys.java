package dev.tenure.cli.backup;

import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.core.model.ObjectKey;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys of a backup. Each names the generation for which it was uploaded. */
final class BackupKeys {
  static final String CATALOG_PREFIX = "catalog/";
  static final String DESCRIPTOR_PREFIX = "descriptors/";
  static final String VERSION_PREFIX = "versions/";
  static final String BLOB_PREFIX = "blobs/";

  private static final Pattern CATALOG_PATTERN = Pattern.compile("catalog/([0-9]{12})/.+");
  private static final Pattern OBJECT_PATTERN =
      Pattern.compile("(?:versions|blobs)/([0-9a-f]{32})/([0-9]{12})/.+");

  /** What the key of a version or of a blob says. */
  record ObjectPart(String key, ObjectKey objectKey, long generation) {}

  private BackupKeys() {}

  /** Returns a new key for a part of the catalog, or for a copy of a loss record. */
  static String createCatalogKey(long generation) {
    return CATALOG_PREFIX
        + formatGeneration(generation)
        + CommandEnvironment.getCurrent().createUuid();
  }

  static String getDescriptorCopyKey(long generation) {
    return DESCRIPTOR_PREFIX + formatGeneration(generation) + "copy.json";
  }

  static String getVersionKey(ObjectKey objectKey, Catalog.Item item) {
    return VERSION_PREFIX
        + objectKey
        + "/"
        + formatGeneration(item.generation())
        + HexFormat.of().toHexDigits(item.nonce());
  }

  static String getBlobPrefix(ObjectKey objectKey) {
    return BLOB_PREFIX + objectKey + "/";
  }

  static String getBlobPrefix(ObjectKey objectKey, long generation) {
    return getBlobPrefix(objectKey) + formatGeneration(generation);
  }

  /** Returns empty for a key that Tenure did not write. */
  static Optional<Long> parseCatalogGeneration(String key) {
    Matcher matcher = CATALOG_PATTERN.matcher(key);
    return matcher.matches() ? Optional.of(Long.valueOf(matcher.group(1))) : Optional.empty();
  }

  /** Returns empty for a key that Tenure did not write. */
  static Optional<ObjectPart> parseObjectPart(String key) {
    Matcher matcher = OBJECT_PATTERN.matcher(key);
    return matcher.matches()
        ? Optional.of(
            new ObjectPart(
                key, ObjectKey.parse(matcher.group(1)), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  private static String formatGeneration(long generation) {
    return String.format(Locale.ROOT, "%012d/", generation);
  }
}
