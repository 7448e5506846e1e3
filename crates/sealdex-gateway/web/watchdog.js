// Detects a gateway that has stopped responding. A fixed timeout for a request would also end the
// OCR of a long scan, so this probes a route that needs neither the servers nor a credential.

const PROBE_DELAY_MS = 5000;
const PROBE_TIMEOUT_MS = 15_000;

/** Shared by all requests, because a browser opens few connections.
 * @type {Promise<boolean> | undefined} */
let pendingProbe;

/** Returns whether the probe timed out. Any other failure also ends the watched request. */
async function sendProbe() {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), PROBE_TIMEOUT_MS);
  // Requests without credentials have their own connection pool, so the probe does not wait for
  // the six HTTP/1.1 connections that the requests of all tabs share.
  /** @type {RequestInit} */
  const options = { signal: controller.signal, cache: "no-store", credentials: "omit" };
  await fetch("v1/sign-on/availability", options).catch(() => null);
  clearTimeout(timer);
  pendingProbe = undefined;
  return controller.signal.aborted;
}

/** Calls `onTimeout` if the gateway stops responding. Returns the function that stops this.
 * @param {() => void} onTimeout */
export function startWatchdog(onTimeout) {
  let isStopped = false;
  async function checkGateway() {
    if (isStopped) return;
    if (!(await (pendingProbe ??= sendProbe()))) setTimeout(checkGateway, PROBE_DELAY_MS);
    else if (!isStopped) onTimeout();
  }
  setTimeout(checkGateway, PROBE_DELAY_MS);
  return () => void (isStopped = true);
}
