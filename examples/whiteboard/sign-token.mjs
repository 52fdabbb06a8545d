// Prints a token for the whiteboard. A real deployment signs the same claims in its login service.
import { readFileSync } from 'node:fs';
import { SignJWT } from 'jose';

const [keyFile, user, board, role, lifetime = '1h'] = process.argv.slice(2);
if (!['editor', 'viewer'].includes(role)) {
  console.error('Usage: node sign-token.mjs KEY_FILE USER BOARD editor|viewer [LIFETIME]');
  process.exit(2);
}
const key = new TextEncoder().encode(readFileSync(keyFile, 'utf8').trim());
const token = new SignJWT({ sub: user, board, role })
  .setProtectedHeader({ alg: 'HS256' })
  .setExpirationTime(lifetime);
console.log(await token.sign(key));
