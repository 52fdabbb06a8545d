/** An SQLite file system that holds only main databases. Journals and temporary data stay in memory. */
import { PAGE_BYTES, type PageFile } from './page-file.js';
import { capi, functions, getEpoch, getHeap, SqlError, sqlite, wasm } from './sqlite.js';

const VFS_NAME = 'tenure';
const POINTER_BYTES = 4;

const filesByPointer = new Map<number, PageFile>();
let filesEpoch = getEpoch();
let openingFile: PageFile | undefined;

function getFile(pointer: number): PageFile {
  const file = filesByPointer.get(pointer);
  if (file === undefined) {
    throw new Error(`SQLite used a file that is not open: pointer=${pointer}`);
  }
  return file;
}

function viewHeap(pointer: number, byteCount: number): Uint8Array {
  return new Uint8Array(getHeap().buffer, pointer, byteCount);
}

function writeResult(pointer: number, value: number): typeof capi.SQLITE_OK {
  getHeap().writeInt32LE(value, pointer);
  return capi.SQLITE_OK;
}

const ioMethods = Object.assign(new capi.sqlite3_io_methods(), { $iVersion: 1 });
const vfs = Object.assign(new capi.sqlite3_vfs(), {
  $iVersion: 2,
  $szOsFile: POINTER_BYTES,
  $mxPathname: VFS_NAME.length + 16,
});
const defaultVfs = new capi.sqlite3_vfs(functions.sqlite3_vfs_find(0));
for (const method of ['$xRandomness', '$xSleep', '$xCurrentTime', '$xCurrentTimeInt64']) {
  Reflect.set(vfs, method, Reflect.get(defaultVfs, method));
}

// The package declares 64-bit offsets as numbers, but passes them as bigints.
sqlite.vfs.installVfs({
  io: {
    struct: ioMethods,
    methods: {
      xClose: (file) => {
        filesByPointer.delete(file);
        return capi.SQLITE_OK;
      },
      xRead: (file, target, byteCount, offset: number | bigint) =>
        getFile(file).read(Number(offset), viewHeap(target, byteCount))
          ? capi.SQLITE_OK
          : capi.SQLITE_IOERR_SHORT_READ,
      xWrite: (file, source, byteCount, offset: number | bigint) => {
        if (
          !getFile(file).isWritable ||
          byteCount !== PAGE_BYTES ||
          Number(offset) % PAGE_BYTES !== 0
        ) {
          return capi.SQLITE_IOERR_WRITE;
        }
        getFile(file).writePage(Number(offset) / PAGE_BYTES, viewHeap(source, byteCount));
        return capi.SQLITE_OK;
      },
      xTruncate: (file, byteCount: number | bigint) => {
        if (!getFile(file).isWritable) {
          return capi.SQLITE_IOERR_TRUNCATE;
        }
        getFile(file).truncate(Number(byteCount) / PAGE_BYTES);
        return capi.SQLITE_OK;
      },
      xFileSize: (file, result) => {
        getHeap().writeBigInt64LE(BigInt(getFile(file).byteCount), result);
        return capi.SQLITE_OK;
      },
      xSync: () => capi.SQLITE_OK,
      xLock: () => capi.SQLITE_OK,
      xUnlock: () => capi.SQLITE_OK,
      xCheckReservedLock: (_file, result) => writeResult(result, 0),
      xFileControl: () => capi.SQLITE_NOTFOUND,
      xDeviceCharacteristics: () => 0,
    },
  },
  vfs: {
    struct: vfs,
    name: VFS_NAME,
    methods: {
      xOpen: (_vfs, _path, file, flags, resultFlags) => {
        if (openingFile === undefined) {
          writeResult(file, 0);
          return capi.SQLITE_CANTOPEN;
        }
        filesByPointer.set(file, openingFile);
        openingFile = undefined;
        writeResult(file, ioMethods.pointer);
        return writeResult(resultFlags, flags);
      },
      xDelete: () => capi.SQLITE_OK,
      xAccess: (_vfs, _path, _flags, result) => writeResult(result, 0),
      xFullPathname: (_vfs, path, maxBytes, result) => {
        wasm.cstrncpy(result, path, maxBytes);
        return capi.SQLITE_OK;
      },
      xGetLastError: () => 0,
    },
  },
});

/** Returns a connection to the database in `file`. */
export function openDatabase(file: PageFile): number {
  if (filesEpoch !== getEpoch()) {
    filesByPointer.clear();
    filesEpoch = getEpoch();
  }
  openingFile = file;
  const result = wasm.alloc(POINTER_BYTES);
  const flags = capi.SQLITE_OPEN_READWRITE | capi.SQLITE_OPEN_CREATE;
  const code = functions.sqlite3_open_v2(vfs.$zName, result, flags, vfs.$zName);
  const database = getHeap().readInt32LE(result);
  wasm.dealloc(result);
  if (code !== capi.SQLITE_OK) {
    functions.sqlite3_close_v2(database);
    throw new SqlError(`SQLite cannot open the database: code=${code}`, code);
  }
  return database;
}
