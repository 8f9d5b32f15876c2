"""The PostgreSQL recipe's daily step 5 runs, as typed, while the store is away. Then every server's disk is lost, and the
recipe must write the files that `restore` asks for. With --control step 5 is left out. Run it from a checkout's root."""

from lib import *

TRADES = 3


def trial():
    with Site() as site:
        db = Postgres(site).start().install(20)
        db.sql("select rootbook.close()")
        books = db.sql("copy (select * from rootbook.books(0)) to stdout (format csv, header, force_quote *)") + "\n"
        bucket = Bucket(site)
        site.init("--closed-at", db.sql("select to_json(closed_at) #>> '{}' from rootbook.batches"), *bucket.flags, books=books).up()
        site.spawn("follow", db.recipe / "follow", site.c, env=db.env)

        def trade():
            db.sql("update balances set amount = amount + 1 where user_id = 1")
            closed = int(db.sql("select rootbook.close()"))
            need(wait(lambda: site.status().get("id") == closed, 60), f"id {closed} was not saved")

        trade()
        need(wait(lambda: site.status().get("stored_id") == 1, 60), "id 1 was not stored")
        bucket.cut()
        for _ in range(TRADES):
            trade()
        if not CONTROL:
            done = db.shell(db.block("rootbook.forget"), timeout=300)
            print(f"step 5 exits {done.returncode}: {done.stdout}{done.stderr}")
        need(site.status().get("stored_id") in (1, None), "the store was not away")

        site.stop("follow", *site.names, how=signal.SIGKILL)
        for name in site.names:
            shutil.rmtree(site.c / name / "data")
        bucket.connect()
        files, lost = [], {}
        for number in range(2, 2 + TRADES):
            done = db.shell(f"id={number}\n" + db.block("next_lines"))
            files += ["--batch", site.home / f"{number}.csv"]
            if done.returncode:
                lost[number] = done.stderr.splitlines()[0]
        absent = [word for name in site.names if not name.startswith("ledger") for word in ("--absent", name)]
        done = run("restore", "-c", site.c, *absent, *([] if lost else files))
        if lost and done.returncode:
            return f"the store ends at id 1, and the recipe cannot write {lost}. restore says: {done.stderr.strip()}"
        need(done.returncode == 0, f"restore: {done.stderr}")


judge(trial)
