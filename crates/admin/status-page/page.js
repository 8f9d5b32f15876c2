// Draws `status.json` each second. Other machines wrote some of its text, so all of it goes into
// text nodes and none into markup.

const PERIOD_MS = 1000;
const TIMEOUT_MS = 4000;
const ROOTS_SHOWN = 12;
const SLOW_SHOWN = 8;
/** For this long, a slow batch is named at the top. */
const SLOW_NEWS_MS = 60_000;
const TROUBLES_SHOWN = 5;
const AUDITOR_TARGET_MS = 1000;
// These three match the alert rules.
const OLD_ROOT_MS = 10_000;
const UNCOSIGNED_MS = 5000;
const UNSTORED_BATCHES = 120;
const TONES = { ready: "good", joining: "slow", stale: "slow", halted: "bad", down: "bad" };

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** Leaves alone what has not changed, so that a selection lasts and a screen reader stays quiet. */
function fill(id, ...children) {
  const [old, fresh] = [document.getElementById(id), document.getElementById(id).cloneNode()];
  fresh.append(...children);
  if (!old.isEqualNode(fresh)) old.replaceChildren(...fresh.childNodes);
}

const count = (number) => number?.toLocaleString("en") ?? "–";

function duration(ms) {
  if (ms == null) return "–";
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 60_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 7_200_000 ? `${Math.floor(ms / 60_000)} min` : `${Math.floor(ms / 3_600_000)} h`;
}

/** Auditors only dial out, so one that runs looks the same as a dead one when no relay hears it. */
const stateName = (node) => (node.role === "auditor" && node.state === "down" ? "not heard from" : node.state);
const state = (node) => element("span", `state ${TONES[node.state]}`, stateName(node));
const remark = (...parts) => element("div", "remark", parts.filter(Boolean).join(" · "));
const slices = (node) => node.part && `slices ${node.part.slices}`;

const culprit = (trace) => `${trace.slowest} at ${trace.machine}`;

function rootRow(root) {
  const isSlow = root.trace?.is_slow;
  const time = root.is_cosigned ? duration(root.cosigned_ms) : "waiting";
  return element(
    "tr",
    "",
    element("td", "", count(root.batch)),
    element("td", "wide", root.id),
    element("td", "wide", new Date(root.time_ms).toLocaleTimeString()),
    element("td", "root", root.root),
    element("td", `number ${root.is_cosigned ? "good" : "slow"}`, root.cosigners),
    element("td", `number ${isSlow ? "slow" : ""}`, time, remark(isSlow && root.trace.slowest)),
  );
}

function slowRow(trace) {
  return element(
    "tr",
    "",
    element("td", "", count(trace.batch)),
    element("td", "wide", new Date(trace.time_ms).toLocaleTimeString()),
    element("td", "cause", culprit(trace), remark(duration(trace.slowest_ms), trace.cause)),
    element("td", "number slow", (trace.is_cosigned ? "" : "over ") + duration(trace.total_ms)),
  );
}

/** The slowest batch of the last minute, if any was slow. */
function slowNews(survey) {
  const recent = survey.slow_batches.filter((trace) => survey.time_ms - trace.time_ms < SLOW_NEWS_MS);
  const [worst] = recent.sort((a, b) => b.total_ms - a.total_ms);
  return worst && `Batch ${count(worst.batch)} was slow, at ${duration(worst.total_ms)}: ${culprit(worst)}`;
}

function serverRow(node) {
  return element(
    "tr",
    "",
    element("td", "name", node.name, remark(node.leader && "leader", slices(node), node.detail)),
    element("td", "", state(node)),
    element("td", "number", count(node.batch)),
  );
}

function auditorItem(node, survey) {
  const isWorking = TONES[node.state] !== "bad";
  const latency = isWorking ? survey.latencies_ms[node.name] : undefined;
  const behind = node.batch == null ? 0 : survey.batch - node.batch;
  const position = node.batch != null && `batch ${count(node.batch)}`;
  const bar = element("div", "bar");
  if (typeof latency === "number") {
    bar.append(element("div", latency > AUDITOR_TARGET_MS ? "slow" : "good"));
    bar.firstChild.style.width = `${Math.min(100, (100 * latency) / AUDITOR_TARGET_MS)}%`;
  }
  return element(
    "li",
    "",
    element("div", "pair", element("span", "name", node.name), state(node)),
    element(
      "div",
      "pair",
      remark(node.form, slices(node), position, behind > 0 && `${count(behind)} behind`),
      element("span", "number latency", bar.firstChild ? duration(latency) : "–"),
    ),
    bar,
    remark(node.detail),
  );
}

const isServing = (node) => node.state === "ready" || node.state === "stale";

const isOut = (node) => node.state === "down" || node.state === "halted";

/** A split node that lacks a worker still votes for a leader, but computes no batch. */
function lackWorkers(ledgers, workers) {
  const lacksOne = (node) => !isOut(node) && workers.some((worker) => worker.part.of === node.name && isOut(worker));
  return ledgers.some(lacksOne) && 2 * ledgers.filter((node) => node.state === "ready").length <= ledgers.length;
}

