# A role with grants by column cannot dump after the recipe's upgrade

**Found by** a model that reviewed the fixes to the PostgreSQL recipe.

**How it showed.** A role with `select` on each column of `balances` got `permission denied for table balances` from `books()`. Where `public` may not execute functions, it got the same for the new functions. The changelog named neither grant.

**Cause.** `books()` reads `tableoid`, to leave out a partition that was attached after its snapshot.

**Fix.** The changelog's upgrade step and the recipe's page now name both grants. The code is as it was, so there is no new test.

**Not taken.** Without `tableoid`, a dump could count rows twice. With its owner's rights, `books()` would show every balance to any role that can call it.
