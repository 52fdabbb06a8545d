/**
 * Runs `test`, which asserts the correct behavior for a known issue of the README. Rejects if
 * it passes, or if it fails with an error whose message lacks `expectedMessage`.
 */
export async function expectFailure(expectedMessage: string, test: () => unknown): Promise<void> {
  try {
    await test();
  } catch (error) {
    if (error instanceof Error && error.message.includes(expectedMessage)) return;
    throw new Error(`the test failed without the expected message "${expectedMessage}"`, {
      cause: error,
    });
  }
  throw new Error('the test passed: remove expectFailure and its known issue in README.md');
}
