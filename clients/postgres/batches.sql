-- Cuts the changes to `balances` into batches, with no lock on trading. See clients/postgres/README.md.
-- Run it in one transaction. Running it again upgrades what is installed.
--
-- A batch is a snapshot of the database, and holds the transactions that it sees and the one before did
-- not. A time or a sequence number would not do: transactions do not commit in their order.
--
-- `changes` and `batches` grow all day and are then emptied, so their statistics mislead the planner. Functions
-- that need only a part of them set `enable_seqscan` off, and `jit` too, which would take longer than the query.

-- The trigger keeps its owner, who could not use what another role makes here, so every trade would fail.
do $$
declare
    installer name := (select pg_get_userbyid(proowner) from pg_proc where oid = to_regproc('rootbook.record'));
begin
    if installer <> current_user then
        raise 'run this as the role %, which installed the recipe', installer
            using hint = format('A superuser can give psql this before the files: -c %L', format('set role %I', installer));
    end if;
    if has_table_privilege(to_regclass('rootbook_migrations.watched'), 'update') is not true then
        raise 'a superuser must first install migrations.sql for the role %: see "Rights" in clients/postgres/README.md', current_user
            using errcode = 'insufficient_privilege';
    end if;
end $$;

create table if not exists rootbook.batches (
    id bigint,
    -- A `pg_snapshot`. A logical replica finds rows with no key by comparing them, which that type does not allow.
    snapshot text not null,
    closed_at timestamptz not null,
    -- It is the row's `xmin` unless the row was copied here.
    closed_by xid8 not null default pg_current_xact_id()
);

create table if not exists rootbook.changes (
    xact xid8 not null default pg_current_xact_id(),
    account text not null,
    asset text not null,
    change numeric not null
);

-- Deposits less withdrawals, for the ledger's limits. Each is inserted by the transaction that changes the balance.
create table if not exists rootbook.flows (
    xact xid8 not null default pg_current_xact_id(),
    asset text collate "C" not null check (asset ~ '^[A-Za-z0-9._-]{1,20}$'),
    flow numeric not null check (abs(flow) < 3.4e20 and min_scale(flow) <= 18)
);

create table if not exists rootbook.settings (
    is_the_row boolean primary key default true check (is_the_row),
    -- The ledger's, which `follow` copies here.
    max_rows integer not null default 100000,
    -- The names of the columns in use, as of the last `watch`.
    watched_columns text[]
);

drop procedure if exists rootbook.lock_out_trades();

-- Every trade queues behind a request for these locks, so it soon gives way and tries again.
-- The `mode` 'exclusive' locks out closes too, and 'access exclusive' all who use the recipe's tables.
create or replace procedure rootbook.lock_out_trades(mode text) language plpgsql
set search_path from current set lock_timeout = 0 as $$
declare
    patience_ms integer := 100;
    traded text;
begin
    loop
        -- Some of these may have left `balances`, and `watch` must not wait for them with trades locked out.
        select concat_ws(', ', 'balances', string_agg(tgrelid::regclass::text, ', ')) into traded from pg_trigger
        where tgfoid = to_regproc('rootbook.record') and tgname = 'rootbook' and tgenabled <> 'D' and tgparentid = 0;
        -- It waits for this transaction to end, so one of the two would be ended as a deadlock.
        perform pg_stat_clear_snapshot();
        if exists (
            select from pg_stat_progress_create_index as building join pg_locks as held using (pid)
            where datname = current_database() and held.mode = 'ShareUpdateExclusiveLock' and relation in (
                select 'balances'::regclass union select relid from pg_partition_tree('balances')
                union select oid from pg_class where relnamespace = 'rootbook'::regnamespace
            )
        ) then
            raise 'an index is being built concurrently: run this again when it is done' using errcode = 'object_in_use';
        end if;
        -- A migration keeps its own locks between tries, and no try is long enough to find a deadlock.
        if exists (
            select from pg_locks where not granted and locktype <> 'virtualxid' and pg_backend_pid() = any (pg_blocking_pids(pid))
                -- A trade that is in the way could be ended as the victim during the first try.
                and (patience_ms > 100 or pid in (
                    select pid from pg_locks where granted and relation = 'balances'::regclass and pg_locks.mode = 'RowExclusiveLock'
                ))
        ) then
            raise 'others wait for what this transaction has done: run this in a transaction of its own'
                using errcode = 'lock_not_available', hint = 'Or begin the transaction with "lock table balances".';
        end if;
        begin
            -- No trade waits for this one. Autovacuum gives way only to a request that outlasts `deadlock_timeout`.
            execute format('lock table %s, rootbook.settings, rootbook_migrations.watched in share update exclusive mode', traded);
            if mode = 'exclusive' then
                -- Closes need this lock, but neither trades nor `forget` do. It outwaits a close, since a migration gets one try.
                perform set_config('lock_timeout', '900', true);
                lock table rootbook_migrations.watched in exclusive mode;
                perform set_config('lock_timeout', patience_ms::text, true);
                execute format('lock table %s in share row exclusive mode', traded);
            else
                lock table rootbook.batches, rootbook.changes in share update exclusive mode;
                perform set_config('lock_timeout', patience_ms::text, true);
                -- A dump holds every table, and trades do not use this one.
                lock table rootbook.batches in access exclusive mode;
                execute format('lock table %s in share row exclusive mode', traded);
                lock table rootbook.changes, rootbook.settings in access exclusive mode;
                lock table rootbook_migrations.watched in exclusive mode;
            end if;
            return;
        exception when lock_not_available then
            raise notice 'waiting for the transactions that are open on balances, or on the tables of rootbook';
        end;
        -- Under `deadlock_timeout`, so that no trade is chosen as a deadlock's victim.
        patience_ms := least(2 * patience_ms, 900);
        perform pg_sleep(patience_ms / 500.0);
    end loop;
