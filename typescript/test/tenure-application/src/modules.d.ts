/** The imports that only `wrangler.toml` makes possible. */
declare module 'aliased-package' {
  export const ORIGIN: string;
}
declare module '*.toml' {
  const text: string;
  export default text;
}
declare module '*.bin' {
  const bytes: ArrayBuffer;
  export default bytes;
}
declare module '*.wasm' {
  const module: WebAssembly.Module;
  export default module;
}
declare const BUILD_NUMBER: number;
