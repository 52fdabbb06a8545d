package dev.tenure.core.storage.run;

/** How a call that may take several steps has ended. After YIELD and MISS, repeat the call. */
public enum Step {
  /** The result is available. */
  DONE,
  /** The step has used its time. */
  YIELD,
  /** A block is not local. Its fetch has started: see {@link RunSession#whenFetched}. */
  MISS,
  /** The operation has ended, and {@link RunSession#getFailure} has the cause. */
  FAILED
}
