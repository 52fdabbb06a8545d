package dev.tenure.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.harness.FakeBoard.Defect;
import dev.tenure.harness.FakeBoardServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

class LoadRunTest {
  private static final Duration DURATION = Duration.ofMillis(500);

  @ParameterizedTest
  @EnumSource
  void confirmsEveryScheduledWriteOfACorrectServer(LoadOptions.Profile profile) {
    LoadReport report = runLoad(createOptions(profile), Defect.NONE);

    JsonNode json = report.toJson();
    assertThat(report.isClean()).as(report.toText()).isTrue();
    assertThat(json.at("/confirmMillis/count").asLong()).isBetween(999L, 1003L);
    assertThat(json.at("/readLagMillis/count")).isEqualTo(json.at("/confirmMillis/count"));
    assertThat(json.at("/readLagMillis/max").asDouble())
        .isPositive()
        .isLessThanOrEqualTo(json.at("/confirmMillis/max").asDouble());
    assertThat(json.get("statesChecked").asLong()).isGreaterThanOrEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({
    "SIMPLE, LOSES_WRITE, the state at",
    "SIMPLE, ALTERS_VALUE, the state at",
    "SIMPLE, REUSES_POSITION, confirmation at",
    "SIMPLE, SKIPS_CONFIRMATION, answer out of order",
    "WHITEBOARD, LOSES_WRITE, the state at",
    "WHITEBOARD, REUSES_POSITION, repeated change at",
    "WHITEBOARD, REPEATS_CHANGE, repeated change at",
    "WHITEBOARD, SKIPS_CHANGE, differ from the confirmed writes"
  })
  void reportsTheDefectOfAServer(LoadOptions.Profile profile, Defect defect, String description) {
    LoadOptions options = createOptions(profile);
    options.boardPrefix = "existing-";
    options.boardRange = "0:8";
    options.timeout = Duration.ofSeconds(5);
    LoadReport report = runLoad(options, defect);

    assertThat(report.isClean()).isFalse();
    assertThat(report.statistics().violationDescriptions)
        .anyMatch(text -> text.contains(description));
  }

  @Test
  void comparesTheChangesOfTheMixedProfileWithItsLedger() {
    LoadOptions options = createOptions(LoadOptions.Profile.MIXED);

    assertThat(runLoad(options, Defect.ALTERS_CHANGE_OF_VISITOR).statistics().violationDescriptions)
        .anyMatch(text -> text.contains("the changes after sequence"));
  }

  @Test
  void sendsAnAuthorsCursorInTheMessageOfItsWrite() {
    try (var server = new FakeBoardServer(Defect.NONE, 1)) {
      LoadOptions options = createOptions(LoadOptions.Profile.WHITEBOARD);
      LoadReport report =
          LoadRun.start(options, () -> List.of(server.getUrl()), DURATION, Instant.EPOCH)
              .waitForReport();

      assertThat(report.isClean()).as(report.toText()).isTrue();
      assertThat(server.getSendsWithCursorCount()).isGreaterThan(950);
    }
  }

  @Test
  void readsTheBoardsBackIfTheLoadHasFilledTheConnectionLimit() {
    try (var server = new FakeBoardServer(Defect.NONE, 1)) {
      LoadOptions options = createOptions(LoadOptions.Profile.SIMPLE);
      server.setMaxSocketCount(options.boardCount);

      LoadReport report = runLoad(options, server);

      assertThat(report.isClean()).as(report.toText()).isTrue();
      assertThat(report.statistics().getCount(Counter.STATES_CHECKED)).isEqualTo(8);
    }
  }

  @Test
  void checksTheHotBoardAcrossThreads() {
    LoadOptions options = createOptions(LoadOptions.Profile.SIMPLE);
    options.hotEditorCount = 4;
    options.hotViewerCount = 6;
    options.hotThreadCount = 2;
    options.hotRate = 400;
    JsonNode json = runLoad(options, Defect.NONE).toJson();

    assertThat(json.get("violations").asLong()).isZero();
    assertThat(json.at("/hotBoard/changesSeen").asLong())
        .isEqualTo(10 * json.at("/hotBoard/confirmedWrites").asLong())
        .isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ALTERS_CHANGE_OF_VISITOR"})
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void checksRoomEventsAndTransactionsOnDirectSockets(Defect defect) {
    LoadOptions options = createOptions(LoadOptions.Profile.WHITEBOARD);
    options.usesDirectSockets = true;
    options.hasRoomEvents = true;
    options.hasTransactions = true;
    options.hotEditorCount = 2;
    options.hotViewerCount = 4;
    options.hotThreadCount = 1;
    options.hotRate = 200;
    // Covers a paste, a mass join and a mass disconnect.
    options.warmUp = Duration.ofSeconds(6);

    LoadReport report = runLoad(options, defect);

    assertThat(report.hotBoardStatistics().getCount(Counter.VISITS_CHECKED)).isPositive();
    assertThat(report.isClean()).as(report.toText()).isEqualTo(defect == Defect.NONE);
    assertThat(report.hotBoardStatistics().violationDescriptions)
        .allMatch(text -> text.contains("a visitor saw other changes"));
  }

  @Test
  void mergesReportFilesWithoutLoss(@TempDir Path directory) throws IOException {
    LoadOptions options = createOptions(LoadOptions.Profile.SIMPLE);
    options.rate = 0;
    options.inFlightCount = 16;
    LoadReport report = runLoad(options, Defect.NONE);
    Path file = directory.resolve("report.json");
    ReportFile.write(file, report);
    LoadReport merged = ReportFile.read(file);
    assertThat(merged.toJson()).isEqualTo(report.toJson());

    merged.statistics().addAll(ReportFile.read(file).statistics());
    assertThat(merged.toJson().at("/confirmMillis/count").asLong())
        .isEqualTo(2 * report.toJson().at("/confirmMillis/count").asLong());
  }

  @Test
  void failsWithTheUrlsIfNoNodeAnswers() {
    URI url;
    try (var server = new FakeBoardServer(Defect.NONE, 1)) {
      url = server.getUrl();
    }
    LoadOptions options = createOptions(LoadOptions.Profile.SIMPLE);
    options.timeout = Duration.ofMillis(200);

    assertThatThrownBy(
            LoadRun.start(options, () -> List.of(url), DURATION, Instant.EPOCH)::waitForReport)
        .isInstanceOf(LoadFailedException.class)
        .hasMessageContaining(url.toString());
  }

  private static LoadOptions createOptions(LoadOptions.Profile profile) {
    var options = new LoadOptions();
    options.profile = profile;
    options.rate = 2000;
    options.boardCount = 8;
    options.threadCount = 2;
    options.seed = 1;
    options.warmUp = Duration.ZERO;
    options.pacing = LoadOptions.Pacing.SLEEP;
    return options;
  }

  private static LoadReport runLoad(LoadOptions options, Defect defect) {
    try (var server = new FakeBoardServer(defect, 1)) {
      return runLoad(options, server);
    }
  }

  private static LoadReport runLoad(LoadOptions options, FakeBoardServer server) {
    return LoadRun.start(options, () -> List.of(server.getUrl()), DURATION, Instant.EPOCH)
        .waitForReport();
  }
}
