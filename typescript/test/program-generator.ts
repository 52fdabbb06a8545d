import { Random } from '../../clients/typescript/test/simulation/random.js';
import {
  ARRAY_TYPES,
  PAUSE_SOURCES,
  type ProgramEvent,
  type Step,
  type SynchronousStep,
} from './interpreter/src/program.js';

const ROUND_COUNT = 4;
const EVENT_COUNT = 4;
const MAX_DEPTH = 3;

/** `$` stands for the event's prefix, and `#` for a small number. Equal texts hit the statement cache. */
const STATEMENTS = [
  'CREATE TABLE IF NOT EXISTS $rows (id INTEGER PRIMARY KEY, body TEXT)',
  'CREATE TABLE IF NOT EXISTS $log (id REFERENCES $rows ON DELETE CASCADE)',
  'CREATE VIRTUAL TABLE IF NOT EXISTS $search USING fts5 (body)',
  'CREATE INDEX IF NOT EXISTS $index ON $rows (body)',
  'CREATE TRIGGER IF NOT EXISTS $trigger AFTER INSERT ON $rows BEGIN INSERT INTO $log VALUES (new.id); END',
  'DROP TRIGGER IF EXISTS $trigger',
  'DROP INDEX IF EXISTS $index',
  'DROP TABLE IF EXISTS $log',
  'DROP TABLE IF EXISTS $search',
  'ALTER TABLE $rows ADD COLUMN extra# DEFAULT #',
  "INSERT INTO $rows (id, body) VALUES (#, 'small'), (#, 'second')",
  "INSERT INTO $rows (body) VALUES (replace(hex(zeroblob(#00)), '0', 'large#'))",
  "UPDATE $rows SET body = substr(body || ' changed', #) WHERE id % 3 = # % 3",
  'DELETE FROM $rows WHERE id % 4 = # % 4',
  "INSERT INTO $search VALUES ('word# word#')",
  "DELETE FROM $search WHERE $search MATCH 'word#'",
  'SELECT id, length(body) FROM $rows ORDER BY body, id',
  'SELECT count(*) FROM $log',
];
const SCHEMA_STATEMENTS = STATEMENTS.filter((text) => text.includes(' EXISTS '));

/** An event has its own keys and tables, so what it observes does not depend on the interleaving. */
class EventGenerator {
  readonly #random: Random;
  readonly #prefix: string;
  #deliveryCount = 0;

  constructor(random: Random, index: number) {
    this.#random = random;
    this.#prefix = `e${index}`;
  }

  drawEvent(isFirst: boolean): ProgramEvent {
    const setUp = isFirst ? STATEMENTS.slice(0, 3).map((text) => this.#createSqlStep(text)) : [];
    return { steps: [...setUp, ...this.#drawSteps(0)], throws: this.#drawBoolean(0.2) };
  }

  #drawSteps(depth: number): Step[] {
    return this.#drawList(depth === 0 ? 16 : 6, (): Step => {
      const fraction = this.#random.drawFraction();
      if (fraction < 0.25) {
        return { kind: 'pause', source: this.#drawItem(PAUSE_SOURCES) };
      } else if (fraction < 0.3) {
        return { kind: 'increment' };
      } else if (fraction < 0.42 && depth < MAX_DEPTH) {
        const steps = this.#drawSteps(depth + 1);
        return { kind: 'transaction', steps, throws: this.#drawBoolean(0.5) };
      } else if (fraction < 0.45 && depth < MAX_DEPTH) {
        return { kind: 'blockConcurrency', steps: this.#drawSteps(depth + 1) };
      }
      return this.#drawSynchronousStep(depth);
    });
  }

  #drawSynchronousStep(depth: number): SynchronousStep {
    const fraction = this.#random.drawFraction();
    const key = `${this.#prefix}/${this.#random.drawInteger(2)}`;
    if (fraction < 0.55) {
      return this.#createSqlStep(this.#drawItem(fraction < 0.25 ? SCHEMA_STATEMENTS : STATEMENTS));
    } else if (fraction < 0.65) {
      const elements = this.#drawList(5, () => this.#random.drawInteger(100));
      return { kind: 'put', key, type: this.#drawItem(ARRAY_TYPES), elements };
    } else if (fraction < 0.8) {
      return { kind: this.#drawItem(['get', 'delete', 'copyBuffer'] as const), key };
    } else if (fraction < 0.85 || depth >= MAX_DEPTH) {
      return { kind: 'deliver', text: `${this.#prefix}/${this.#deliveryCount++}` };
    }
    const steps = this.#drawList(4, () => this.#drawSynchronousStep(depth + 1));
    return { kind: 'transactionSync', steps, throws: this.#drawBoolean(0.5) };
  }

  #createSqlStep(template: string): SynchronousStep {
    const text = template.replaceAll('$', this.#prefix);
    return {
      kind: 'sql',
      text: text.replaceAll('#', () => String(1 + this.#random.drawInteger(9))),
    };
  }

  #drawList<Item>(maxCount: number, drawItem: () => Item): Item[] {
    return Array.from({ length: 1 + this.#random.drawInteger(maxCount) }, drawItem);
  }

  #drawItem<Item>(items: readonly Item[]): Item {
    return this.#random.drawItem(items) as Item;
  }

  #drawBoolean(probability: number): boolean {
    return this.#random.drawFraction() < probability;
  }
}

/** Returns rounds of events. Those of one round run concurrently. */
export function generateProgram(seed: number): ProgramEvent[][] {
  const random = new Random(seed);
  const generators = Array.from(
    { length: EVENT_COUNT },
    (_, index) => new EventGenerator(random, index),
  );
  return Array.from({ length: ROUND_COUNT }, (_, round) =>
    generators.map((generator) => generator.drawEvent(round === 0)),
  );
}