/** A reason comes as a terminal would show it, and with dots for its amounts, which the monitor may not learn. */
const plainly = (reason) =>
  reason
    .replace(/"\.{3}" (\S+?)( would be owed)?, and the most is "\.{3}"/, "more $1$2 than its limit")
    .replace(/by "\.{3}", but its stated flow is "\.{3}"/, "by other than its stated flow")
    .replaceAll("`", "");

/** What is wrong, worst first, each with its tone. */
function troubles(survey) {
  const withRole = (role) => survey.nodes.filter((node) => node.role === role);
  const [ledgers, workers, provers, relays] = ["ledger", "worker", "prover", "relay"].map(withRole);
  const among = (tone, ...states) =>
    survey.nodes
      .filter((node) => states.includes(node.state))
      .map((node) => [tone, `${node.name} is ${stateName(node)}`]);
  const cosigned = survey.roots.findIndex((root) => root.is_cosigned);
  const waiting = survey.roots.slice(0, cosigned < 0 ? undefined : cosigned).at(-1);
  const isOverdue = waiting && waiting.age_ms > UNCOSIGNED_MS;
  const leader = survey.nodes.find((node) => node.leader);
  return [
    ...among("bad", "halted"),
    !leader && ["bad", "No ledger node leads"],
    leader && leader.state !== "ready" && ["bad", "The leader takes no batch yet"],
    lackWorkers(ledgers, workers) && ["bad", "Too few ledger nodes have all their workers"],
    leader?.rejected && ["bad", `Nothing is saved since ${plainly(leader.rejected)}`],
    provers.length > 0 && !(survey.can_prove ?? provers.some(isServing)) && ["bad", "Users cannot get proofs"],
    relays.length > 0 && !relays.some(isServing) && ["bad", "No relay answers"],
    isOverdue && ["bad", "The newest roots lack cosignatures"],
    survey.can_cosign === false && ["bad", "Too few auditors are at work, so no new batch can have receipts"],
    ...among("slow", "down"),
    ...among("slow", "stale", "joining"),
    leader && survey.stored == null && ["slow", "No ledger node can tell what is stored"],
    survey.batch - (survey.stored ?? survey.batch) > UNSTORED_BATCHES && ["slow", "Batches wait for the store"],
  ].filter(Boolean);
}

function announce([tone, headline], others) {
  document.getElementById("verdict").className = tone;
  document.title = `${headline} · Rootbook`;
  fill("verdict", headline);
  fill("troubles", ...others.map((text) => element("li", "", text)));
}

function draw(survey) {
  const auditors = survey.nodes.filter((node) => node.role === "auditor");
  const servers = survey.nodes.filter((node) => node.role !== "auditor");
  const isIdle = survey.root_age_ms > OLD_ROOT_MS;
  // An exchange that is idle looks the same from here as one whose writer has died.
  const news = slowNews(survey);
  const isStillSlow = survey.roots.slice(0, ROOTS_SHOWN).some((root) => root.trace?.is_slow);
  const working = news && isStillSlow ? ["slow", news] : ["good", "All is well"];
  const calm = isIdle ? ["slow", "Ready, but no batch arrives"] : working;
  const [worst = calm, ...others] = troubles(survey);
  const listed = others.slice(0, TROUBLES_SHOWN).map(([, text]) => text);
  if (others.length > listed.length) listed.push(`and ${others.length - listed.length} more`);
  if (isIdle) listed.push(`No new batch for ${duration(survey.root_age_ms)}`);
  if (news && news !== worst[1]) listed.push(news);
  announce(worst, listed);

  const times = survey.roots.flatMap((root) => root.cosigned_ms ?? []).sort((a, b) => a - b);
  const ready = auditors.filter((node) => node.state === "ready");
  fill("batch", count(survey.batch));
  fill("stored", count(survey.stored));
  fill("age", duration(survey.root_age_ms));
  fill("cosigned", duration(times[times.length >> 1]));
  fill("auditing", `${ready.length} of ${auditors.length}`);
  fill("roots", ...survey.roots.slice(0, ROOTS_SHOWN).map(rootRow));
  document.getElementById("slow-section").hidden = survey.slow_batches.length === 0;
  fill("slow", ...survey.slow_batches.slice(0, SLOW_SHOWN).map(slowRow));
  fill("servers", ...servers.map(serverRow));
  fill("auditors", ...auditors.map((node) => auditorItem(node, survey)));
}

/** The exchange's ids go up to 2^64, so they keep the digits that they came with. */
const exactIds = (key, value, context) => (key === "id" && context?.source) || value;

async function refresh() {
  let survey;
  try {
    const answer = await fetch("status.json", { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (answer.ok) survey = JSON.parse(await answer.text(), exactIds);
  } catch {
    // Told below, as for any other missing answer.
  }
  setTimeout(refresh, PERIOD_MS);
  document.body.classList.toggle("unreachable", !survey);
  if (survey) draw(survey);
  else announce(["bad", "The monitor does not answer"], ["Anything below is out of date."]);
}

refresh();
