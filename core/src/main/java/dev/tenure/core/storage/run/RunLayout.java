package dev.tenure.core.storage.run;

/**
 * The sizes at which a writer ends a block and a part, before compression. Readers do not depend on
 * them. A larger entry has a block of its own.
 */
public record RunLayout(int blockBytes, int partBytes) {
  public static final RunLayout DEFAULT = new RunLayout(16 << 10, 8 << 20);
}
