import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";

export const COMMITTED_PAGE = new URL("../../../../crates/follower/page/index.html", import.meta.url);

export const SCREENS = {
  "a desktop": { viewport: { width: 1200, height: 900 } },
  "a dark phone": { viewport: { width: 320, height: 640 }, isMobile: true, hasTouch: true, colorScheme: "dark" },
} satisfies Record<string, BrowserContextOptions>;

/** One tab, and what a user does in it. A script error or a breach of the page's policy fails the test. */
export class Visit {
  /** Everything that left the browser: each request's address, headers and body. */
  readonly sent: { url: string; whole: Promise<string> }[] = [];

  private constructor(readonly page: Page) {
    page.on("request", (request) => {
      const url = request.url();
      if (!url.startsWith("http")) return;
      this.sent.push({
        url,
        whole: request.allHeaders().then(
          (headers) => JSON.stringify([url, headers, request.postData()]),
          () => url,
        ),
      });
    });
  }

  static async begin(t: TestContext, browser: Browser, options: BrowserContextOptions = {}): Promise<Visit> {
    const page = await browser.newPage(options);
    page.setDefaultTimeout(60_000);
    const faults: string[] = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (message) => {
      if (/Content.Security.Policy|Trusted/i.test(message.text())) faults.push(message.text());
    });
    t.after(async () => {
      await page.close();
      assert.deepEqual(faults, []);
    });
    return new Visit(page);
  }

  /** Each action gives the heading that it ends in. */
  async open(address: string | URL): Promise<string> {
    await this.page.goto(address.toString());
    return this.heading();
  }

  async enter(label: string, text: string): Promise<string> {
    await this.page.getByLabel(label).fill(text);
    await this.page.getByLabel(label).press("Enter");
    return this.heading();
  }

  paste(link: string): Promise<string> {
    return this.enter("A link from your exchange", link);
  }

  async choose(what: "receipt" | "your own trust file", path: string): Promise<string> {
    await this.page.getByLabel(new RegExp(`Choose (a )?${what}`)).setInputFiles(path);
    return this.heading();
  }

  async drop(files: Record<string, string>): Promise<string> {
    await this.page.evaluate((named) => {
      const dataTransfer = new DataTransfer();
      for (const [name, text] of Object.entries(named)) dataTransfer.items.add(new File([text], name));
      document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
    }, files);
    return this.heading();
  }

  async press(name: string): Promise<string> {
    await this.page.getByRole("button", { name, exact: true }).click();
    return this.heading();
  }

  /** Gives the path of the file that the button or link saves. */
  async save(name: string, path: string): Promise<string> {
    const [download] = await Promise.all([
      this.page.waitForEvent("download"),
      this.page.getByText(name, { exact: true }).click(),
    ]);
    await download.saveAs(path);
    return path;
  }

  heading(): Promise<string> {
    return this.text("#outcome h1");
  }

  async text(selector: string): Promise<string> {
    return (await this.page.locator(selector).innerText()).replace(/\s+/g, " ");
  }

  balances(): Promise<(string | null)[][]> {
    return this.page
      .locator(".balances tr")
      .evaluateAll((rows) => rows.map((row) => Array.from(row.children, (cell) => cell.textContent)));
  }

  /** Which failure is shown. It must come with a next move, and with no balance. */
  async failure(): Promise<string | null> {
    assert.match(await this.text("#outcome"), /What to do \S/);
    assert.deepEqual(await this.balances(), []);
    return this.page.locator("#failure").getAttribute("data-cause");
  }

  /** With a name, it also leaves a screenshot in the folder that SHOTS names, if there is one. */
  async assertFitsScreen(name?: string): Promise<void> {
    const { SHOTS } = process.env;
    if (name && SHOTS) await this.page.screenshot({ path: `${SHOTS}/${name}.png`, fullPage: true });
    assert.equal(await this.page.evaluate(() => document.documentElement.scrollWidth), this.page.viewportSize()?.width);
  }
}
