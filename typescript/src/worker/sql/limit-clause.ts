/**
 * workerd's SQLite allows `ORDER BY` and `LIMIT` in `DELETE` and `UPDATE`, and the WebAssembly build
 * does not. This applies SQLite's own translation of them, to a subquery for the rowids.
 */
import { SqlError } from './sqlite.js';
import { Statement } from './statement.js';

const UNSUPPORTED_CLAUSE = /^near "(order|limit)": syntax error/i;
/** Comments, quoted text, parameters and qualified names, words, and any other character. */
const TOKEN =
  /--.*|\/\*[^]*?(?:\*\/|$)|'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|[.:@$]?[\w$\u0080-\uffff]+|\S/g;

interface Token {
  readonly text: string;
  readonly index: number;
}

/** Returns the first statement's tokens outside parentheses, in upper case, and its length. */
function scanStatement(sql: string): { tokens: Token[]; length: number } {
  const tokens: Token[] = [];
  let depth = 0;
  for (const { 0: text, index } of sql.matchAll(TOKEN)) {
    if (text === ';') {
      return { tokens, length: index };
    }
    depth += Number(text === '(') - Number(text === ')');
    if (depth === 0 && !text.startsWith('--') && !text.startsWith('/*')) {
      tokens.push({ text: text.toUpperCase(), index });
    }
  }
  return { tokens, length: sql.length };
}

/** Returns undefined for an `UPDATE` with `FROM`, and if parameters would change their order. */
function translateLimitClause(sql: string): string | undefined {
  const { tokens, length } = scanStatement(sql);
  const findKeyword = (...words: string[]) => tokens.find(({ text }) => words.includes(text));
  const verb = findKeyword('DELETE', 'UPDATE', 'INSERT', 'REPLACE', 'SELECT', 'CREATE');
  const limitStart = findKeyword('ORDER', 'LIMIT')?.index;
  if ((verb?.text !== 'DELETE' && verb?.text !== 'UPDATE') || !findKeyword('LIMIT')) {
    return undefined;
  }
  const verbIndex = tokens.indexOf(verb);
  const prefixLength = verb.text === 'DELETE' ? 2 : tokens[verbIndex + 1]?.text === 'OR' ? 3 : 1;
  const returningStart = findKeyword('RETURNING')?.index ?? limitStart;
  const whereStart = findKeyword('WHERE')?.index ?? returningStart;
  const tableEnd = verb.text === 'DELETE' ? whereStart : findKeyword('SET')?.index;
  const returning = sql.slice(returningStart, limitStart);
  const hasJoin =
    verb.text === 'UPDATE' &&
    tokens.some(({ text }, index) => text === 'FROM' && tokens[index - 1]?.text !== 'DISTINCT');
  if (hasJoin || returning.match(TOKEN)?.some((text) => /^[?:@$]/.test(text))) {
    return undefined;
  }
  // Otherwise a common table expression could hide the table in the subquery.
  const schema = tokens[verbIndex + prefixLength + 1]?.text.startsWith('.') ? '' : 'main.';
  // A line break ends a trailing comment.
  return [
    sql.slice(0, whereStart),
    `WHERE _rowid_ IN (SELECT _rowid_ FROM ${schema}`,
    sql.slice(tokens[verbIndex + prefixLength]?.index, tableEnd),
    sql.slice(whereStart, returningStart),
    sql.slice(limitStart, length),
    ')',
    returning,
    sql.slice(length),
  ].join('\n');
}

/** Like {@link Statement.prepare}. */
export function prepareWithLimitClause(
  database: number,
  sql: string,
): [Statement | undefined, string] {
  try {
    return Statement.prepare(database, sql);
  } catch (error) {
    const isUnsupported = error instanceof SqlError && UNSUPPORTED_CLAUSE.test(error.message);
    const translated = isUnsupported ? translateLimitClause(sql) : undefined;
    if (translated === undefined) {
      throw error;
    }
    return Statement.prepare(database, translated);
  }
}
