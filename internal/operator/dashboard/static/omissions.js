// Says what the panels lack, and why.

import { createNote, formatCount, formatList } from "./dom.js";

const describeCount = (items, noun, predicate) => items.length > 0 ? `${formatCount(items.length, noun)} ${predicate}` : "";

// findOmissions returns why the totals over routers, keys and rollovers are incomplete, or "" for each that is not.
export function findOmissions({ nodes, routers, unlistedRouters, signers, ledger, unreportedMembers }) {
  const unidentified = describeCount(nodes.filter((node) => !node.role), "daemon", "never answered");
  const isKeyUnknown = ({ key, status }) => !key || status.signing_ski && !key.active_ski && !key.revoked_signing_ski;
  return {
    routers: describeCount(routers.filter((router) => !router.status), "router", "did not answer") || unidentified
      || describeCount(unlistedRouters.filter(({ key }) => !key.external), "router", "not listed"),
    keys: ledger.error ? "the ledger was not read" : describeCount(signers.filter(isKeyUnknown), "signing router", "without an active key"),
    rollovers: describeCount(unreportedMembers.filter((member) => member.listed), "CA", "did not answer")
      || describeCount(unreportedMembers, "CA", "not listed") || (ledger.error ? unidentified : ""),
  };
}

// createRolloverOmissions names the members whose CAs give no rollovers.
export function createRolloverOmissions({ nodes, unreportedMembers, ledger }) {
  const subject = ledger.error ? "No rollovers are" : "Only emergencies are";
  const createOmission = (isListed, cause) => {
    const names = unreportedMembers.filter((member) => member.listed === isListed).map((member) => `AS${member.asn}`);
    return names.length > 0 && createNote(`${subject} shown for ${formatList(names)}: ${cause}.`, "omission warning");
  };
  const hasUnidentified = nodes.some((node) => !node.role);
  return [
    createOmission(true, "no active CA answers"),
    createOmission(false, hasUnidentified ? "no CA is listed, or it has never answered" : "no CA is listed"),
    ledger.error && hasUnidentified && createNote("A daemon that has never answered may be a CA with further rollovers.",
      "omission warning"),
  ];
}

export function createKeyOmission({ ledger }) {
  return ledger.error && createNote(`Only the keys of the CAs that answer are shown: ${ledger.error}.`, "omission warning");
}
