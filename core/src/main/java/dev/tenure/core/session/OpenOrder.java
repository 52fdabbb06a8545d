package dev.tenure.core.session;

/**
 * Orders the connections of one object by their opening, across owners.
 *
 * @param epoch that of the activation that opened the connection, or 0 if that is not known
 * @param number rises with each connection of one activation
 */
public record OpenOrder(long epoch, long number) implements Comparable<OpenOrder> {
  @Override
  public int compareTo(OpenOrder other) {
    return epoch == other.epoch
        ? Long.compare(number, other.number)
        : Long.compare(epoch, other.epoch);
  }
}
