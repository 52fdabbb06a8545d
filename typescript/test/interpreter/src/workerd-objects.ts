/** Takes the place of `tenure:objects` on workerd. */
export { DurableObject as TenureObject } from 'cloudflare:workers';

export function deliver(): void {
  // The test compares Tenure's deliveries with the keys that are written beside them.
}
