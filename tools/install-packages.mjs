// Installs the workspace's npm packages, unless those of the present lock file are installed.
import { execFileSync } from 'node:child_process';
import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { join, resolve } from 'node:path';

const workspaceDirectory = resolve(import.meta.dirname, '..');
const lockText = readFileSync(join(workspaceDirectory, 'package-lock.json'), 'utf8');
const installedLockPath = join(workspaceDirectory, 'node_modules/.installed-lock.json');
if (!existsSync(installedLockPath) || readFileSync(installedLockPath, 'utf8') !== lockText) {
  const npmArguments = [
    'ci',
    '--include=dev',
    '--ignore-scripts',
    '--prefer-offline',
    '--loglevel=error',
  ];
  execFileSync('npm', npmArguments, {
    cwd: workspaceDirectory,
    stdio: ['ignore', 'ignore', 'inherit'],
  });
  writeFileSync(installedLockPath, lockText);
}
