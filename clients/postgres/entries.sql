-- The one part of the recipe that knows your schema. This is for a table
-- `balances (user_id, currency, amount)` whose amount falls below zero when a user borrows.

create schema if not exists rootbook;

-- The ledger holds nothing negative, so debt is an asset of its own. Each row of yours may give any
-- number of entries: with a `borrowed` column, give that as the debt. Read nothing but the row's
-- stored columns: no trigger would see a change to another table, or the passing of time.
-- A `select` of one entry is the quickest form. For more, use `values (...), (...)`.
-- Some locales, such as Turkish, would make `upper` give letters that no asset's code may have.
create or replace function rootbook.entries(held balances)
returns table (account text, asset text, balance numeric) immutable language sql
begin atomic
    select held.user_id::text,
        upper(held.currency collate "C") || case when held.amount < 0 then '.DEBT' else '' end,
        abs(held.amount);
end;
