package dev.tenure.core.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Principal;
import dev.tenure.api.Response;
import dev.tenure.core.session.endpoint.Invocation;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpAnswerTest {
  private static final Invocation.Http FIRST = createRequest("POST", "/Aa", "n=1&token=a", 1);

  @Test
  void repeatsAnAnswerOnlyForTheSameMethodPathQueryAndBody() {
    byte[] stored = new HttpAnswer.Responded(Response.noContent()).encode(FIRST);

    assertThat(HttpAnswer.decode(stored, createRequest("POST", "/Aa", "token=b&n=1", 1)))
        .isInstanceOf(HttpAnswer.Responded.class);
    assertThat(
            List.of(
                createRequest("PUT", "/Aa", "n=1", 1),
                createRequest("POST", "/BB", "n=1", 1),
                createRequest("POST", "/Aa", "n=2", 1),
                createRequest("POST", "/Aa", "n=1", 2)))
        .allMatch(request -> HttpAnswer.decode(stored, request) instanceof HttpAnswer.Refused);
  }

  @Test
  void repeatsAnAnswerOfFormatVersion1() {
    byte[] stored = HexFormat.of().parseHex("5bbb852f00cc010000");

    assertThat(((HttpAnswer.Responded) HttpAnswer.decode(stored, FIRST)).response().status())
        .isEqualTo(204);
    assertThat(HttpAnswer.decode(stored, createRequest("POST", "/other", "", 1)))
        .isInstanceOf(HttpAnswer.Refused.class);
  }

  private static Invocation.Http createRequest(String method, String path, String query, int body) {
    return new Invocation.Http(
        Principal.ANONYMOUS, method, path, query, List.of(), new byte[] {(byte) body}, "key", null);
  }
}
