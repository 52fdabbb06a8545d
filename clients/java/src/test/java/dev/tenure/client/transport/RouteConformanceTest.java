package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.UrlScores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs clients/conformance/routes.txt, which the TypeScript library must pass too. */
final class RouteConformanceTest {
  private static final Pattern CASE_START = Pattern.compile("^case ", Pattern.MULTILINE);

  @TestFactory
  Stream<DynamicTest> createRouteTests() throws IOException {
    Path file = Path.of(System.getProperty("tenure.root"), "clients", "conformance", "routes.txt");
    return CASE_START
        .splitAsStream(Files.readString(file))
        .skip(1)
        .map(text -> text.strip().lines().toList())
        .map(lines -> DynamicTest.dynamicTest(lines.getFirst(), () -> checkCase(lines)));
  }

  private static void checkCase(List<String> lines) {
    List<URI> urls =
        Stream.of(lines.get(1).split(" ")).skip(1).map(RouteConformanceTest::createUrl).toList();
    var options =
        new TransportOptions(
            () -> urls, () -> "", TransportOptions.DEFAULT_SILENCE_TIMEOUT, null, false);
    var selector = new NodeSelector(options, "board/plan");
    String gatewayName = "";
    for (String line : lines.subList(2, lines.size())) {
      String input = line.split(" = ", -1)[0];
      List<String> words = List.of(input.split(" "));
      if (words.getFirst().equals("route")) {
        gatewayName = words.get(1);
        selector.setRoute(
            new ServerFrame.Route(
                gatewayName, words.stream().skip(2).map(RouteConformanceTest::parseNode).toList()));
      } else {
        String destinations =
            selectDestinations(selector, words, gatewayName)
                .map(RouteConformanceTest::formatDestination)
                .collect(Collectors.joining(", "));
        assertThat(input + " = " + (destinations.isEmpty() ? "none" : destinations))
            .isEqualTo(line);
      }
    }
  }

  private static Stream<Destination> selectDestinations(
      NodeSelector selector, List<String> words, String gatewayName) {
    Destination current =
        words.size() > 2 ? new Destination(createUrl(words.get(3)), 0, List.of(gatewayName)) : null;
    String argument = words.get(1);
    if (words.getFirst().equals("move")) {
      var request = new ServerFrame.Move(1, argument.equals("leaving"), argument.equals("owner"));
      return selector.listDestinations(current, request).stream();
    }
    return Stream.generate(() -> selector.selectNext(current, 0)).limit(Long.parseLong(argument));
  }

  private static ServerFrame.RouteNode parseNode(String text) {
    String[] parts = text.split("@", -1);
    return new ServerFrame.RouteNode(parts[0], UrlScores.computeAddressHash(parts[1]));
  }

  private static URI createUrl(String authority) {
    return URI.create("ws://" + authority);
  }

  private static String formatDestination(Destination destination) {
    return Stream.concat(
            Stream.of(destination.url().getAuthority()), destination.listOffers().stream())
        .map(text -> text.replace("tenure.", ""))
        .collect(Collectors.joining(" "));
  }
}
