import { existsSync, readFileSync } from 'node:fs';
import { dirname, join } from 'node:path';
import { expect, test } from 'vitest';
import { ROOT_DIRECTORY } from './dev-cluster.js';
import { listPages } from './pages.js';

function readWithoutCodeBlocks(page: string): string {
  return readFileSync(join(ROOT_DIRECTORY, page), 'utf8').replace(/^ *```.*?^ *```/gms, '');
}

/** Returns the anchors that GitHub derives from the headings of `page`. */
function listAnchors(page: string): string[] {
  return Array.from(readWithoutCodeBlocks(page).matchAll(/^#+ (.*)$/gm), ([, heading = '']) =>
    heading
      .toLowerCase()
      .replace(/[^\p{L}\p{N}_ -]/gu, '')
      .replaceAll(' ', '-'),
  );
}

function isLinkValid(page: string, link: string): boolean {
  const [path, anchor] = link.split('#');
  const targetPath = path ? join(dirname(page), path) : page;
  return (
    existsSync(join(ROOT_DIRECTORY, targetPath)) &&
    (anchor === undefined || listAnchors(targetPath).includes(anchor))
  );
}

test('every relative link of the manual and the journal has its file and its heading', () => {
  const links = listPages(['docs', 'journal']).flatMap((page) =>
    Array.from(
      readWithoutCodeBlocks(page).matchAll(/\]\((?!\w+:)([^)\s]+)\)/g),
      ([, link = '']) => ({ page, link }),
    ),
  );

  expect(links).not.toHaveLength(0);
  expect(links.filter(({ page, link }) => !isLinkValid(page, link))).toEqual([]);
});
