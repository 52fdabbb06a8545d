import { capi, readCString, wasm } from './sqlite.js';

/** The other pragmas could change how the file is written. */
const ALLOWED_PRAGMAS = new Set(
  `case_sensitive_like data_version defer_foreign_keys foreign_key_check foreign_key_list
   foreign_keys ignore_check_constraints index_info index_list index_xinfo legacy_alter_table
   optimize page_size quick_check recursive_triggers reverse_unordered_selects table_info table_list
   table_xinfo`.split(/\s+/),
);

/** The host owns transactions, and would not store a second or a temporary database. */
const DENIED_ACTIONS = new Set<number>([
  capi.SQLITE_TRANSACTION,
  capi.SQLITE_SAVEPOINT,
  capi.SQLITE_ATTACH,
  capi.SQLITE_DETACH,
]);

const TABLE_ACTIONS = new Set<number>([capi.SQLITE_READ, capi.SQLITE_INSERT, capi.SQLITE_UPDATE]);

export const AUTHORIZATION_RULES =
  'use storage.transactionSync() for transactions; ATTACH, temporary tables, sqlite_dbpage and ' +
  'most pragmas are not available';

interface Pragma {
  readonly name: string;
  readonly argument: string | undefined;
}

let isTrusted = false;
let lastPragma: Pragma | undefined;

/** Returns the application's pragma that SQLite has prepared since the last call. */
export function takePragma(): Pragma | undefined {
  const pragma = lastPragma;
  lastPragma = undefined;
  return pragma;
}

/** Lets `action` prepare and run any statement. */
export function runTrusted<Value>(action: () => Value): Value {
  const wasTrusted = isTrusted;
  isTrusted = true;
  try {
    return action();
  } finally {
    isTrusted = wasTrusted;
  }
}

function isAllowed(action: number, subject: number, argument: number, schema: number): boolean {
  if (action === capi.SQLITE_PRAGMA) {
    const name = readCString(subject).toLowerCase();
    lastPragma = {
      name,
      argument: argument === 0 ? undefined : readCString(argument),
    };
    return ALLOWED_PRAGMAS.has(name) && (name !== 'page_size' || argument === 0);
  }
  if (action === capi.SQLITE_CREATE_VTABLE) {
    return readCString(argument).toLowerCase() !== 'sqlite_dbpage';
  }
  if (TABLE_ACTIONS.has(action) && readCString(subject) === 'sqlite_dbpage') {
    return false;
  }
  if (action === capi.SQLITE_INSERT && readCString(schema) === 'temp') {
    return false;
  }
  return !DENIED_ACTIONS.has(action);
}

export const AUTHORIZER = wasm.installFunction(
  'i(pipppp)',
  (_context: number, action: number, subject: number, argument: number, schema: number) =>
    isTrusted || isAllowed(action, subject, argument, schema) ? capi.SQLITE_OK : capi.SQLITE_DENY,
);
