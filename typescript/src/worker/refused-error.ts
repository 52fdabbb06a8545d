const CODE_PATTERN = /^[a-z0-9_]{1,64}$/;

export class RefusedError extends Error {
  override readonly name = 'RefusedError';

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
    if (!CODE_PATTERN.test(code)) {
      throw new TypeError(`the code of a refusal must match ${String(CODE_PATTERN)}: ${code}`);
    }
  }
}
