import { assetsOf } from "../auditor/assets.js";
import { Auditor } from "../auditor/auditor.js";
import { fromBinary, toBinary } from "../auditor/digest.js";
import { Halt } from "../auditor/evidence.js";
import { readSignedHeader } from "../auditor/header.js";
import { Identity } from "../auditor/identity.js";
import { Keyring } from "../auditor/keyring.js";
import { isCoherent, readPublished } from "../auditor/published.js";
import { Shard } from "../auditor/shard.js";
import { hashOf, makeLeaf, update } from "../auditor/tree.js";
import {
  deriveEntry,
  parseTrust,
  toHex,
  verifyJointReceipt,
  verifyProof,
  verifyReceipt,
  verifySignature,
  verifyStatement,
} from "../verifier/index.js";
import { asBytes, asList, asObject, asString, formatJson, isAbsent, parseJson } from "../verifier/json.js";
import { proofKeyOf } from "../verifier/noble.js";
import { decode } from "../verifier/reader.js";
import { demand, Refusal } from "../verifier/refusal.js";
import { statementSummary } from "../verifier/summary.js";
import { asForm } from "../verifier/trust.js";

type Request = Record<string, unknown>;

function asBytesList(value: unknown, what: string): Uint8Array[] {
  return asList(value, what).map((item) => asBytes(item, what));
}

function entry(request: Request): object {
  const account = asString(request.account, "account");
  const proofKey = proofKeyOf(asBytes(request.secret, "secret", 32), account);
  const { valueHash, ...rest } = deriveEntry(
    proofKey,
    account,
    asString(request.asset, "asset"),
    asString(request.amount, "amount"),
  );
  const fields = Object.entries({ proof_key: proofKey, value_hash: valueHash, ...rest });
  return Object.fromEntries(fields.map(([name, bytes]) => [name, toHex(bytes)]));
}

function root(request: Request): object {
  const changes = asList(request.leaves, "leaves").map((pair) => {
    const [pathHex, valueHex] = asList(pair, "a leaf");
    const path = toBinary(asBytes(pathHex, "a path", 32));
    return { path, leaf: makeLeaf(path, toBinary(asBytes(valueHex, "a value hash", 32)), null) };
  });
  demand(new Set(changes.map(({ path }) => path)).size === changes.length, "a path is repeated");
  changes.sort((a, b) => (a.path < b.path ? -1 : 1));
  return { root: toHex(fromBinary(hashOf(update(null, 0, changes)))) };
}

function signature(request: Request): object {
  const field = (name: string) => asBytes(request[name], name);
  demand(verifySignature(field("key"), field("message"), field("signature")), "the signature is wrong");
  return {};
}

function proof(request: Request): object {
  const values = verifyProof(
    asBytes(request.root, "root"),
    asBytesList(request.paths, "paths"),
    asBytes(request.proof, "proof"),
  );
  return { values: values.map((value) => value && toHex(value)) };
}

function accountStatement(request: Request): object {
  const trust = parseTrust(asObject(request.trust, "trust"));
  const openingTrust = parseTrust(asObject(request.opening_trust ?? request.trust, "opening_trust"));
  return statementSummary(verifyStatement(trust, asObject(request.statement, "statement"), openingTrust));
}

/** One session of the line protocol in conformance/README.md. */
export class Conformance {
  private started: { auditor: Auditor; identity: Identity } | null = null;

  async answer(line: string): Promise<string> {
    try {
      const accepted = await this.perform(asObject(parseJson(line), "a request"));
      return accepted ? `{"ok":${formatJson(accepted)}}` : formatJson({ unsupported: true });
    } catch (error) {
      if (error instanceof Refusal) return formatJson({ refused: error.message });
      if (error instanceof Halt) return formatJson({ halted: toHex(error.evidence) });
      throw error;
    }
  }

  private perform(request: Request): Promise<object> | object | null {
    switch (request.op) {
      case "entry":
        return entry(request);
      case "root":
        return root(request);
      case "signature":
        return signature(request);
      case "proof":
        return proof(request);
      case "receipt":
        return verifyReceipt(parseTrust(asObject(request.trust, "trust")), asObject(request.receipt, "receipt"));
      case "joint-receipt":
        return verifyJointReceipt(parseTrust(asObject(request.trust, "trust")), asObject(request.receipt, "receipt"));
      case "account-statement":
        return accountStatement(request);
      case "start":
        return this.start(request);
      case "batch":
        return this.batch(request);
      case "header":
        this.running().auditor.observe(decode(asBytes(request.header, "header"), readSignedHeader));
        return {};
      default:
        return null;
    }
  }

  private start(request: Request): object {
    this.started = null;
    const keyring = Keyring.of(parseTrust(request.trust));
    const form = asForm(request.form);
    const identity = Identity.fromSeed(asBytes(request.seed, "seed", 32));
    const published = decode(asBytes(request.published, "published"), readPublished);
    demand(isCoherent(published), "the table is not coherent");
    const assets = form === "open" ? assetsOf(asBytes(request.assets, "assets"), published.header) : null;
    const trees = new Shard();
    const pieces = asBytesList(request.pieces, "pieces").map((bytes, slice) => {
      trees.load(published, slice, bytes, assets);
      return published;
    });
    this.started = { auditor: new Auditor(keyring, form, trees, pieces), identity };
    return this.cosigned();
  }

  private async batch(request: Request): Promise<object> {
    await this.running().auditor.accept({
      published: decode(asBytes(request.published, "published"), readPublished),
      assets: isAbsent(request.assets) ? null : asBytes(request.assets, "assets"),
      slices: asBytesList(request.slices, "slices"),
    });
    return this.cosigned();
  }

  private running() {
    demand(this.started !== null, "there is no auditor");
    this.started.auditor.demandRunning();
    return this.started;
  }

  private cosigned(): object {
    const { auditor, identity } = this.running();
    return { root: toHex(auditor.header.postRoot), cosignature: toHex(auditor.cosign(identity)) };
  }
}
