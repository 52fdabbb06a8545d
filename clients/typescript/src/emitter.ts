/** A typed event source. A listener that throws affects neither the source nor other listeners. */
export class Emitter<Events> {
  readonly #listeners = new Map<keyof Events, readonly ((event: never) => void)[]>();

  /** Adds a listener, and returns the function that removes it. */
  on<Name extends keyof Events>(name: Name, listener: (event: Events[Name]) => void): () => void {
    this.#listeners.set(name, [...(this.#listeners.get(name) ?? []), listener]);
    return () => {
      const remaining = this.#listeners.get(name)?.filter((other) => other !== listener);
      this.#listeners.set(name, remaining ?? []);
    };
  }

  protected emit<Name extends keyof Events>(name: Name, event: Events[Name]): void {
    for (const listener of this.#listeners.get(name) ?? []) {
      try {
        listener(event as never);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
}
