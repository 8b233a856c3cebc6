// Publishes into a namespace, lists it, and resumes a subscription.
//
//   npm install
//   COLONNADE_URL=http://127.0.0.1:7596 COLONNADE_NAMESPACE=NAME COLONNADE_TOKEN=TOKEN npm start
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { EventSource } from "eventsource";
import createClient from "openapi-fetch";
import type { components, paths } from "./schema.js";

type Entry = components["schemas"]["Entry"];

const { COLONNADE_URL: baseUrl = "http://127.0.0.1:7596", COLONNADE_NAMESPACE: name = "default", COLONNADE_TOKEN: token } = process.env;
assert(token, "COLONNADE_TOKEN is required");
const client = createClient<paths>({ baseUrl });
const maxAttemptCount = 10;

const decodeEntry = (entry: Entry) => Buffer.from(entry.data ?? "", "base64").toString();

/** Returns the reference of text. Every attempt has the same key, so text is published once. */
async function publishText(text: string): Promise<string> {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/octet-stream", "Idempotency-Key": randomUUID() };
  for (let attempt = 1; ; attempt++) {
    const result = await client.POST("/v1/data", { body: text, bodySerializer: (body) => body, headers }).catch(() => undefined);
    if (result?.data) return result.data.reference;
    if ((result && result.response.status < 502) || attempt === maxAttemptCount) {
      throw new Error(`publishing failed: ${result ? JSON.stringify(result.error) : "no reply"}`);
    }
    await setTimeout(1000);
  }
}

/** Yields the entries after cursor, up to the last committed one. */
async function* listEntries(cursor: string): AsyncGenerator<Entry> {
  for (;;) {
    const { data, error } = await client.GET("/v1/namespaces/{name}/entries", { params: { path: { name }, query: { cursor, include: "data" } } });
    if (!data) throw new Error(`listing failed: ${JSON.stringify(error)}`);
    if (data.entries.length === 0) return;
    yield* data.entries;
    cursor = data.next_cursor;
  }
}

/** Calls visit for each entry after cursor, until it returns false. storeCursor receives the position while no entry arrives. */
function followEntries(cursor: string, visit: (entry: Entry) => boolean, storeCursor: (cursor: string) => void): Promise<void> {
  return new Promise((resolve, reject) => {
    const source = new EventSource(`${baseUrl}/v1/namespaces/${name}/events?include=data&cursor=${cursor}`);
    source.onmessage = (event) => {
      if (source.readyState === EventSource.CLOSED) return;
      const entry: Entry = JSON.parse(event.data);
      cursor = entry.cursor;
      if (!visit(entry)) {
        source.close();
        resolve();
      }
    };
    // Without this, the last entry's cursor expires in an idle namespace.
    source.addEventListener("cursor", (event) => {
      if (source.readyState === EventSource.CLOSED) return;
      cursor = JSON.parse(event.data).cursor;
      storeCursor(cursor);
    });
    // EventSource reconnects by itself after a broken connection, but not after a status such as a proxy's 502.
    source.onerror = async ({ code }) => {
      if (code === undefined) return;
      source.close();
      if (code !== 429 && code < 502) return reject(new Error(`the subscription was refused with status ${code}`));
      resolve(setTimeout(1000).then(() => followEntries(cursor, visit, storeCursor)));
    };
  });
}

const { data: latest, error } = await client.GET("/v1/rounds/latest");
assert(latest, `the latest round is unavailable: ${JSON.stringify(error)}`);

// An application stores the cursor together with the effects of each entry.
let storedCursor = latest.cursor;
const followed: string[] = [];
const followUntil = (last: string) =>
  followEntries(
    storedCursor,
    (entry) => {
      storedCursor = entry.cursor;
      followed.push(decodeEntry(entry));
      return decodeEntry(entry) !== last;
    },
    (cursor) => (storedCursor = cursor),
  );

const texts = ["first", "second", "third"].map((word) => `${word} ${randomUUID()}`);
await Promise.all([followUntil(texts[0]), publishText(texts[0])]);
await publishText(texts[1]); // No subscription is open now.
await Promise.all([followUntil(texts[2]), publishText(texts[2])]);

const listed: string[] = [];
for await (const entry of listEntries(latest.cursor)) listed.push(decodeEntry(entry));
assert.deepEqual(followed, listed.slice(0, followed.length));
assert.deepEqual(followed.filter((text) => texts.includes(text)), texts);
console.log(`Published ${texts.length} entries. The list and the resumed subscription agree on ${followed.length}.`);
