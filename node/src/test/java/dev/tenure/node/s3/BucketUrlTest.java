package dev.tenure.node.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BucketUrlTest {
  @Test
  void endsAPrefixWithOneSlash() {
    assertThat(BucketUrl.parse("s3://name").keyPrefix()).isEmpty();
    assertThat(BucketUrl.parse("s3://name/").keyPrefix()).isEmpty();
    assertThat(BucketUrl.parse("s3://name/a/b/")).isEqualTo(new BucketUrl("name", "a/b/"));
    assertThat(BucketUrl.parse("s3://name/a/b")).hasToString("s3://name/a/b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "name/a", "s3://", "s3://Name", "s3://name//a", "s3://name/../a"})
  void refusesAMalformedUrl(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BucketUrl.parse(url))
        .withMessageContaining("expected s3://NAME");
  }
}
