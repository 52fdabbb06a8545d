package dev.tenure.node.config;

import dev.tenure.node.common.HostPort;
import dev.tenure.node.common.Urls;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The value syntax that all commands share: durations, sizes, entries and addresses. */
public final class OptionTypes {
  private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,18}) ?([A-Za-z]*)");
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("", 1L, "B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);

  /** 100 years, so that a duration in nanoseconds can be added to a clock reading. */
  private static final long MAX_MILLIS = Duration.ofDays(36_500).toMillis();

  private OptionTypes() {}

  /** A number of bytes, written as {@code 512MiB}. */
  public record ByteSize(long bytes) {}

  /** Registers the converters on {@code commandLine} and its subcommands. */
  static CommandLine registerConverters(CommandLine commandLine) {
    return commandLine
        .registerConverter(Duration.class, createConverter(OptionTypes::parseDuration))
        .registerConverter(ByteSize.class, createConverter(OptionTypes::parseByteSize))
        .registerConverter(KeyValue.class, createConverter(KeyValue::parse))
        .registerConverter(URI.class, createConverter(Urls::parse))
        .registerConverter(HostPort.class, createConverter(HostPort::parse))
        .registerConverter(
            InetSocketAddress.class, createConverter(text -> HostPort.parse(text).resolve()));
  }

  public static Duration parseDuration(String text) {
    String expected = "a duration: an integer and one of ms, s, m, h, d, such as 30s";
    return Duration.ofMillis(parseQuantity(text, MILLIS_BY_UNIT, MAX_MILLIS, expected));
  }

  static ByteSize parseByteSize(String text) {
    String expected = "a size: an integer and one of B, KiB, MiB, GiB, TiB, such as 512MiB";
    return new ByteSize(parseQuantity(text, BYTES_BY_UNIT, Long.MAX_VALUE, expected));
  }

  private static long parseQuantity(
      String text, Map<String, Long> factorByUnit, long maximum, String expected) {
    Matcher matcher = QUANTITY.matcher(text);
    Long factor = matcher.matches() ? factorByUnit.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException("'%s' is not %s".formatted(text, expected));
    }
    long count = Long.parseLong(matcher.group(1));
    if (count > maximum / factor) {
      throw new IllegalArgumentException(
          "'%s' exceeds the maximum of %d%s".formatted(text, maximum / factor, matcher.group(2)));
    }
    return count * factor;
  }

  private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }
}
