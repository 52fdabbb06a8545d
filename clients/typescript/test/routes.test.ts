import { readFileSync } from 'node:fs';
import { expect, test } from 'vitest';
import { listOffers, type Destination } from '../src/destination.js';
import { computeScore, UrlSelector } from '../src/url-selector.js';

const cases = readFileSync(new URL('../../conformance/routes.txt', import.meta.url), 'utf8')
  .split(/^case /m)
  .slice(1)
  .map((text) => text.trim().split('\n'))
  .map(([name = '', urlLine = '', ...lines]) => [name, urlLine, lines] as const);

function formatDestination(destination: Destination): string {
  const { hostname, port } = destination.url;
  const offers = listOffers(destination).map((offer) => offer.replace('tenure.', ''));
  return [`${hostname}:${port || 80}`, ...offers].join(' ');
}

test.each(cases)('%s', (_, urlLine, lines) => {
  const [, ...addresses] = urlLine.split(' ');
  const options = { urls: addresses.map((each) => `http://${each}`), type: 'board', name: 'plan' };
  const selector = new UrlSelector(options);
  // The selector compares URLs by identity, and this lists all of its own.
  const { url: firstUrl } = selector.selectNext(undefined, 0);
  const others = selector.listDestinations(
    { url: firstUrl, attemptNumber: 0 },
    { isLeaving: true },
  );
  const urls = [firstUrl, ...others.map(({ url }) => url)];
  selector.restartRotation();
  let gatewayName = '';

  const transcript = lines.map((line) => {
    const [input = ''] = line.split(' = ');
    const [command, argument = '', ...rest] = input.split(' ');
    if (command === 'route') {
      gatewayName = argument;
      const nodes = rest.map((node) => node.split('@') as [string, string]);
      selector.setRoute(
        nodes.map(([name, url]) => ({ name, addressHash: computeScore(`http://${url}`, '') })),
      );
      return line;
    }
    const url = urls.find((each) => formatDestination({ url: each, attemptNumber: 0 }) === rest[1]);
    const current = url && { url, attemptNumber: 0, nodeNames: [gatewayName] };
    const destinations =
      command === 'move' && current !== undefined
        ? selector.listDestinations(current, {
            isLeaving: argument === 'leaving',
            isToOwner: argument === 'owner',
          })
        : Array.from({ length: Number(argument) }, () => selector.selectNext(current, 0));
    return `${input} = ${destinations.map(formatDestination).join(', ') || 'none'}`;
  });

  expect(transcript).toEqual(lines);
});