end $$;
call rootbook.lock_out_trades('access exclusive');

create index if not exists changes_xact_idx on rootbook.changes (xact);
do $$
begin
    if (select atttypid = 'pg_snapshot'::regtype from pg_attribute where (attrelid, attname) = ('rootbook.batches'::regclass, 'snapshot')) then
        drop function if exists rootbook.close();
        -- The new type gives every row this transaction's `xmin`. At `repeatable read`, an `update` would miss the newest rows.
        alter table rootbook.batches alter snapshot type text,
            alter closed_by type xid8 using case when xmin = closed_by::xid then pg_current_xact_id() else closed_by end;
    end if;
end $$;
-- `pg_repack` copies the rows of every table with a key, and batches would then pass for another database's.
alter table rootbook.batches drop constraint if exists batches_pkey;
alter table rootbook.batches alter id drop not null;
create unique index if not exists batches_id_idx on rootbook.batches (id);
-- A publication of all tables forbids deleting from one that has neither this nor a key.
alter table rootbook.changes replica identity full;
alter table rootbook.batches replica identity full;
-- These wait for any open deposit, so an upgrade must not repeat them while it locks trades out.
do $$
begin
    if to_regclass('rootbook.flows_xact_idx') is null then
        create index flows_xact_idx on rootbook.flows (xact);
        alter table rootbook.flows replica identity full;
    end if;
end $$;
alter table rootbook.batches add column if not exists lacks_changes boolean not null default false;
-- Whether its batch may be wrong, so that `follow` must not send it.
alter table rootbook.changes add column if not exists is_stray boolean;
-- By name, the settings under which `entries` runs.
alter table rootbook.settings add column if not exists formats jsonb;

-- What is installed has the last word on the time before an upgrade. With no definition, what follows is no migration.
do $$
begin
    if to_regproc('rootbook.is_watched') is not null then
        update rootbook_migrations.watched set has_migrated = rootbook.is_watched() is false, definition = null;
    end if;
end $$;

-- A closed batch cannot change, so what the ledger would reject must not commit.
create or replace function rootbook.is_fit(account text, asset text, balance numeric) returns boolean stable language sql
return octet_length(convert_to(account, 'UTF8')) between 1 and 128
    and octet_length(asset) between 1 and 20 and asset !~ '[^A-Za-z0-9._-]'
    and balance between 0 and 340282366920938463463.374607431768211455 and min_scale(balance) <= 18;

-- Were it not volatile, the planner would run it even on entries that a `where` leaves out.
create or replace function rootbook.require_fit(account text, asset text, balance numeric)
returns numeric volatile language plpgsql as $$
begin
    if balance = 0 or rootbook.is_fit(account, asset, balance) then
        return balance;
    end if;
    raise 'the ledger cannot hold this row' using errcode = 'check_violation', hint =
        'An account has 1 to 128 bytes, an asset 1 to 20 of A-Z 0-9 . _ -, and a balance at most 18 decimals.';
end $$;

-- The same goes for a transaction that no batch could hold. This gives how many more entries it may change.
create or replace function rootbook.require_room() returns bigint language plpgsql set enable_seqscan = off set jit = off as $$
declare
    most integer := (select max_rows from rootbook.settings);
    counted bigint := (
        select count(*) from (
            select from rootbook.changes where xact = pg_current_xact_id() group by account, asset having sum(change) <> 0
        ) as entries
    );
