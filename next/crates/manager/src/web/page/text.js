// Elements and numbers. What the manager sends only ever becomes text, never markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// Leaves what has not changed alone, so that it can be selected and copied.
export function fill(parent, ...children) {
  const isSame = (child, index) =>
    typeof child === "string" ? parent.childNodes[index].data === child : child.isEqualNode(parent.childNodes[index]);
  if (children.length !== parent.childNodes.length || !children.every(isSame)) parent.replaceChildren(...children);
}

export function bar(share, stateClass = "") {
  const filled = element("i", "");
  filled.style.width = percent(share);
  return element("span", `bar ${stateClass}`, filled);
}

export const percent = (share) => `${Math.floor(100 * share)}%`;
export const integer = (number) => number.toLocaleString("en");
export const counted = (number, noun) => `${integer(number)} ${noun}${number === 1 ? "" : "s"}`;
export const usedShare = ({ used_bytes, free_bytes }) => used_bytes / (used_bytes + free_bytes || 1);

function scaled(number, step, units) {
  let power = 0;
  for (; number >= 999.5 && power < units.length - 1; power++) number /= step;
  return `${Number(number.toPrecision(3))}${units[power]}`;
}

export const amount = (number) => scaled(number, 1000, ["", "k", "M", "G"]);
export const bytes = (number) => scaled(number, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB", " EiB"]);
export const latency = (us) => (us === null ? "–" : scaled(us, 1000, [" µs", " ms", " s"]));

export function ago(seconds) {
  if (seconds < 100) return `${seconds} s ago`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min ago` : `${Math.round(seconds / 3600)} h ago`;
}
