//! Hands `demo`, `bench`, `torture` and `conform` over to `rootbook-tools`.
//!
//! That program is looked for only beside this one, never on `PATH`, so the two come from one
//! install. It replaces this process, so signals and the exit code need no forwarding.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, ensure};

const PROGRAM: &str = "rootbook-tools";
const COMMANDS: [&str; 5] = ["demo", "bench", "torture", "conform", "subject"];

/// Whether the command line names a tool, or asks for its help. Only the tools know their flags,
/// so this is decided before parsing.
pub fn is_asked_for() -> bool {
    let name = env::args_os().skip(1).find(|word| word != "--json" && word != "help");
    name.is_some_and(|name| COMMANDS.iter().any(|&command| name == command))
}

/// Returns only on failure.
pub fn hand_over() -> Result<ExitCode> {
    let this_program = env::current_exe()?.canonicalize()?;
    let tools = this_program.with_file_name(PROGRAM);
    build_if_under_cargo_run(&tools)?;
    ensure!(
        rootbook_io::is_there(&tools)?,
        "this command is in a second program, {}, which is missing. Copy it there from the same \
         build or package as rootbook. `cargo build --release` and `cargo install` make both",
        tools.display()
    );
    let error = outside_cargo_run(&tools).args(env::args_os().skip(1)).exec();
    Err(error).with_context(|| format!("cannot run {}", tools.display()))
}

/// `cargo run` builds only the program that it runs, so the other may be missing or out of date.
fn build_if_under_cargo_run(tools: &Path) -> Result<()> {
    let (Some(cargo), Some(manifest)) = (env::var_os("CARGO"), env::var_os("CARGO_MANIFEST_PATH"))
    else {
        return Ok(());
    };
    let is_this_package = env::var("CARGO_PKG_NAME").is_ok_and(|name| name == "rootbook");
    // `cargo test` sets the same variables, and this one too. It has built both programs.
    if !is_this_package || env::var_os("CARGO_BIN_EXE_rootbook").is_some() {
        return Ok(());
    }
    // Cargo puts programs in TARGET/PROFILE/.
    let folder = tools.parent().expect("a program is in a folder");
    let (Some(target), Some(profile)) = (folder.parent(), folder.file_name()) else {
        return Ok(());
    };
    let mut build = outside_cargo_run(Path::new(&cargo));
    build.args(["build", "--offline", "--bin", PROGRAM, "--manifest-path"]).arg(manifest);
    build.arg("--target-dir").arg(target);
    build.arg("--profile").arg(if profile == "debug" { "dev".as_ref() } else { profile });
    let status = build.stdin(Stdio::null()).status().context("cannot run cargo")?;
    ensure!(status.success(), "cargo could not build {PROGRAM}");
    Ok(())
}

/// Without the variables that `cargo run` sets. Some build scripts run again when those change, and
/// a `rootbook` that the tools start would think that cargo had started it.
fn outside_cargo_run(program: &Path) -> Command {
    let mut command = Command::new(program);
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    command
}
