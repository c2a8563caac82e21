// Shows a tile for each server. Healthy tiles are pale, so that the few others stand out among hundreds.

import { bar, byId, bytes, counted, element, fill, usedShare, integer } from "./text.js";

// With up to this many servers, each tile has room for its server's name.
const MAX_LABELLED_TILES = 24;

// A server is shown in the first state that fits it. Each state has a sign as well as a colour.
const STATES = [
  { stateClass: "suspect", sign: "!", fits: (_, accusations) => accusations.some((it) => it.weight !== "slow") },
  { stateClass: "down", sign: "×", fits: (server) => !server.up && server.state !== "drained" },
  { stateClass: "full", sign: "F", fits: (server) => server.full },
  { stateClass: "draining", sign: "–", fits: (server) => server.state !== "active" },
  { stateClass: "rebuilding", sign: "↑", fits: (server) => server.in_sync_groups < server.groups },
  { stateClass: "slow", sign: "~", fits: (_, accusations) => accusations.length > 0 },
  { stateClass: "filling", sign: "%", fits: (server) => usedShare(server) > 0.8 },
  { stateClass: "in-sync", sign: "", fits: () => true },
];

const inOrder = new Intl.Collator("en", { numeric: true }).compare;
const tiles = new Map();
const headings = new Map();
let [servers, layout, chosen, pointed] = [[], "", null, null];

function makeTile({ name }) {
  const tile = element("button", "tile");
  tile.setAttribute("aria-label", name);
  tile.dataset.name = name;
  tile.onpointerenter = tile.onfocus = () => showDetail((pointed = name));
  tile.onpointerleave = tile.onblur = () => showDetail((pointed = null));
  tile.onclick = () => paint((chosen = chosen === name ? null : name));
  tiles.set(name, tile);
  return tile;
}

// Tiles are made only when servers come or go, so that they keep the pointer and the focus.
function arrange() {
  const racks = [...Map.groupBy(servers, (server) => server.domain)].sort(([a], [b]) => inOrder(a, b));
  const shelf = (some) => element("div", "shelf", ...some.map(makeTile));
  const rack = ([name, some]) =>
    element("div", "rack", headings.set(name, element("h3", "")).get(name), shelf(some));
  // Where every server is a failure domain of its own, headings would only repeat their names.
  const isLoose = racks.length === servers.length;
  [tiles, headings].forEach((map) => map.clear());
  byId("racks").className = `${isLoose ? "loose" : ""} ${servers.length <= MAX_LABELLED_TILES ? "roomy" : ""}`;
  byId("racks").replaceChildren(...(isLoose ? [shelf(servers)] : racks.map(rack)));
}

function isSought(server) {
  const sought = byId("find").value.trim();
  const isExact = (it) => it.name === sought || it.domain === sought;
  return servers.some(isExact) ? isExact(server) : `${server.name} ${server.domain} ${server.address}`.includes(sought);
}

function paint() {
  const isFinding = byId("find").value.trim() !== "";
  for (const server of servers) {
    const [tile, { stateClass, sign }] = [tiles.get(server.name), server.look];
    tile.className = `tile ${stateClass} ${isFinding && !isSought(server) ? "dim" : ""} ${server.name === chosen ? "chosen" : ""}`;
    tile.style.setProperty("--used", `${100 * usedShare(server)}%`);
    tile.title = `${server.name}: ${stateClass}`;
    if (servers.length > MAX_LABELLED_TILES) {
      fill(tile, sign);
    } else {
      const words = element("span", "quiet", `${server.domain} · ${stateClass}`);
      fill(tile, element("b", "", server.name), words, bar(usedShare(server)));
    }
  }
  for (const [name, heading] of headings) {
    const down = servers.filter((server) => server.domain === name && server.look.stateClass === "down").length;
    fill(heading, name, element("b", "", down ? `${down} down` : ""));
  }
  showDetail();
}

function showDetail() {
  const found = byId("find").value.trim() ? servers.filter(isSought) : [];
  const server = servers.find((it) => it.name === (pointed ?? chosen)) ?? (found.length === 1 ? found[0] : null);
  if (!server) return fill(byId("detail"), "Point at a server to see more. Each tile shows the share of its disk in use.");
  const reported = [
    `${server.in_sync_groups} of ${counted(server.groups, "group")} in sync`,
    `${bytes(server.used_bytes)} used, ${bytes(server.free_bytes)} free`,
    `${integer(server.pending_versions)} blocks in logs`,
    `${bytes(server.rebuilt_bytes)} rebuilt`,
    `${integer(server.damaged)} damaged`,
  ];
  const facts = [
    ...[server.domain, server.address ?? "has never reported", server.state],
    ...(server.up ? reported : ["down"]),
    ...server.accusations.map((accusation) => accusation.misbehaviour),
    ...(server.blocked ? [`cannot be replaced yet: ${server.blocked}`] : []),
  ];
  fill(byId("detail"), element("b", "", server.name), ` · ${facts.join(" · ")}`);
}

export function showRacks(overview) {
  const accused = Map.groupBy(overview.status.suspects, (suspect) => suspect.name);
  servers = overview.servers.map((server) => {
    const accusations = accused.get(server.name) ?? [];
    return { ...server, accusations, look: STATES.find((state) => state.fits(server, accusations)) };
  });
  const wanted = servers.map((server) => `${server.name} ${server.domain}`).join();
  if (wanted !== layout) arrange((layout = wanted));
  paint();
  const counts = Map.groupBy(servers, (server) => server.look);
  const key = (state) => {
    const count = element("b", "", integer(counts.get(state).length));
    return element("span", "", element("span", `tile ${state.stateClass}`, state.sign), count, state.stateClass);
  };
  fill(byId("states"), ...STATES.filter((state) => counts.has(state)).reverse().map(key));
}

byId("find").oninput = paint;