begin
    if counted > most then
        raise 'this transaction changes more than the % entries that a batch can hold', most
            using errcode = 'program_limit_exceeded', hint = 'Commit it in parts, a second apart.';
    end if;
    return most - counted;
end $$;

-- Changes are cheap to count, so entries are counted only when the changes have used up the room, at most once for
-- each tenth of the limit. A transaction that comes closer to the limit than that is counted again as it commits.
create or replace function rootbook.renew_room() returns void language plpgsql set enable_seqscan = off set jit = off as $$
declare
    room bigint := rootbook.require_room();
    least_room bigint := (select max_rows / 10 from rootbook.settings);
begin
    perform set_config('rootbook.room', greatest(room, least_room)::text, true);
    if room < least_room then
        -- This sets off `recount`. A trigger on inserts would have its condition compiled for every change.
        update rootbook.changes set xact = xact
        where ctid = (select ctid from rootbook.changes where xact = pg_current_xact_id() limit 1);
    end if;
end $$;

-- It may run before the transaction's end, under `set constraints`, so it leaves only the room that there is.
create or replace function rootbook.recount() returns trigger language plpgsql
security definer set search_path = pg_catalog, pg_temp as $$
begin
    perform set_config('rootbook.room', rootbook.require_room()::text, true);
    return null;
end $$;
drop trigger if exists recount on rootbook.changes;
create constraint trigger recount after update of xact on rootbook.changes initially deferred
for each row execute function rootbook.recount();

-- A batch that has lost its changes looks like an idle one. Only those that the oldest batch has taken in may go.
create or replace function rootbook.keep_needed_changes() returns trigger language plpgsql
security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
    oldest pg_snapshot := (select snapshot::pg_snapshot from rootbook.batches order by id limit 1);
    is_needed boolean := oldest is not null;
begin
    if tg_op = 'DELETE' then
        is_needed := exists (select from deleted where not pg_visible_in_snapshot(xact, oldest));
    end if;
    if is_needed then
        raise 'the ledger still needs these changes, or may' using hint = 'Free them with rootbook.forget, as step 5 does.';
    end if;
    return null;
end $$;
create or replace trigger keep_on_delete after delete on rootbook.changes referencing old table as deleted
execute function rootbook.keep_needed_changes();
create or replace trigger keep_on_truncate after truncate on rootbook.changes execute function rootbook.keep_needed_changes();
-- `renew_room` and `watch` update only their own transaction's.
create or replace trigger keep_on_update after update on rootbook.changes for each row
when (old.xact <> pg_current_xact_id() or new.xact <> old.xact) execute function rootbook.keep_needed_changes();

-- It runs with its owner's rights, so roles that trade need no grant, and cannot write changes of their own.
-- Most of its cost is in starting statements and expressions, so it has few: see journal/postgres-rate.md.
create or replace function rootbook.record() returns trigger language plpgsql
security definer set search_path = pg_catalog, pg_temp as $$
declare
    added bigint;
    lacks_formats boolean;
    account_now text;
    asset_now text;
    balance_now numeric;
    difference numeric;
begin
    -- With no argument, a row gives at most one entry. Most trades only move that entry's balance.
    if tg_nargs = 0 and tg_op = 'UPDATE' then
        select now.account, now.asset, now.balance, now.balance - was.balance into account_now, asset_now, balance_now, difference
        from rootbook.entries(new) as now, rootbook.entries(old) as was where (now.account, now.asset) = (was.account, was.asset);
    end if;
    if difference is not null and rootbook.is_fit(account_now, asset_now, balance_now) then
        if difference = 0 then
            return null;
        end if;
        insert into rootbook.changes (account, asset, change) values (account_now, asset_now, difference);
    elsif tg_op = 'TRUNCATE' then
        -- A table that has left keeps this trigger, since it may be busy, or another role's.
        if tg_relid <> all (rootbook.tables()::oid[]) then
            return null;
        end if;
        raise 'the ledger would not see this: delete the rows instead';
    else
        -- The argument is `system_formats()`. If the system has dropped one of those names, `follow` stops, and trading does not.
        if tg_argv[0] <> '{}' then
            begin
                perform set_config(key, value, true) from jsonb_each_text(tg_argv[0]::jsonb);
            exception when invalid_parameter_value then
                lacks_formats := true;
            end;
        end if;
        insert into rootbook.changes (account, asset, change, is_stray)
        select account, asset, sum(balance), lacks_formats
        from (
            select account, asset, rootbook.require_fit(account, asset, balance) as balance
            from rootbook.entries(new) where tg_op <> 'DELETE' and balance is not null
            union all
            select account, asset, -balance from rootbook.entries(old) where tg_op <> 'INSERT'
        ) as sides
        group by account, asset having sum(balance) <> 0 or lacks_formats;
        get diagnostics added = row_count;
    end if;
    -- A transaction starts with room for eight changes, so that a trade need not look up the limit.
    if set_config(
        'rootbook.room', (coalesce(nullif(current_setting('rootbook.room', true), '')::bigint, 8) - coalesce(added, 1))::text, true
    ) ^@ '-' then
        perform rootbook.renew_room();
    end if;
    return null;
