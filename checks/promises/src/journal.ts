// Damages a journal, whose files docs/formats.md describes.
import { readdir, readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import type { Random } from './random.js';
import { logStep } from './wait.js';

const SECTOR_BYTES = 512;

/** Flips one bit in the last sector that is not all zeros. */
export async function corruptLastJournalSector(dataDir: string, random: Random): Promise<void> {
  const directory = join(dataDir, 'journal');
  const names = (await readdir(directory)).filter((name) => name.startsWith('journal-'));
  for (const name of names.sort().reverse()) {
    const path = join(directory, name);
    const content = await readFile(path);
    const lastOffset = content.findLastIndex((byte) => byte !== 0);
    if (lastOffset < 0) continue;
    const offset = lastOffset - (lastOffset % SECTOR_BYTES) + random.drawInteger(SECTOR_BYTES);
    logStep(`flip a bit at offset ${offset} of ${path}`);
    content.writeUInt8(content.readUInt8(offset) ^ 1, offset);
    await writeFile(path, content);
    return;
  }
  throw new Error(`${directory} has no journal file with content`);
}
