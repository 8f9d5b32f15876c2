//! Refuses what only looks like a path, in every argument of every command.
//!
//! To the file system `s3://bucket/x` is a folder named `s3:`, so a backup there would succeed, and
//! stay on the machine that it was meant to outlive.

use std::any::TypeId;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{Arg, Command};
use rootbook_admin::Discreet;
use rootbook_objects::Location;

pub fn local_only(command: Command) -> Command {
    let check =
        |argument: Arg| match argument.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
            true => argument.value_parser(PathBufValueParser::new().try_map(require_local)),
            false => argument,
        };
    command.mut_args(check).mut_subcommands(local_only)
}

fn require_local(path: PathBuf) -> Result<PathBuf, &'static str> {
    let first = path.as_os_str().as_bytes().split(|&byte| byte == b'/').next();
    match first {
        Some([.., b':']) => Err(
            "that is a URL or another machine's path, and only local paths work here. Copy the \
             files with another tool, or write ./ first if a local name is meant",
        ),
        Some(b"~") => Err("no shell has expanded the ~, so give the whole path"),
        _ => Ok(path),
    }
}

/// A bucket's URL, or any path that [`local_only`] takes.
#[derive(Clone)]
pub struct FolderOrBucket;

impl TypedValueParser for FolderOrBucket {
    type Value = Location;

    fn parse_ref(
        &self,
        command: &Command,
        flag: Option<&Arg>,
        value: &OsStr,
    ) -> Result<Location, clap::Error> {
        if value.to_string_lossy().contains("://") {
            return Discreet.parse_ref(command, flag, value);
        }
        PathBufValueParser::new()
            .try_map(require_local)
            .parse_ref(command, flag, value)
            .map(Location::Folder)
    }
}

#[derive(clap::Args)]
pub struct DataFlag {
    /// The node's data folder, in place of data/ in its own folder, which is then only read
    #[arg(long, value_name = "PATH")]
    data: Option<PathBuf>,
}

impl DataFlag {
    pub fn path(&self) -> Option<&Path> {
        self.data.as_deref()
    }
}
