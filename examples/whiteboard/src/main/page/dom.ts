export function getElement<Type extends Element>(selector: string, type: new () => Type): Type {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) {
    throw new Error(`the page has no ${type.name} that matches ${selector}`);
  }
  return element;
}

export function createSvgElement<Tag extends keyof SVGElementTagNameMap>(
  tag: Tag,
  attributes: Record<string, string | number>,
): SVGElementTagNameMap[Tag] {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  return element;
}

export function setText(selector: string, text: string): void {
  getElement(selector, HTMLElement).textContent = text;
}

const NOTICE_MILLIS = 8000;
let noticeTimer: number | undefined;

export function showNotice(text: string, isPermanent = false): void {
  const notice = getElement('#notice', HTMLElement);
  notice.textContent = text;
  notice.hidden = false;
  clearTimeout(noticeTimer);
  if (!isPermanent) {
    noticeTimer = window.setTimeout(() => (notice.hidden = true), NOTICE_MILLIS);
  }
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
