package dev.tenure.node.s3;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A parsed {@code s3://NAME/PREFIX}. {@code keyPrefix} is empty or ends with a slash. */
public record BucketUrl(String bucketName, String keyPrefix) {
  // Path segments "." and ".." are excluded, because HTTP clients and proxies normalize them.
  private static final Pattern SYNTAX =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w=-][\\w.=-]*)*)/?");
  private static final int MAX_LENGTH = 512;

  /**
   * Parses {@code url}.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static BucketUrl parse(String url) {
    Matcher matcher = SYNTAX.matcher(url);
    if (url.length() > MAX_LENGTH || !matcher.matches()) {
      throw new IllegalArgumentException(
          ("expected s3://NAME or s3://NAME/PREFIX of at most %d characters, with NAME of 3 to 63"
                  + " lowercase letters, digits, '.' and '-', and PREFIX of letters, digits and"
                  + " '/._=-', got '%s'")
              .formatted(MAX_LENGTH, url));
    }
    String path = matcher.group(2);
    return new BucketUrl(matcher.group(1), path.isEmpty() ? "" : path.substring(1) + "/");
  }

  @Override
  public String toString() {
    String url = "s3://" + bucketName + "/" + keyPrefix;
    return url.substring(0, url.length() - 1);
  }
}
