const REQUEST_TIMEOUT_MILLIS = 10_000;

/** Returns the page's own node and the listed ones. A node serves the list without its bucket. */
export async function fetchNodeUrls(): Promise<string[]> {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  const listedUrls = await fetch('/tenure-nodes.json', { signal })
    .then((response) => (response.ok ? (response.json() as Promise<string[]>) : []))
    .catch(() => []);
  return [...new Set([location.origin, ...listedUrls])];
}

/** Reads a board over HTTP, from the first node that answers. */
export class BoardHttp {
  /** The node that has answered last is first. */
  #urls: readonly string[];
  readonly #boardPath: string;
  readonly #headers: Record<string, string>;

  constructor(urls: readonly string[], boardName: string, token: string) {
    this.#urls = urls;
    this.#boardPath = `/objects/board/${encodeURIComponent(boardName)}`;
    this.#headers = token === '' ? {} : { authorization: `Bearer ${token}` };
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
        this.#urls = [...new Set([url, ...this.#urls])];
        return response.json();
      }
      if (response !== undefined) {
        throw new Error(`GET ${path} answered with status ${response.status}`);
      }
    }
    throw new Error(`no node answered GET ${path}`);
  }
}
