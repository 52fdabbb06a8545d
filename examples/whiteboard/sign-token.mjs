// Prints a token for the whiteboard. A real deployment signs the same claims in its login service.
import { SignJWT } from 'jose';

const [user, board, role, lifetime = '1h'] = process.argv.slice(2);
const key = process.env.TENURE_SECRET_WHITEBOARD_KEY;
if (!key || !['editor', 'viewer'].includes(role)) {
  console.error(
    'Usage: TENURE_SECRET_WHITEBOARD_KEY=KEY node sign-token.mjs USER BOARD editor|viewer [LIFETIME]',
  );
  process.exit(2);
}
const token = new SignJWT({ sub: user, board, role })
  .setProtectedHeader({ alg: 'HS256' })
  .setExpirationTime(lifetime);
console.log(await token.sign(new TextEncoder().encode(key)));
