// Two people's edits of one address list merge unless one gives an address that the other takes away.
import { wrong } from "./fields.js";

// span takes a network as the API writes it.
function span(network, side) {
  const [address, bits] = network.split("/");
  const first = address.split(".").reduce((sum, byte) => 256 * sum + Number(byte), 0);
  return { network, side, first, end: first + 2 ** (32 - bits) };
}

function checkApart(mine, theirs) {
  const spans = [mine, theirs].flatMap((networks, side) => [...networks].map((network) => span(network, side))).sort((a, b) => a.first - b.first);
  const furthest = [];
  for (const one of spans) {
    const other = furthest[1 - one.side];
    if (other?.end > one.first) {
      const [my, their] = one.side === 0 ? [one, other] : [other, one];
      wrong(`Your edit of ${my.network} contradicts someone else's of ${their.network}, so the two cannot be merged. Cancel, and edit the list as it now is.`);
    }
    if (!(furthest[one.side]?.end > one.end)) furthest[one.side] = one;
  }
}

// mergeNetworks makes my edit of the base in their list.
export function mergeNetworks(...lists) {
  const [base, mine, theirs] = lists.map((networks) => new Set(networks));
  const [added, removed] = [mine.difference(base), base.difference(mine)];
  checkApart(added, base.difference(theirs));
  checkApart(removed, theirs.difference(base));
  return [...theirs.difference(removed).union(added)];
}
