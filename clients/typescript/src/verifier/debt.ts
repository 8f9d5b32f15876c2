const SUFFIX = ".DEBT";

/** No balance is negative, so what a user owes in USDT is an entry of `USDT.DEBT`. Gives `USDT`, or null for no debt. */
export function owedAsset(asset: string): string | null {
  return asset.endsWith(SUFFIX) && asset !== SUFFIX ? asset.slice(0, -SUFFIX.length) : null;
}
