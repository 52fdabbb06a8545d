// Damages a journal, whose files docs/internals/formats.md describes.
import { readdir, readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { logStep } from './wait.js';

const SECTOR_BYTES = 512;
const SECTOR_PAYLOAD_BYTES = 508;

/** Flips one bit in the last nonzero byte of payload, which belongs to the last frame. */
export async function corruptLastJournalFrame(dataDir: string): Promise<void> {
  const directory = join(dataDir, 'journal');
  const names = (await readdir(directory)).filter((name) => name.startsWith('journal-'));
  for (const name of names.sort().reverse()) {
    const path = join(directory, name);
    const content = await readFile(path);
    const lastOffset = content.findLastIndex((byte) => byte !== 0);
    if (lastOffset < 0) continue;
    const payloadEnd = lastOffset - (lastOffset % SECTOR_BYTES) + SECTOR_PAYLOAD_BYTES;
    const offset = content.subarray(0, payloadEnd).findLastIndex((byte) => byte !== 0);
    logStep(`flip a bit at offset ${offset} of ${path}`);
    content.writeUInt8(content.readUInt8(offset) ^ 1, offset);
    await writeFile(path, content);
    return;
  }
  throw new Error(`${directory} has no journal file with content`);
}
