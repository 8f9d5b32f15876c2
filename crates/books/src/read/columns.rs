//! Which column, or which key of JSON, holds what.

use std::fmt;
use std::str::FromStr;

use crate::{Cause, Error};

/// Our own names for them.
pub(super) const ROLES: [&str; 4] = ["account", "asset", "balance", "change"];
const AMOUNTS: [usize; 2] = [2, 3];

/// Reads `account=NAME,asset=NAME,change=NAME`, or `balance=NAME`. One that is left out keeps its own
/// name. Once any is stated, no other column is looked at.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Columns {
    /// In the order of [`ROLES`], and in lower case.
    stated: [Option<String>; 4],
}

impl Columns {
    pub fn are_stated(&self) -> bool {
        self.stated.iter().any(Option::is_some)
    }

    /// For a list that has only the accounts of such a file.
    pub fn of_accounts(&self) -> Self {
        let account = self.are_stated().then(|| self.stated[0].clone().unwrap_or(ROLES[0].into()));
        Self { stated: [account, None, None, None] }
    }

    /// Its place in [`ROLES`].
    pub(super) fn role_of(&self, name: &str) -> Option<usize> {
        let is_named = |stated: &Option<String>| {
            let lower = name.trim().chars().flat_map(char::to_lowercase);
            stated.as_ref().is_some_and(|stated| stated.chars().eq(lower))
        };
        let is_taken = |role: usize| match AMOUNTS.contains(&role) {
            true => AMOUNTS.iter().any(|&amount| self.stated[amount].is_some()),
            false => self.stated[role].is_some(),
        };
        let own = || ROLES.iter().position(|role| role.eq_ignore_ascii_case(name));
        self.stated.iter().position(is_named).or_else(|| own().filter(|&role| !is_taken(role)))
    }

    /// Fails unless the file `has` each role that was stated.
    pub(super) fn require(&self, has: impl Fn(usize) -> bool) -> Result<(), Cause> {
        let mut stated = self.stated.iter().enumerate();
        match stated.find_map(|(role, name)| name.as_ref().filter(|_| !has(role))) {
            Some(name) => Err(Cause::NoStatedColumn(name.clone())),
            None => Ok(()),
        }
    }

    /// Advice to rename columns would mislead one who has named them.
    pub(super) fn explain(&self, error: Error) -> Error {
        use Cause::{MissingColumn, NoAmounts, NoHeader, OtherColumnNames};
        match error {
            Error::Line {
                line,
                cause: MissingColumn(_) | NoAmounts | NoHeader | OtherColumnNames,
            } if self.are_stated() => Cause::NoStatedColumns(self.to_string()).at(line),
            other => other,
        }
    }
}

impl FromStr for Columns {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "expected account=NAME,asset=NAME, and change=NAME or balance=NAME";
        let mut stated = <[Option<String>; 4]>::default();
        for pair in text.split(',') {
            let (role, name) = pair.split_once('=').ok_or(FORM)?;
            let role = ROLES.iter().position(|it| it.eq_ignore_ascii_case(role.trim()));
            let name = Some(name.trim().to_lowercase()).filter(|name| !name.is_empty());
            let (role, name) = role.zip(name).ok_or(FORM)?;
            if stated.iter().flatten().any(|other| *other == name) {
                return Err("one column cannot hold two things");
            } else if stated[role].replace(name).is_some() {
                return Err("each may be named only once");
            }
        }
        match AMOUNTS.iter().all(|&amount| stated[amount].is_some()) {
            true => Err("a file holds a balance or a change, and not both"),
            false => Ok(Self { stated }),
        }
    }
}

impl fmt::Display for Columns {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pair =
            |(role, name): (&str, &Option<String>)| Some(format!("{role}={}", name.as_ref()?));
        out.write_str(
            &Vec::from_iter(ROLES.into_iter().zip(&self.stated).filter_map(pair)).join(","),
        )
    }
}
