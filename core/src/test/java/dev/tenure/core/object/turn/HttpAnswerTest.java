package dev.tenure.core.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Response;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.StoredOutcome;
import dev.tenure.core.storage.state.StoredResponses;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpAnswerTest {
  private static final Invocation.Http FIRST = createRequest("POST", "/Aa", "n=1&token=a", 1);

  @ParameterizedTest
  @ValueSource(ints = {StoredResponses.DIGEST_TAG, StoredResponses.ERASABLE_TAG})
  void repeatsAnAnswerOnlyForTheSameMethodPathQueryAndBody(int layoutTag) {
    byte[] stored = new HttpAnswer.Responded(Response.noContent()).encode(FIRST);
    stored[Integer.BYTES] = (byte) layoutTag;

    assertThat(answerRepeat(stored, createRequest("POST", "/Aa", "token=b&n=1", 1)))
        .isInstanceOf(InvocationResult.Answered.class);
    assertThat(
            List.of(
                createRequest("PUT", "/Aa", "n=1", 1),
                createRequest("POST", "/BB", "n=1", 1),
                createRequest("POST", "/Aa", "n=2", 1),
                createRequest("POST", "/Aa", "n=1", 2)))
        .allMatch(request -> answerRepeat(stored, request) instanceof InvocationResult.Failed);
  }

  @ParameterizedTest
  @CsvSource({
    "/a?token=old, /a?token=new, true",
    "/a?token=old, /a, true",
    "/a?n=1&token=old, /a?token=new&n=1, true",
    "/a?n=1&token=old, /a?n=2&token=old, false"
  })
  void ignoresTheTokenInThePathOfAScript(String firstPath, String path, boolean isRepeat) {
    byte[] stored =
        new HttpAnswer.Responded(Response.noContent())
            .encode(createRequest("script POST", firstPath, "", 1));

    InvocationResult result = answerRepeat(stored, createRequest("script POST", path, "", 1));

    assertThat(result instanceof InvocationResult.Answered).isEqualTo(isRepeat);
  }

  @Test
  void repeatsAnAnswerOfFormatVersion1() {
    byte[] stored = HexFormat.of().parseHex("5bbb852f00cc010000");

    assertThat(((InvocationResult.Answered) answerRepeat(stored, FIRST)).status()).isEqualTo(204);
    assertThat(answerRepeat(stored, createRequest("POST", "/other", "", 1)))
        .isInstanceOf(InvocationResult.Failed.class);
  }

  private static InvocationResult answerRepeat(byte[] stored, Invocation.Http request) {
    return HttpAnswer.answerRepeat(new StoredOutcome(Position.START, stored), request);
  }

  private static Invocation.Http createRequest(String method, String path, String query, int body) {
    return new Invocation.Http(
        Principal.ANONYMOUS, method, path, query, List.of(), new byte[] {(byte) body}, "key", null);
  }
}
