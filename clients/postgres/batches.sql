-- Cuts the changes to `balances` into batches, with no lock on trading. See clients/postgres/README.md.
--
-- A batch is a snapshot of the database, and holds the transactions that it sees and the one before did
-- not. A time or a sequence number would not do: transactions do not commit in their order.

create table rootbook.batches (
    id bigint primary key,
    snapshot pg_snapshot not null,
    closed_at timestamptz not null,
    -- It is the row's `xmin` unless the row was copied here.
    closed_by xid8 not null default pg_current_xact_id()
);

create table rootbook.changes (
    xact xid8 not null default pg_current_xact_id(),
    account text not null,
    asset text not null,
    change numeric not null
);
create index on rootbook.changes (xact);

-- It runs with its owner's rights, so roles that trade need no grant, and cannot write changes of their own.
create function rootbook.record() returns trigger language plpgsql
security definer set search_path = pg_catalog, pg_temp as $$
begin
    if tg_op = 'TRUNCATE' then
        raise 'the ledger would not see this: delete the rows instead';
    end if;
    insert into rootbook.changes (account, asset, change)
    select account, asset, sum(balance)
    from (
        select account, asset, balance from rootbook.entries(new) where tg_op <> 'DELETE'
        union all
        select account, asset, -balance from rootbook.entries(old) where tg_op <> 'INSERT'
    ) as sides
    group by account, asset having sum(balance) <> 0;
    return null;
end $$;

create trigger rootbook after insert or update or delete on balances
    for each row execute function rootbook.record();
create trigger rootbook_truncate before truncate on balances execute function rootbook.record();

-- Call it in a transaction of its own, with no savepoint. It must see the last batch to number the next, so
-- snapshots are in the order of their ids. Of two calls at once, one does nothing.
create function rootbook.close() returns bigint language sql
begin atomic
    insert into rootbook.batches
    select coalesce(max(id) + 1, 0), pg_current_snapshot(), statement_timestamp() from rootbook.batches
    on conflict do nothing returning id;
end;

-- Another server numbers its transactions anew, so a copied snapshot would lose changes and repeat others.
create function rootbook.snapshot(batch bigint) returns pg_snapshot stable language plpgsql as $$
declare
    found_snapshot pg_snapshot;
    is_copied boolean;
begin
    select snapshot, xmin <> closed_by::xid into found_snapshot, is_copied from rootbook.batches where id = batch;
    if not found then
        raise 'batch % is not closed yet, or has been forgotten', batch;
    elsif is_copied then
        raise 'batch % was closed in another database: see "Moving the database" in clients/postgres/README.md', batch;
    end if;
    return found_snapshot;
end $$;

create function rootbook.changes_after(seen pg_snapshot) returns setof rootbook.changes stable language sql
begin atomic
    select * from rootbook.changes
    where xact >= pg_snapshot_xmax(seen) or xact = any (array(select pg_snapshot_xip(seen)));
end;

-- The books as of a batch: today's, less all that came after it.
create function rootbook.books(batch bigint)
returns table (account text, asset text, balance numeric) stable language sql
begin atomic
    select account, asset, trim_scale(sum(balance))
    from (
        select entry.* from balances, rootbook.entries(balances) as entry where entry.balance <> 0
        union all
        select account, asset, -change from rootbook.changes_after(rootbook.snapshot(batch))
    ) as parts
    group by account, asset having sum(balance) <> 0;
end;

-- What `rootbook stream` reads, for up to 20 closed batches after the setting `rootbook.sent`, which it moves on.
create function rootbook.next_lines() returns setof json language plpgsql as $$
declare
    sent bigint := current_setting('rootbook.sent');
    previous pg_snapshot := rootbook.snapshot(sent);
    batch rootbook.batches;
    row_count bigint;
begin
    for batch in select * from rootbook.batches where id > sent order by id limit 20 loop
        return next json_build_object('open', batch.id);
        return query
            select json_build_object('account', account, 'asset', asset, 'change', trim_scale(sum(change))::text)
            from rootbook.changes_after(previous)
            where xact < pg_snapshot_xmax(batch.snapshot) and pg_visible_in_snapshot(xact, batch.snapshot)
            group by account, asset having sum(change) <> 0;
        get diagnostics row_count = row_count;
        return next json_build_object('close', batch.id, 'rows', row_count, 'closed_at', batch.closed_at);
        previous := batch.snapshot;
        perform set_config('rootbook.sent', batch.id::text, false);
    end loop;
end $$;

-- Frees what only the batches up to a saved one needed. That one can still be dumped and followed.
create procedure rootbook.forget(saved bigint) language plpgsql as $$
declare
    seen pg_snapshot := rootbook.snapshot(saved);
begin
    delete from rootbook.changes where xact < pg_snapshot_xmax(seen) and pg_visible_in_snapshot(xact, seen);
    delete from rootbook.batches where id < saved;
end $$;