end $$;

-- Another server numbers its transactions anew, so a copied snapshot would lose changes and repeat others.
create or replace function rootbook.snapshot(batch bigint) returns pg_snapshot stable language plpgsql
set enable_seqscan = off set jit = off as $$
declare
    found_snapshot pg_snapshot := (select snapshot::pg_snapshot from rootbook.batches where id = batch);
    -- The oldest tells even once a copy has closed batches of its own.
    copied bigint := (
        select id from rootbook.batches
        where id = any (array[batch, (select min(id) from rootbook.batches)]) and xmin <> closed_by::xid limit 1
    );
begin
    if copied is not null then
        raise 'batch % was closed in another database: see "Moving the database" in clients/postgres/README.md', copied;
    elsif found_snapshot is null then
        raise 'batch % is not closed yet, or has been forgotten', batch;
    end if;
    return found_snapshot;
end $$;

-- `balances` and its partitions. This stays with the table when another takes its name.
create or replace function rootbook.tables() returns regclass[] stable language sql
return rootbook_migrations.tables('balances');

-- The columns that `entries` reads.
create or replace function rootbook.columns() returns text[] stable language sql
return rootbook_migrations.columns('balances');

-- The trigger sees a row's stored columns, and no change to any other row.
create or replace procedure rootbook.require_entries_of_the_row() language plpgsql as $$
declare
    culprit text;
begin
    -- In a parsed body, that kind of range is a table or a view. `pg_depend` would not tell `balances` from its row.
    select oid::regprocedure into culprit from pg_proc
    where oid in (select rootbook_migrations.functions('balances')) and (prosqlbody is null or prosqlbody::text like '%:rtekind 0 %');
    if found then
        raise '% must read no table, and have a "begin atomic" body that shows it', culprit
            using hint = 'Keep the account and the asset in columns of the row, or work them out from those.';
    end if;
    -- Most stable functions, such as `concat`, are marked so only because they print a value of any type.
    with recursive bodies (body) as (
        select concat(prosqlbody, proargdefaults) collate "C" from pg_proc where oid in (select rootbook_migrations.functions('balances'))
        union
        select coalesce(prosqlbody::text, proname || '()')
        from bodies, regexp_matches(body, ':(?:op)?funcid ([0-9]+)', 'g') as called join pg_proc on oid = called[1]::oid
        where provolatile <> 'i' and (prosqlbody is not null or provolatile = 'v' or pronargs = 0 or proname = 'current_setting')
    )
    select case when body like '%()' then body else 'the time or the user' end into culprit
    from bodies where body like '%()' or body like '%{SQLVALUEFUNCTION %';
    if found then
        raise 'rootbook.entries uses %, which can change while the row does not', culprit
            using hint = 'Keep the outcome in a column of the row.';
    end if;
    select attname into culprit from pg_attribute
    where attrelid = 'balances'::regclass and attname = any (rootbook.columns()) and attgenerated = 'v';
    if found then
        raise 'rootbook.entries reads the virtual column %, which is null in a trigger', culprit
            using hint = 'Put the expression of that column in entries.sql.';
    end if;
end $$;

-- Whether the parsed body of `entries` is one `select` with no `from`, and no function that gives a set.
create or replace function rootbook.gives_one_entry() returns boolean stable language sql
begin atomic
    select prosqlbody::text !~ ':rtekind |:hasTargetSRFs true' from pg_proc where oid = rootbook_migrations.entries_of('balances');
end;

create or replace function rootbook.has_event_triggers() returns boolean stable language sql
begin atomic
    select count(*) = 4 from pg_event_trigger where evtname = 'rootbook_' || evtevent and evtenabled = 'A';
end;

