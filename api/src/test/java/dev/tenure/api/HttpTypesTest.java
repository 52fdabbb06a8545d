package dev.tenure.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HttpTypesTest {
  @Test
  void decodesPathSegmentsAndQueryParameters() {
    Request request = Request.of("GET", "/a%2Fb/c+%C3%A9/?name=x+y%26&flag", new byte[0]);

    assertThat(request.getPathSegments()).containsExactly("a/b", "c+é", "");
    assertThat(request.getQueryParameter("name")).contains("x y&");
    assertThat(request.getQueryParameter("flag")).contains("");
    assertThat(request.getQueryParameter("other")).isEmpty();
  }

  @Test
  void refusesEscapesThatAreNotUtf8() {
    for (String path : new String[] {"/%FF", "/%4"}) {
      assertThatThrownBy(Request.of("GET", path, new byte[0])::getPathSegments)
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void refusesHeadersThatWouldSplitTheResponse() {
    assertThatThrownBy(() -> Response.noContent().withHeader("name", "a\r\nb: c"))
        .hasMessageContaining("not printable ASCII");
    assertThatThrownBy(() -> Response.noContent().withHeader("a: b", "c"))
        .hasMessageContaining("not an HTTP token");
  }
}
