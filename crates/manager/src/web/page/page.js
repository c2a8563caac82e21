// Asks the manager for an overview every second, and shows it.

import { showPlots } from "./plot.js";
import { showRacks } from "./racks.js";
import { ago, amount, bar, byId, bytes, counted, element, fill, latency, percent, usedShare, integer } from "./text.js";

const REFRESH_INTERVAL_MS = 1000;
const TIMEOUT_MS = 8000;
const STALLED_MS = 1000;
const MAX_LISTED = 100;

const EVIDENCE = {
  certain: ["certain", "No correct node does that: the suspect is faulty, or else all its accusers are."],
  likely: ["likely", "It is probably faulty, though there is an innocent explanation."],
  slow: ["may be honest", "It is slow or out of reach, as an honest node may be."],
};

function some(names, count) {
  const listed = names.slice(0, 3);
  return listed.join(", ") + (count > listed.length ? ` and ${integer(count - listed.length)} more` : "");
}

function verdict(status) {
  const { volumes_affected: names, volumes_affected_count: affected, volumes_unavailable_count: lost } = status;
  if (status.health === "ok") return ["Healthy", "Every group has all its members, and each is in sync."];
  if (status.health === "degraded") return ["Degraded", `Every volume works, ${integer(affected)} with reduced redundancy.`];
  return ["Unavailable", `${counted(lost, "volume")} cannot be written: ${some(names.slice(0, lost), lost)}`];
}

function showSummary({ status, gateways, gateways_up, available: [available] }) {
  const [word, meaning] = verdict(status);
  document.title = `${word} · Stonework`;
  byId("verdict").className = status.health;
  fill(byId("health"), word);
  const accused = new Set(status.suspects.filter((it) => it.weight !== "slow").map((it) => it.name)).size;
  fill(byId("meaning"), meaning, element("b", "suspect", accused ? ` But see ${counted(accused, "suspect")} below.` : ""));
  const stat = (name, stateClass, value, rest, ...more) => {
    const words = element("dd", stateClass, element("b", "", value), element("span", "quiet", ` ${rest}`), ...more);
    return element("div", "", element("dt", "", name), words);
  };
  const part = (name, good, all) => stat(name, good < all ? "degraded" : "", integer(good), `of ${integer(all)}`);
  const { space } = status;
  const size = `of ${bytes(space.used_bytes + space.free_bytes)}`;
  const trash = space.trashed_volumes ? ` · ${integer(space.trashed_volumes)} in the trash` : "";
  fill(
    byId("stats"),
    part("Servers up", status.servers.up, status.servers.total),
    part("Groups in sync", status.groups_ok, status.groups),
    part("Gateways up", gateways_up, gateways),
    stat("Volumes", "", integer(status.volumes), `· ${bytes(space.provisioned_bytes)}${trash}`),
    stat("Space used", usedShare(space) > 0.8 ? "filling" : "", bytes(space.used_bytes), size, bar(usedShare(space))),
    stat("Guests can write", "", bytes(available.bytes), `at ${available.code}`),
  );
}

function row(stateClass, words, numbers) {
  const cells = [...words.map((it) => element("td", "", it)), ...numbers.map((it) => element("td", "number", it))];
  return element("tr", stateClass, ...cells);
}

function showSuspects(suspects) {
  byId("suspects").hidden = !suspects.length;
  const accusation = (suspect) => {
    const [word, title] = EVIDENCE[suspect.weight];
    const evidence = Object.assign(element("span", "pill", word), { title });
    const words = [suspect.name, suspect.misbehaviour, evidence, some(suspect.accusers, suspect.accuser_count)];
    return row(suspect.weight, words, [integer(suspect.count), ago(suspect.seconds_ago)]);
  };
  fill(byId("accusations"), ...suspects.map(accusation));
}

