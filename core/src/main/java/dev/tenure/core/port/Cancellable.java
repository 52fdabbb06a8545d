package dev.tenure.core.port;

/** A pending timer or operation. Its callback does not run after {@link #cancel}. */
public interface Cancellable {
  Cancellable NONE = () -> {};

  void cancel();
}
