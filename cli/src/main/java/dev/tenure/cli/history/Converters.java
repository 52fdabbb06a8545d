package dev.tenure.cli.history;

import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.core.storage.history.HistoryPoint;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the arguments that name an object or a point in its history. */
final class Converters {
  static final String POINT_LABEL = "TIME|POSITION";
  static final String POINT_HELP =
      "A position such as 3.1200, or a time such as 2027-01-31T09:00:00Z.";

  private Converters() {}

  /** Returns {@code text} if it is a position, or a time that is not in the future. */
  static String requirePastPoint(String optionName, String text) {
    if (HistoryPoint.parse(text) instanceof HistoryPoint.AtTime(long timeMillis)
        && timeMillis
            > CommandEnvironment.getCurrent().getWallMillis() + Duration.ofMinutes(1).toMillis()) {
      throw new IllegalArgumentException(optionName + " is in the future: " + text);
    }
    return text;
  }

  static final class ToPoint implements ITypeConverter<HistoryPoint> {
    @Override
    public HistoryPoint convert(String text) {
      try {
        return HistoryPoint.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }
}