function showAttention({ health, reasons, notes }) {
  const lines = [...reasons.map((it) => element("li", health, it)), ...notes.map((it) => element("li", "", it))];
  const more = lines.length > MAX_LISTED ? [element("li", "", `and ${lines.length - MAX_LISTED} more`)] : [];
  byId("attention").hidden = !lines.length;
  fill(byId("reasons"), ...lines.slice(0, MAX_LISTED), ...more);
}

function showRepair({ health, progress_permille, moves, scrub, rebuild_bytes_per_second: throttle }) {
  const task = (what, permille) => [
    element("p", "", what, element("span", "number", percent(permille / 1000))),
    bar(permille / 1000, "rebuilding"),
  ];
  const all = `All members that are not in sync${throttle === null ? "" : `, at ${bytes(throttle)}/s each`}`;
  const tasks = [
    ...(health === "ok" ? [] : task(all, progress_permille)),
    ...(scrub?.finished < scrub?.servers ? task(`Scrub, ${integer(scrub.damaged)} damaged`, scrub.progress_permille) : []),
    ...moves.slice(0, MAX_LISTED).flatMap((it) => task(`Group ${it.group}: ${it.from} → ${it.to}`, it.progress_permille)),
  ];
  fill(byId("work"), ...(tasks.length ? tasks : [element("span", "quiet", "There is nothing to repair.")]));
}

function showGateways(busiest) {
  byId("gateways").hidden = !busiest.length;
  const gateway = ({ name, load: { reads, writes }, oldest_request_ms }) => {
    const isStalled = oldest_request_ms >= STALLED_MS;
    const p99 = latency(Math.max(reads.p99_us, writes.p99_us) || null);
    const wait = isStalled ? `stalled ${Math.round(oldest_request_ms / 1000)} s` : p99;
    return row(isStalled ? "down" : "", [name], [amount(reads.per_second), amount(writes.per_second), wait]);
  };
  fill(byId("busiest"), ...busiest.map(gateway));
}

function showVolumes({ busiest_volumes: busiest, largest_volumes: largest }) {
  const volumes = [...busiest, ...largest.filter(({ name }) => !busiest.some((it) => it.name === name))];
  byId("volumes").hidden = !volumes.length;
  const volume = ({ name, size_bytes, usage, io_per_second: io }) => {
    const sizes = [io.read_bytes, io.written_bytes, size_bytes, usage.used_bytes, usage.snapshot_bytes];
    return row("", [name], [amount(io.reads), amount(io.writes), ...sizes.map(bytes)]);
  };
  fill(byId("volume-loads"), ...volumes.map(volume));
}

function warn(title, words) {
  document.title = `${title} · Stonework`;
  byId("banner").hidden = false;
  fill(byId("banner"), element("b", "", `${title}. `), words);
  fill(byId("pulse"), "read-only");
}

function show({ leads, overview }) {
  byId("cluster").hidden = !leads;
  if (!leads) {
    return warn("Not the leader", "This manager does not lead, so it knows nothing of the cluster. Open the leader’s page.");
  }
  byId("banner").hidden = true;
  fill(byId("pulse"), `read-only · live at ${new Date().toLocaleTimeString()}`);
  showSummary(overview);
  showSuspects(overview.status.suspects);
  showPlots(overview.history);
  showRacks(overview);
  showAttention(overview.status);
  showRepair(overview.status);
  showGateways(overview.busiest);
  showVolumes(overview);
}

async function fetchOverview() {
  // fetch() refuses a URL that contains a user name and a password, so this leaves them out.
  const address = new URL("overview.json", location.origin + location.pathname);
  const response = await fetch(address, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  return response.json();
}

for (let heardAt = Date.now(); ; ) {
  const response = await fetchOverview().catch(() => null);
  byId("cluster").classList.toggle("stale", !response);
  if (response) {
    heardAt = Date.now();
    show(response);
  } else {
    const age = ago(Math.round((Date.now() - heardAt) / 1000));
    warn("No answer", `The manager last answered ${age}. Attached volumes work without it.`);
  }
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
