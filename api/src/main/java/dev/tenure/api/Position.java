package dev.tenure.api;

/**
 * Names one write of an object forever. The epoch rises with every activation, and the sequence
 * with every write; the sequence does not restart in a new epoch. Sequence 0 precedes the first
 * write.
 */
public record Position(long epoch, long sequence) {
  /** Precedes every write of every object. */
  public static final Position START = new Position(0, 0);

  public Position {
    if (epoch < 0 || sequence < 0) {
      throw new IllegalArgumentException(
          "epoch and sequence must be >= 0: epoch=%d, sequence=%d".formatted(epoch, sequence));
    }
  }

  /** Parses {@code EPOCH.SEQUENCE}, or throws {@link IllegalArgumentException}. */
  public static Position parse(String text) {
    if (!text.matches("[0-9]{1,18}[.][0-9]{1,18}")) {
      throw new IllegalArgumentException("expected a position as EPOCH.SEQUENCE, got: " + text);
    }
    int separatorIndex = text.indexOf('.');
    return new Position(
        Long.parseLong(text.substring(0, separatorIndex)),
        Long.parseLong(text.substring(separatorIndex + 1)));
  }

  @Override
  public String toString() {
    return epoch + "." + sequence;
  }
}
