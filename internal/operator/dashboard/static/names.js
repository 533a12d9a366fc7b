// Router names, which are unique only within a network.

let sharedNames = new Set();

// setRouters takes every router of a snapshot.
export function setRouters(routers) {
  const routersByName = Map.groupBy(routers, ({ name }) => name);
  sharedNames = new Set([...routersByName].filter(([, named]) => named.length > 1).map(([name]) => name));
}

// formatRouterName returns name, with its network if several networks use that name and asn is known.
export const formatRouterName = (asn, name) => asn && sharedNames.has(name) ? `AS${asn}/${name}` : name;
