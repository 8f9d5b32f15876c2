//! `--store` and `--anchor`.

use std::ffi::OsStr;
use std::path::{Component, Path, absolute};

use anyhow::{Result, ensure};
use clap::builder::TypedValueParser;
use clap::error::ErrorKind;
use clap::{Arg, Args, Command};
use rootbook_objects::Location;

use super::{DEFAULT_FOLDER, Places};
use crate::cluster::{EXCHANGE, RESERVED};

#[derive(Args, Clone, Debug, Default)]
pub struct StoreFlags {
    /// The store outside the ledger: s3://BUCKET/PREFIX, gs://, az:// or a folder. Keys come from
    /// variables such as AWS_ACCESS_KEY_ID [default: the one in use, or else DIR/store]
    #[arg(long, value_name = "URL", value_parser = Discreet)]
    pub store: Option<Location>,
    /// A quicker place for the anchor alone: another bucket, or etcd://HOST:PORT,HOST:PORT/PREFIX
    /// [default: the one in use, or else with the store]
    #[arg(long, value_name = "URL", value_parser = Discreet)]
    pub anchor: Option<Location>,
}

impl StoreFlags {
    /// As the cluster folder at `cluster` names them. `in_use` is what it names now.
    pub fn places(&self, cluster: &Path, in_use: Option<Places>) -> Result<Places> {
        let named = |flag: &Option<Location>| {
            flag.as_ref().map(|location| seen_from(cluster, location)).transpose()
        };
        let otherwise = match (named(&self.store)?, in_use) {
            (Some(store), in_use) => Places { store, anchor: in_use.and_then(|it| it.anchor) },
            (None, Some(in_use)) => in_use,
            (None, None) => Places { store: Location::Folder(DEFAULT_FOLDER.into()), anchor: None },
        };
        let anchor = named(&self.anchor)?.or(otherwise.anchor);
        let anchor = anchor.filter(|anchor| *anchor != otherwise.store);
        Ok(Places { store: otherwise.store, anchor })
    }
}

/// A folder inside the cluster's moves with it, and any other stays where it is.
pub fn seen_from(cluster: &Path, location: &Location) -> Result<Location> {
    let Location::Folder(path) = location else { return Ok(location.clone()) };
    let path = absolute(path)?;
    let inside = path.strip_prefix(absolute(cluster)?).ok();
    let inside = inside.filter(|it| it.components().all(|part| part != Component::ParentDir));
    let path = inside.unwrap_or(&path);
    let location = Location::Folder(path.to_owned());
    ensure!(!path.as_os_str().is_empty(), "the store cannot be the cluster folder itself");
    let is_reserved = RESERVED.iter().chain(&[EXCHANGE]).any(|name| path.starts_with(name));
    ensure!(!is_reserved, "`{location}` is in a folder of keys: name another for the store");
    ensure!(
        location.to_string().parse().as_ref() == Ok(&location),
        "a node's configuration cannot hold the path {location}: give the store a plainer one"
    );
    Ok(location)
}

/// Never repeats a value that it refuses, since that may hold a key.
#[derive(Clone)]
pub struct Discreet;

impl TypedValueParser for Discreet {
    type Value = Location;

    fn parse_ref(
        &self,
        command: &Command,
        flag: Option<&Arg>,
        value: &OsStr,
    ) -> Result<Location, clap::Error> {
        let parsed = match value.to_str() {
            None => Err("it is not UTF-8".to_owned()),
            Some(text) if text.starts_with('~') => {
                Err("no shell has expanded the ~, so give the whole path".to_owned())
            }
            Some(text) => match text.parse::<Location>() {
                Ok(Location::Etcd(_))
                    if !matches!(flag.and_then(Arg::get_long), Some("anchor" | "gone")) =>
                {
                    Err("etcd is too small for history, so only --anchor can name it".to_owned())
                }
                parsed => parsed.map_err(|error| error.to_string()),
            },
        };
        parsed.map_err(|problem| {
            let flag =
                flag.and_then(Arg::get_long).map_or("the URL".into(), |it| format!("--{it}"));
            command.clone().error(ErrorKind::ValueValidation, format!("{flag}: {problem}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It once went along, and roots then stopped whenever the store was away.
    #[test]
    fn an_anchor_that_is_apart_stays_when_the_store_moves_unless_it_is_named_too() {
        let place = |url: &str| Some(url.parse::<Location>().unwrap());
        let in_use = Places { store: place("s3://old").unwrap(), anchor: place("etcd://e:1/a") };
        let moved = |anchor| {
            let flags = StoreFlags { store: place("s3://new"), anchor };
            flags.places(Path::new("/srv/c"), Some(in_use.clone())).unwrap().anchor
        };
        assert_eq!(moved(None), in_use.anchor);
        assert_eq!(moved(place("s3://new")), None);
    }

    #[test]
    fn only_a_folder_inside_the_clusters_is_named_relatively() {
        let named = |path: &str| seen_from(Path::new("/srv/c"), &path.parse().unwrap());
        assert_eq!(named("/srv/./c/kept/").unwrap().to_string(), "kept");
        for outside in ["/srv/c2/store", "/srv/c/../store", "s3://books/c"] {
            assert_eq!(named(outside).unwrap().to_string(), outside);
        }
        assert!(named("/srv/c").is_err());
        assert!(named("/srv/c/offline").is_err());
        assert!(named("/srv/c/s3:books").is_err());
    }
}
