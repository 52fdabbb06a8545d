const REQUEST_TIMEOUT_MILLIS = 10_000;

/** Reads a board over HTTP, from the first node that answers. */
export class BoardHttp {
  readonly #urls = [location.origin];
  readonly #boardPath: string;
  readonly #headers: Record<string, string>;

  constructor(boardName: string, token: string) {
    this.#boardPath = `/objects/board/${encodeURIComponent(boardName)}`;
    this.#headers = token === '' ? {} : { authorization: `Bearer ${token}` };
  }

  /** Returns the page's own node, followed by the others that the deployment lists. */
  async discoverNodes(): Promise<readonly string[]> {
    // Without the list the page still works through its own node, whose socket reports the cause.
    const listedUrls = (await this.#fetchJson('/nodes').catch(() => [])) as string[];
    this.#urls.push(...listedUrls.filter((url) => url !== location.origin));
    return this.#urls;
  }

  async readShapesAt(sequence: number): Promise<[string, Uint8Array][]> {
    const shapes = (await this.#fetchJson(`/shapes?at=${sequence}`)) as Record<string, string>;
    return Object.entries(shapes).map(([id, base64]) => [
      id,
      Uint8Array.from(atob(base64), (symbol) => symbol.charCodeAt(0)),
    ]);
  }

  async #fetchJson(path: string): Promise<unknown> {
    for (const url of this.#urls) {
      const response = await fetch(url + this.#boardPath + path, {
        headers: this.#headers,
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
      }).catch(() => undefined);
      if (response?.ok) {
        return response.json();
      }
      if (response !== undefined) {
        throw new Error(`GET ${path} answered with status ${response.status}`);
      }
    }
    throw new Error(`no node answered GET ${path}`);
  }
}