-- Whether the trigger has seen all that happened to the books since the last `watch`.
create or replace function rootbook.is_watched() returns boolean stable language sql set jit = off
begin atomic
    select not has_migrated
        -- `detach partition concurrently` commits before its event. And a migration may be open while `watch` takes in its object.
        and (catalog <> rootbook_migrations.catalog() or rootbook_migrations.keeps(definition, rootbook_migrations.definition('balances')))
        -- A copy may have been made without these.
        and rootbook.has_event_triggers() and 2 * cardinality(tables) = (
            select count(*) from pg_trigger
            where tgrelid = any (tables::oid[]) and tgname in ('rootbook', 'rootbook_truncate') and tgenabled in ('O', 'A')
        )
    from rootbook.settings, rootbook_migrations.watched, rootbook.tables() as tables;
end;

create or replace function rootbook.newest_id() returns bigint stable language sql set enable_seqscan = off set jit = off
return (select max(id) from rootbook.batches);

create or replace function rootbook.next_id() returns bigint stable language plpgsql as $$
begin
    if rootbook.is_watched() is not true then
        raise 'the name, columns, partitions or triggers of balances have changed: see "When follow stops" in clients/postgres/README.md';
    end if;
    return coalesce(rootbook.newest_id() + 1, 0);
end $$;

-- Call it in a transaction of its own, with no savepoint. It must see the last batch to number the next, so
-- snapshots are in the order of their ids. Of two calls at once, one does nothing.
create or replace function rootbook.close() returns bigint language sql set jit = off
begin atomic
    -- Even when it finds no row, this takes the lock by which `watch` holds up closes.
    with noted as (
        update rootbook_migrations.watched set catalog = rootbook_migrations.catalog(), definition = rootbook_migrations.definition('balances')
        where catalog <> rootbook_migrations.catalog()
    )
    insert into rootbook.batches values (
        rootbook.next_id(), pg_current_snapshot(),
        -- The time of the snapshot. At this level that is taken after any wait for a lock, and at the others before it.
        case when rootbook_migrations.is_read_committed() then clock_timestamp() else statement_timestamp() end
    )
    on conflict do nothing returning id;
end;

-- How a value is written depends on these settings, and each session may have its own. So every caller of `entries`
-- gets those of the session that first ran this, or one row could name two accounts.
create or replace function rootbook.session_formats() returns jsonb stable language sql
begin atomic
    select jsonb_object_agg(name, current_setting(name))
    from unnest('{TimeZone, DateStyle, IntervalStyle, extra_float_digits, bytea_output, lc_monetary, lc_numeric, lc_time}'::text[]) as name;
end;

-- The formats that name something of the operating system's, each with a value that every system has.
create or replace function rootbook.neutral_formats() returns jsonb immutable language sql
return '{"TimeZone": "GMT", "lc_monetary": "C", "lc_numeric": "C", "lc_time": "C"}'::jsonb;

-- The first session's values for those. A system can drop such a name, so this has none if `entries` plainly needs none.
create or replace function rootbook.system_formats() returns jsonb stable language sql set jit = off
begin atomic
    with functions as (
        select concat(prosqlbody, proargdefaults) collate "C" as body, prosqlbody is null and lanname not in ('c', 'internal') as is_opaque
        from rootbook_migrations.parts('balances', rootbook.columns())
            join pg_proc on (class, id) = ('pg_proc'::regclass, pg_proc.oid) join pg_language on pg_language.oid = prolang
    ), types (id) as (
        select named[1]::oid from functions, regexp_matches(body, ':[a-z_]*type(?:id)? ([0-9]+)', 'g') as named
        union select atttypid from pg_attribute where attrelid = 'balances'::regclass and attname::text = any (rootbook.columns())
    )
    select coalesce(jsonb_object_agg(name, formats -> name), '{}')
    from rootbook.settings, jsonb_object_keys(rootbook.neutral_formats()) as name
    where exists (select from functions where is_opaque)
        or exists (
            select from types join pg_type as whole on whole.oid = id
                join pg_type as element on element.oid = coalesce(nullif(whole.typelem, 0), id)
                join pg_proc as output on output.oid = element.typoutput
            where id <> 'balances'::regtype
                and proname !~ '^((ci)?text|(var|bp)?char|int[248]|float[48]|numeric|bool|bytea|uuid|enum|jsonb?|unknown)_?out$'
        )
        or exists (
            select from functions, regexp_matches(body, ':(?:op)?funcid ([0-9]+)', 'g') as called join pg_proc on oid = called[1]::oid
            -- These only print their arguments, whose types have passed.
            where provolatile <> 'i' and oid not in (select rootbook_migrations.functions('balances'))
                and proname not in ('concat', 'concat_ws', 'format', 'anytextcat', 'textanycat', 'to_json', 'to_jsonb')
        );
end;

