/** The build substitutes these for the runtime's uses of the globals, which an application may replace. */
export { Buffer } from 'node:buffer';
export { performance } from 'node:perf_hooks';
export { default as process } from 'node:process';
