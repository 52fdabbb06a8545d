package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tenure.api.Codec;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Restore;
import org.junit.jupiter.api.Test;

/** {@code restoreState} honors the type's annotation and calls its handler. */
class RestoreTest {
  @ObjectType(value = "board", keptOnRestore = "owner")
  record Board(ObjectContext context) implements DurableObject {
    @Override
    public Response onRequest(Request request) {
      String key = request.path().substring(1);
      if (request.method().equals("PUT")) {
        context.getStorage().put(key, request.body());
      }
      return Response.text(200, context.getStorage().get(key, Codec.STRING).orElse(""));
    }

    @Override
    public void onRestore(Restore restore) {
      context.getStorage().put("source", restore.source().toString(), Codec.STRING);
    }
  }

  @ObjectType(value = "invalid", keptOnRestore = "")
  record Invalid() implements DurableObject {}

  private final TestObject board = TestHost.start(Board.class).getObject("board", "a");

  @Test
  void restoresAllKeysButTheKeptOnes() {
    board.sendRequest("PUT", "/owner", "first");
    Position source = board.sendRequest("PUT", "/title", "good").position();
    board.sendRequest("PUT", "/owner", "second");
    board.sendRequest("PUT", "/title", "mistake");

    board.restoreState(source);

    assertThat(board.sendRequest("GET", "/title").getText()).isEqualTo("good");
    assertThat(board.sendRequest("GET", "/owner").getText()).isEqualTo("second");
    assertThat(board.sendRequest("GET", "/source").getText()).isEqualTo(source.toString());
  }

  @Test
  void throwsForAPositionThatIsNotInTheHistory() {
    Position last = board.sendRequest("PUT", "/title", "good").position();

    assertThatExceptionOfType(CallFailedException.class)
        .isThrownBy(() -> board.restoreState(new Position(last.epoch(), last.sequence() + 9)));
  }

  @Test
  void refusesAnEmptyPrefix() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TestHost.start(Invalid.class))
        .withMessageContaining("keptOnRestore");
  }
}