create or replace procedure rootbook.pin_formats(caller regproc, formats jsonb) language plpgsql as $$
declare
    clauses text := (
        select string_agg(format('set %I = %L', key, value), ' ') from pg_proc, jsonb_each_text(formats)
        where oid = caller and key || '=' || value <> all (coalesce(proconfig, '{}'))
    );
begin
    if clauses is not null then
        execute format('alter function %s %s', caller, clauses);
    end if;
end $$;

-- Gives each table its triggers. If they may have missed something, it closes a batch that `follow` will not send.
create or replace procedure rootbook.watch() language plpgsql as $$
declare
    has_missed boolean;
    is_step_1 boolean;
    one regclass;
    closed bigint;
    portable_formats jsonb;
    system_formats jsonb;
    argument text;
begin
    if not rootbook.has_event_triggers() then
        raise 'an event trigger of the recipe is missing or disabled: see "Rights" in clients/postgres/README.md';
    end if;
    if 'balances'::regclass <> all (rootbook.tables()) then
        raise 'balances is another table than the recipe was installed on: run step 1 again';
    end if;
    call rootbook.require_entries_of_the_row();
    call rootbook.lock_out_trades('exclusive');
    select oid into one from pg_class
    where (relkind, relpersistence) = ('r', 'u') and (
        oid = any (rootbook.tables()::oid[]) or relnamespace in ('rootbook'::regnamespace, 'rootbook_migrations'::regnamespace)
    );
    if found then
        raise 'a crash would empty the unlogged table %, and the ledger would not see that', one
            using hint = format('Run "alter table %s set logged" first.', one);
    end if;
    insert into rootbook.settings default values on conflict do nothing;
    insert into rootbook_migrations.watched default values on conflict do nothing;
    is_step_1 := (select xmin = pg_current_xact_id()::xid from pg_proc where oid = 'rootbook.entries(balances)'::regprocedure);
    if not is_step_1 and (select watched_columns <> rootbook.columns() from rootbook.settings) then
        raise 'rootbook.entries now reads the columns %: run step 1 again', rootbook.columns();
    end if;
    has_missed := exists (select from rootbook.batches) and rootbook.is_watched() is false
        and (select watched_columns is not null from rootbook.settings);
    -- With no definition, the event triggers pass over what follows. No other transaction sees that.
    update rootbook_migrations.watched set definition = null;
    update rootbook.settings set formats = coalesce(formats, rootbook.session_formats())
    returning formats || rootbook.neutral_formats() into portable_formats;
    system_formats := rootbook.system_formats();
    -- Each setting costs every change a little. With no system formats, `entries` has no date, time or money at all.
    call rootbook.pin_formats('rootbook.record', case system_formats
        when '{}' then portable_formats - '{TimeZone, DateStyle, IntervalStyle, lc_monetary, lc_numeric, lc_time}'::text[]
        else portable_formats
    end);
    argument := case when system_formats <> '{}' or not rootbook.gives_one_entry() then quote_literal(system_formats) end;
    call rootbook.pin_formats('rootbook.books', portable_formats || system_formats);
    call rootbook.pin_formats('rootbook.accounts', portable_formats || system_formats);
    foreach one in array rootbook.tables() loop
        -- A partition gets its parent's row trigger, but not its statement trigger.
        if one = 'balances'::regclass or not (select relispartition from pg_class where oid = one) then
            execute format('create or replace trigger rootbook after insert or update or delete on %s
                for each row execute function rootbook.record(%s)', one, argument);
        end if;
        execute format('create or replace trigger rootbook_truncate before truncate on %s
            execute function rootbook.record()', one);
    end loop;
    -- What is done to a table that has left is no trade. To drop its triggers would wait for its readers.
    for one in
        select tgrelid from pg_trigger
        where tgfoid = 'rootbook.record'::regproc and tgname = 'rootbook' and tgenabled <> 'D'
            and tgrelid <> all (rootbook.tables()::oid[])
    loop
        execute format('alter table %s disable trigger rootbook', one);
    end loop;
    update rootbook.settings set watched_columns = rootbook.columns();
    update rootbook_migrations.watched set books = 'balances', has_migrated = false,
        catalog = rootbook_migrations.catalog(), definition = rootbook_migrations.definition('balances');
    if has_missed then
        -- The batch takes in all that this transaction has done so far, of which the trigger may have seen only a part.
        -- Its snapshot may leave this transaction out, and `books` would then undo that part. `accounts` needs the rows.
        update rootbook.changes set change = 0 where xact = pg_current_xact_id();
        closed := rootbook.close();
        update rootbook.batches set lacks_changes = true where id = closed;
        -- At the stricter levels its snapshot is from before the lock, so trades were missed after it too. An empty stray says so.
        if not rootbook_migrations.is_read_committed() then
            insert into rootbook.changes (account, asset, change, is_stray) values ('', '', 0, true);
        end if;
    end if;
end $$;

create or replace function rootbook.changes_after(seen pg_snapshot) returns setof rootbook.changes stable language sql
begin atomic
    -- With `or`, a caller's upper bound might be applied only after the index has been read to its end.
    select * from rootbook.changes where xact >= pg_snapshot_xmax(seen)
    union all
    select * from rootbook.changes where xact = any (array(select pg_snapshot_xip(seen)));
end;

-- For callers that must be free to scan other tables.
create or replace function rootbook.changes_after_batch(batch bigint)
returns table (account text, asset text, change numeric) stable language sql set enable_seqscan = off set jit = off
begin atomic
    select account, asset, change from rootbook.changes_after(rootbook.snapshot(batch));
end;

create or replace function rootbook.may_lack_changes_after(batch bigint) returns boolean stable language sql
set enable_seqscan = off set jit = off
return exists (select from rootbook.batches where id > batch and lacks_changes)
    or exists (select from rootbook.changes_after(rootbook.snapshot(batch)) where is_stray);

-- To a snapshot from before a migration that rewrote it, a table is empty. Call this with the tables locked.
create or replace function rootbook.require_no_rewrite() returns boolean stable language plpgsql as $$
declare
    rewritten regclass := (
        select oid from pg_class
        where oid = any (rootbook.tables()::oid[] || 'rootbook.changes'::regclass::oid) and relfilenode <> pg_relation_filenode(oid)
        limit 1
    );
begin
    if rewritten is not null then
        raise '% was rewritten after this began: run it again', rewritten using errcode = 'serialization_failure';
    end if;
    return true;
end $$;

-- A query reads rows as of its snapshot, but finds partitions, functions and casts as they are now.
create or replace function rootbook.require_read_committed() returns boolean stable language plpgsql as $$
begin
    if not rootbook_migrations.is_read_committed() then
        raise 'dump at read committed: at %, what a migration has changed meanwhile cannot be seen', current_setting('transaction_isolation')
            using errcode = 'invalid_transaction_state', hint = 'Start with "begin isolation level read committed".';
    end if;
    return true;
end $$;

-- Fails unless the trigger has recorded all that happened to the books since a batch. It is volatile so that
-- it also sees what happened while its caller ran. With its owner's rights, a dump needs no more grants.
create or replace function rootbook.require_all_changes(batch bigint) returns boolean volatile language plpgsql
security definer set search_path = pg_catalog, pg_temp as $$
declare
    cause text := case
        when rootbook.is_watched() is not true then 'the name, columns, partitions or triggers of balances have changed'
        when rootbook.may_lack_changes_after(batch) then 'a later batch may lack changes'
    end;
begin
    if cause is not null then
        raise 'the books as of batch % are not known, since %', batch, cause using hint =
            'Once step 2 closes batches, take a newer one, as mend does. See "When a dump is refused" in clients/postgres/README.md.';
    end if;
    return true;
end $$;

-- The books as of a batch: today's, less all that came after it. It fails if a policy could hide a row.
create or replace function rootbook.books(batch bigint)
returns table (account text, asset text, balance numeric) stable language sql set row_security = off
begin atomic
    select account, asset, trim_scale(sum(balance))
    from (
        select entry.* from balances, rootbook.entries(balances) as entry where entry.balance <> 0
        union all
        select account, asset, -change from rootbook.changes_after_batch(batch)
        union all
        -- This gives no row, but locks the table before `require_no_rewrite` looks at it.
        select account, asset, change from rootbook.changes where false
        union all
        -- This gives no row. It comes last, since a migration can commit during the scan.
        select null, null, null where not rootbook.require_all_changes(batch)
    ) as parts
    where rootbook.require_read_committed() and rootbook.require_no_rewrite()
    group by account, asset having sum(balance) <> 0;
end;

-- Every account that the database still knows, with or without a balance.
create or replace function rootbook.accounts() returns table (account text) stable language sql
begin atomic
    select account
    from (select account from rootbook.changes union select entry.account from balances, rootbook.entries(balances) as entry) as known
    where rootbook.require_no_rewrite() and octet_length(account) between 1 and 128;
end;

-- When a batch closed, as a header has it. It tells apart two batches with one id.
create or replace function rootbook.closed_ms(batch bigint) returns bigint stable language sql
set enable_seqscan = off set jit = off
begin atomic
    select floor(extract(epoch from closed_at) * 1000)::bigint
    from rootbook.snapshot(batch) left join rootbook.batches on id = batch;
end;

drop function if exists rootbook.next_lines();

-- What `rootbook stream` reads for the next few batches, and the last of those. The caller keeps its own place,
-- since a pooler may give each call another session, or even another server.
create or replace function rootbook.next_lines(inout sent bigint, inout sent_ms bigint, out lines text)
stable language plpgsql set enable_seqscan = off set jit = off set work_mem = '64MB' as $$
declare
    previous pg_snapshot := rootbook.snapshot(sent);
    batch record;
    batch_lines text;
    flows jsonb;
    has_strays boolean;
begin
    if rootbook.closed_ms(sent) <> sent_ms then
        raise 'this database has another batch % than the one that was sent', sent;
    end if;
    lines := '';
    for batch in
        select id, snapshot::pg_snapshot, closed_at, lacks_changes from rootbook.batches where id > sent order by id limit 20
    loop
        select jsonb_object_agg(asset, flow) into flows from (
            select asset, trim_scale(sum(flow))::text as flow from rootbook.flows
            where xact >= pg_snapshot_xmin(previous) and not pg_visible_in_snapshot(xact, previous)
                and xact < pg_snapshot_xmax(batch.snapshot) and pg_visible_in_snapshot(xact, batch.snapshot)
            group by asset
        ) as sums;
        select concat_ws(E'\n', json_build_object('open', batch.id), string_agg(line::text, E'\n'),
            json_strip_nulls(json_build_object('close', batch.id, 'rows', count(*), 'closed_at', batch.closed_at, 'flows', flows)), ''), bool_or(is_stray)
        into batch_lines, has_strays
        from (
            select json_build_object('account', account, 'asset', asset, 'change', trim_scale(sum(change))::text) as line,
                bool_or(is_stray) as is_stray
            from rootbook.changes_after(previous)
            where not batch.lacks_changes and xact < pg_snapshot_xmax(batch.snapshot) and pg_visible_in_snapshot(xact, batch.snapshot)
            group by account, asset having sum(change) <> 0 or bool_or(is_stray)
        ) as entries;
        if batch.lacks_changes or has_strays then
            exit when lines <> '';
            raise 'batch % may lack changes: see "When follow stops" in clients/postgres/README.md', batch.id;
        end if;
        lines := lines || batch_lines;
        previous := batch.snapshot;
        sent := batch.id;
        exit when octet_length(lines) > 1000000;
    end loop;
    sent_ms := rootbook.closed_ms(sent);
    perform pg_sleep(0.02) where lines = '';
end $$;

-- Frees what only the batches up to a stored one needed. That one can still be dumped and followed.
-- It commits as it goes, so call it outside a transaction. If it is cut short, the next call frees the rest.
create or replace procedure rootbook.forget(saved bigint) language plpgsql as $$
declare
    step_rows constant integer := 10000;
    seen pg_snapshot := rootbook.snapshot(saved);
    reached xid8 := '0';
    freed integer;
begin
    -- Nobody changes what it deletes, but at a stricter level it would seem to conflict with trades.
    if current_setting('transaction_isolation') = 'serializable' then
        commit;
        set transaction isolation level read committed;
    end if;
    -- These go first, so that no batch is left with only some of its changes.
    perform set_config('enable_seqscan', 'off', true);
    delete from rootbook.batches where id < saved;
    delete from rootbook.flows where xact < pg_snapshot_xmax(seen) and pg_visible_in_snapshot(xact, seen);
    loop
        -- A procedure that commits can have no `set` clause. A sort would read all that is left, at every step.
        perform set_config(name, 'off', true) from unnest('{enable_seqscan, enable_sort, jit}'::text[]) as name;
        with gone as (
            delete from rootbook.changes where ctid = any (array(
                select ctid from rootbook.changes
                where xact >= reached and xact < pg_snapshot_xmax(seen) and pg_visible_in_snapshot(xact, seen)
                order by xact limit step_rows
            ))
            returning xact
        )
        select count(*) over (), xact into freed, reached from gone order by xact desc limit 1;
        exit when not found or freed < step_rows;
        commit and chain;
    end loop;
end $$;

-- What earlier releases installed.
drop function if exists rootbook.require_no_newer_catalog, rootbook.still_has, rootbook.versions, rootbook.table_name;
drop function if exists rootbook.require_few_entries;
drop procedure if exists rootbook.require_room(bigint);
drop sequence if exists rootbook.failed_watch;
alter table rootbook.settings drop column if exists watched, drop column if exists watched_name,
    drop column if exists watched_versions, drop column if exists watched_by;

call rootbook.watch();
