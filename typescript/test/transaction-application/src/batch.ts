import { RefusedError } from 'tenure:objects';

/** Stores three items concurrently, of which the first is refused. `step` names what each awaits. */
export function storeInvalidBatch({ storage }: DurableObjectState, step: string): Promise<unknown> {
  const storeItem = async (key: string) => {
    if (step === 'digest') {
      await crypto.subtle.digest('SHA-256', new Uint8Array(key === 'invalid' ? 1 : 1 << 20));
    }
    if (key === 'invalid') {
      throw new RefusedError('invalid_item', 'the batch has an invalid item');
    }
    await (step === 'nested'
      ? storage.transaction((transaction) => transaction.put(key, 1))
      : storage.put(key, 1));
  };
  return Promise.all(['invalid', 'first', 'second'].map(storeItem));
}
